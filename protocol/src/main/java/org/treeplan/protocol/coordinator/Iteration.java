package org.treeplan.protocol.coordinator;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.ToIntFunction;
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
  private final UpdatePlanner updates;
  private final boolean awaitsSubtrees;
  private final Runnable onFinished;
  private final Map<Integer, Pool> releasedPools = new HashMap<>();
  private @Nullable PollStep pollStep;
  private int lateReplyCount;

  Iteration(
      IterationContext context, ReportTree reports, UpdatePlanner updates, Runnable onFinished) {
    this.context = context;
    this.reports = reports;
    this.updates = updates;
    this.onFinished = onFinished;
    run = context.run();
    tree = context.layout().getTree();
    IterationKind kind = context.poll().kind();
    awaitsSubtrees =
        run.spec.request().search().isClassic()
            && (kind == IterationKind.MOVE || kind == IterationKind.UPDATE);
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

  /**
   * Returns the pools that the root has had to approve: those of an update that have reached it.
   */
  int countMandatoryPools() {
    return isWholeUpdate() ? findRootTask().map(task -> task.checksums().size()).orElse(0) : 0;
  }

  /** Records the zones in which the root has approved no opened change of the lookahead. */
  void recordApproval(List<Pool> approved) {
    if (getKind() != IterationKind.MOVE) {
      return;
    }
    groupByZone(
            releasedPools.values().stream()
                .filter(pool -> pool.opensDelta() && pool.lookaheadMoverCount() > 0)
                .toList(),
            Pool::getNumber)
        .forEach(
            (zone, pools) -> {
              if (run.getOpeningPolicy(zone).isPrivate()
                  && pools.stream().noneMatch(approved::contains)) {
                run.lookaheadGates.get(zone).recordRejection();
              }
            });
  }

  boolean hasOpenedDelta() {
    return releasedPools.values().stream().anyMatch(Pool::opensDelta);
  }

  int countSkippedCohorts() {
    return context.skippedCohorts().cardinality();
  }

  int countReleasedCohorts() {
    return releasedPools.values().stream().mapToInt(pool -> pool.cohorts().size()).sum();
  }

  int getLateReplyCount() {
    return lateReplyCount;
  }

  private boolean isWholeUpdate() {
    return getKind() == IterationKind.UPDATE && !awaitsSubtrees;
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
    pollStep = new PollStep(context, height, sums -> releaseSums(height, sums));
    pollStep.start(
        IntStream.range(0, tree.getCohortCount())
            .filter(cohort -> !awaitsSubtrees || tree.getHeight(cohort) == height)
            .filter(cohort -> !context.skippedCohorts().get(cohort))
            .toArray(),
        feedback);
  }

  private void releaseSums(int height, List<PollStep.Result> sums) {
    PoolPlanner planner = new PoolPlanner(context, reports, isWholeUpdate(), awaitsSubtrees);
    Consumer<List<Pool>> onReleased = released -> addPools(height, released);
    if (isWholeUpdate()) {
      ReleaseStep step = new ReleaseStep(context);
      UpdateForwarding forwarding =
          new UpdateForwarding(
              step,
              planner::planPools,
              pools -> step.releaseMasks(updates.selectPools(context, pools), onReleased));
      CheckStep.start(context, sums, forwarding::addPromptCohorts, forwarding::addAllCohorts);
    } else {
      EarlyRelease release = new EarlyRelease(context, planner, sums, onReleased);
      boolean overlapsWaits = context.rules().waitNanos() > 0 && !awaitsSubtrees;
      CheckStep.start(
          context,
          sums,
          overlapsWaits ? release::addPromptCohorts : prompt -> {},
          release::addAllCohorts);
    }
  }

  private <T> Map<Integer, List<T>> groupByZone(List<T> items, ToIntFunction<T> getCohort) {
    return context.layout().getZoneCohorts().groupByZone(items, getCohort);
  }

  private void addPools(int height, List<Pool> pools) {
    pools.stream().filter(pool -> pool.opensDelta() || !isWholeUpdate()).forEach(this::addPool);
    if (getKind() == IterationKind.MOVE) {
      Map<Integer, List<Pool>> poolsByZone = groupByZone(pools, Pool::getNumber);
      for (int zone = 0; zone < run.lookaheadGates.size(); zone++) {
        run.lookaheadGates
            .get(zone)
            .recordPools(
                poolsByZone.getOrDefault(zone, List.of()), context.lookaheadModes().get(zone));
      }
    }
    finishWave(height);
  }

  private void addPool(Pool pool) {
    releasedPools.put(pool.getNumber(), pool);
    if (isWholeUpdate()) {
      run.updateOpeners.set(pool.collector().agent());
    }
    for (CheckedSum checked : pool.cohorts()) {
      if (getKind() == IterationKind.DRY_RUN) {
        context.layout().recordVerifiedMembers(checked.sum().agents());
      }
      for (int row = 0; row < checked.sum().agents().length; row++) {
        lateReplyCount += context.getReplyAge(checked.sum(), row) > 0 ? 1 : 0;
      }
    }
    boolean replacesProfiles = getKind() == IterationKind.UPDATE && context.poll().hasRounds();
    reports.addPool(
        pool,
        replacesProfiles
            ? run.sumProfiles(
                pool.streamAgents().filter(agent -> !context.tokens().isJoined(agent)),
                /* isFrozen= */ false)
            : new long[0]);
  }
}
