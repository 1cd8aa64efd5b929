package org.treeplan.protocol.coordinator;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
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
  private final BatchGate batchGate;
  private final boolean awaitsSubtrees;
  private final Runnable onFinished;
  private final Map<Integer, Pool> releasedPools = new HashMap<>();
  private @Nullable PollStep pollStep;
  private int lateReplyCount;

  Iteration(
      IterationContext context, ReportTree reports, BatchGate batchGate, Runnable onFinished) {
    this.context = context;
    this.reports = reports;
    this.batchGate = batchGate;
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

  /** Records the zones in which the root has approved no opened change of the lookahead. */
  void recordApproval(List<Pool> approved) {
    if (getKind() != IterationKind.MOVE || !run.openingPolicy.isPrivate()) {
      return;
    }
    groupByZone(
            releasedPools.values().stream()
                .filter(pool -> pool.opensDelta() && pool.lookaheadMoverCount() > 0)
                .toList(),
            Pool::getNumber)
        .forEach(
            (zone, pools) -> {
              if (pools.stream().noneMatch(approved::contains)) {
                run.lookaheadGates.get(zone).recordRejection();
              }
            });
  }

  boolean hasOpenedDelta() {
    return releasedPools.values().stream().anyMatch(Pool::opensDelta);
  }

  int countReleasedCohorts() {
    return releasedPools.values().stream().mapToInt(pool -> pool.batches().size()).sum();
  }

  Optional<Long> findChecksum(int pool) {
    return reports.findChecksum(pool);
  }

  int getLateReplyCount() {
    return lateReplyCount;
  }

  /** Returns the {@link PublicSlack} of a move's released pools, and otherwise 0. */
  long computePublicSlack() {
    return getKind() == IterationKind.MOVE
        ? run.publicSlack.computeSlack(context, releasedPools.values())
        : 0;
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
    boolean isBatch = getKind() == IterationKind.JOIN && !awaitsSubtrees;
    if (isBatch && !context.poll().hasRounds()) {
      if (batchGate.postponesFirstBatch(context, batches)) {
        finishWave(height);
        return;
      }
      if (!batchGate.checkHorizon()) {
        return;
      }
    }
    if (getKind() == IterationKind.JOIN) {
      run.replyValidity.recordJoinRelease(context.poll().iteration());
    }
    List<Pool> planned =
        groupByZone(batches, batch -> batch.sum().cohort()).entrySet().stream()
            .flatMap(
                zone ->
                    isBatch
                        ? Stream.of(zone.getValue())
                        : formPools(zone.getKey(), zone.getValue()).stream())
            .flatMap(
                pool -> planPool(pool, isBatch ? 0 : findNode(pool.get(0).sum().cohort())).stream())
            .toList();
    ReleaseStep step = new ReleaseStep(context);
    Consumer<List<Pool>> release =
        pools -> step.releaseMasks(pools, released -> addPools(height, released));
    step.forwardMasks(
        planned, isBatch ? pools -> batchGate.requestRelease(pools, release) : release);
  }

  private <T> Map<Integer, List<T>> groupByZone(List<T> items, ToIntFunction<T> getCohort) {
    return context.layout().getZoneCohorts().groupByZone(items, getCohort);
  }

  private List<List<Batch>> formPools(int zone, List<Batch> batches) {
    return run.lookaheadGates
        .get(zone)
        .mergePools(
            run.openingPolicy.formPools(
                batches,
                batch -> batch.size().moverCount(),
                context.getZoneSignal(batches.get(0).sum().cohort()).poolMoverCount()),
            context.poll().fixedLookaheadZones().get(zone));
  }

  private int findNode(int cohort) {
    return awaitsSubtrees ? cohort : tree.getOpeningNode(cohort);
  }

  private Optional<Pool> planPool(List<Batch> batches, int node) {
    return reports
        .findCollector(node)
        .map(
            collector -> new Pool(batches, node, collector, /* opensDelta= */ false, List.of(), 0));
  }

  private void addPools(int height, List<Pool> pools) {
    pools.forEach(this::addPool);
    if (getKind() == IterationKind.MOVE) {
      Map<Integer, List<Pool>> poolsByZone = groupByZone(pools, Pool::getNumber);
      for (int zone = 0; zone < run.lookaheadGates.size(); zone++) {
        run.lookaheadGates
            .get(zone)
            .recordPools(
                poolsByZone.getOrDefault(zone, List.of()),
                context.poll().fixedLookaheadZones().get(zone));
      }
    }
    finishWave(height);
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
                  pool.streamAgents().filter(agent -> !context.tokens().get(agent).isAnchored()));
      Arrays.fill(replacedProfiles, 0, run.spec.request().getFrozenSlotCount(), 0);
    }
    reports.addPool(pool, replacedProfiles);
  }
}
