package org.treeplan.protocol.coordinator;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.treeplan.protocol.message.IterationKind;
import org.treeplan.protocol.message.Message;
import org.treeplan.protocol.message.RoleTask;
import org.treeplan.protocol.topology.CohortTree;

/**
 * Runs one order of the root. Every step is a request to homes, and whatever misses a step counts
 * as a zero delta.
 *
 * <pre>
 * poll members -> check lists -> release masks -> collect reports, level by level -> root
 * </pre>
 *
 * In a classic run, each level of the tree takes these steps after the level below it.
 */
final class Iteration {
  private final IterationContext context;
  private final CoordinatedRun run;
  private final CohortTree tree;
  private final ReportTree reports;
  private final JoinGate joinGate;
  private final int[] participantCounts;
  private final boolean awaitsSubtrees;
  private final Runnable onFinished;
  private final Map<Integer, Pool> releasedPools = new HashMap<>();
  private @Nullable PollStep pollStep;
  private int lateReplyCount;

  Iteration(
      IterationContext context,
      ReportTree reports,
      JoinGate joinGate,
      int[] participantCounts,
      Runnable onFinished) {
    this.context = context;
    this.reports = reports;
    this.joinGate = joinGate;
    this.participantCounts = participantCounts;
    this.onFinished = onFinished;
    run = context.run();
    tree = context.layout().getTree();
    IterationKind kind = context.poll().kind();
    awaitsSubtrees =
        run.spec.request().search().isClassic()
            && (kind == IterationKind.MOVE || kind == IterationKind.JOIN);
  }

  void start() {
    startWave(0);
  }

  void receiveReply(int gateway, Message.RelayReply reply) {
    if (pollStep != null) {
      pollStep.receiveReply(gateway, reply);
    }
  }

  IterationKind getKind() {
    return context.poll().kind();
  }

  Optional<RoleTask.Collect> findRootTask() {
    return reports.findRootTask();
  }

  /** Returns a pool whose delta has been opened. */
  Optional<Pool> findOpenedPool(int number) {
    return Optional.ofNullable(releasedPools.get(number)).filter(Pool::opensDelta);
  }

  boolean hasOpenedDelta() {
    return releasedPools.values().stream().anyMatch(Pool::opensDelta);
  }

  int countReleasedCohorts() {
    return releasedPools.values().stream().mapToInt(pool -> pool.batches().size()).sum();
  }

  int countOpenedJoins() {
    return releasedPools.values().stream()
        .filter(Pool::opensDelta)
        .mapToInt(pool -> Batch.sumSizes(pool.batches()).joinCount())
        .sum();
  }

  int getLateReplyCount() {
    return lateReplyCount;
  }

  private void startWave(int height) {
    if (height > tree.getHeight(0)) {
      onFinished.run();
    } else if (awaitsSubtrees) {
      reports.requestFeedback(height, feedback -> pollMembers(height, feedback));
    } else if (height == 0) {
      pollMembers(height, Map.of());
    } else {
      finishWave(height);
    }
  }

  private void finishWave(int height) {
    reports.requestReports(height, () -> startWave(height + 1));
  }

  private void pollMembers(int height, Map<Integer, long[]> feedback) {
    pollStep =
        new PollStep(
            context,
            height,
            cohorts -> CheckStep.start(context, cohorts, batches -> planPools(height, batches)));
    pollStep.start(
        IntStream.range(0, tree.getCohortCount())
            .filter(cohort -> !awaitsSubtrees || tree.getHeight(cohort) == height)
            .toArray(),
        feedback);
  }

  private void planPools(int height, List<Batch> batches) {
    if (getKind() == IterationKind.JOIN && !awaitsSubtrees) {
      joinGate.requestOpening(
          context,
          batches,
          participantCounts,
          pools ->
              releaseMasks(
                  height, pools.stream().flatMap(pool -> planPool(pool, 0).stream()).toList()),
          () -> finishWave(height));
      return;
    }

    releaseMasks(
        height,
        context
            .layout()
            .getZoneCohorts()
            .groupByZone(batches, batch -> batch.sum().cohort())
            .entrySet()
            .stream()
            .flatMap(zone -> formPools(zone.getKey(), zone.getValue()).stream())
            .flatMap(pool -> planPool(pool, findNode(pool.get(0).sum().cohort())).stream())
            .toList());
  }

  private List<List<Batch>> formPools(int zone, List<Batch> batches) {
    LookaheadGate gate = run.lookaheadGates.get(zone);
    gate.recordMoves(context.poll().getCover(zone), Batch.sumSizes(batches));
    return gate.mergePools(
        run.openingPolicy.formPools(
            batches,
            batch -> batch.size().moverCount(),
            context.getZoneSignal(batches.get(0).sum().cohort()).poolMoverCount()));
  }

  private int findNode(int cohort) {
    return awaitsSubtrees ? cohort : tree.getOpeningNode(cohort);
  }

  private Optional<Pool> planPool(List<Batch> batches, int node) {
    return reports
        .findCollector(node)
        .map(collector -> new Pool(batches, node, collector, /* opensDelta= */ true, List.of()));
  }

  private void releaseMasks(int height, List<Pool> plannedPools) {
    if (getKind() == IterationKind.JOIN) {
      run.replyValidity.recordJoinRelease(context.poll().iteration());
    }
    new ReleaseStep(context, participantCounts)
        .start(
            plannedPools,
            pools -> {
              pools.forEach(this::addPool);
              finishWave(height);
            });
  }

  private void addPool(Pool pool) {
    releasedPools.put(pool.getNumber(), pool);
    for (Batch batch : pool.batches()) {
      for (long iteration : batch.sum().tokens().iterations()) {
        lateReplyCount += iteration == context.poll().iteration() ? 0 : 1;
      }
    }
    long[] replacedProfiles = {};
    if (getKind() == IterationKind.JOIN && context.poll().hasRounds()) {
      replacedProfiles =
          run.getState()
              .sumStandardProfiles(
                  run.spec.key(),
                  pool.batches().stream()
                      .flatMapToInt(batch -> Arrays.stream(batch.sum().agents()))
                      .filter(agent -> !context.tokens().isJoined(agent)));
    }
    reports.addPool(pool, replacedProfiles);
  }
}
