package org.treeplan.protocol.coordinator;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;

/**
 * Releases most pools of a move while its check still awaits slow holders. Among hundreds of
 * holders some are slow in either step, and the two waits then overlap. A zone with a slow cohort
 * defers one pool, because that cohort alone may have too few movers.
 */
final class EarlyRelease {
  private final IterationContext context;
  private final PoolPlanner planner;
  private final Consumer<List<Pool>> onFinished;
  private final BitSet uncheckedCohorts = new BitSet();
  private final List<CheckedSum> deferredCohorts = new ArrayList<>();
  private final List<Pool> releasedPools = new ArrayList<>();

  /** For the second batch, on the level of the first; empty if there is only one batch. */
  private int[] remainingNodes = {};

  private int promptCount;
  private int pendingBatchCount = 1;

  EarlyRelease(
      IterationContext context,
      PoolPlanner planner,
      List<PollStep.Result> polled,
      Consumer<List<Pool>> onFinished) {
    this.context = context;
    this.planner = planner;
    this.onFinished = onFinished;
    polled.forEach(result -> uncheckedCohorts.set(result.sum().cohort()));
  }

  void addPromptCohorts(List<CheckedSum> cohorts) {
    cohorts.forEach(checked -> uncheckedCohorts.clear(checked.sum().cohort()));
    BitSet slowZones = new BitSet();
    uncheckedCohorts.stream().map(context::getZone).forEach(slowZones::set);
    List<List<CheckedSum>> groups = new ArrayList<>(planner.groupCohorts(cohorts));
    int[] nodes = planner.assignNodes(groups.size() + uncheckedCohorts.cardinality());
    context
        .layout()
        .getZoneCohorts()
        .groupByZone(List.copyOf(groups), group -> group.get(0).sum().cohort())
        .forEach(
            (zone, zoneGroups) -> {
              if (slowZones.get(zone)) {
                List<CheckedSum> deferred =
                    Collections.max(
                        zoneGroups, Comparator.comparingInt(EarlyRelease::countLongPlans));
                groups.remove(deferred);
                deferredCohorts.addAll(deferred);
              }
            });
    promptCount = cohorts.size();
    if (!groups.isEmpty()) {
      remainingNodes = Arrays.copyOfRange(nodes, groups.size(), nodes.length);
      pendingBatchCount++;
      releasePools(planner.createPools(groups, nodes));
    }
  }

  /** {@code cohorts} starts with those of {@link #addPromptCohorts}, if that was called. */
  void addAllCohorts(List<CheckedSum> cohorts) {
    deferredCohorts.addAll(cohorts.subList(promptCount, cohorts.size()));
    releasePools(
        remainingNodes.length == 0
            ? planner.planPools(deferredCohorts)
            : planner.createPools(planner.groupCohorts(deferredCohorts), remainingNodes));
  }

  private void releasePools(List<Pool> planned) {
    ReleaseStep step = new ReleaseStep(context);
    step.forwardMasks(planned, pools -> step.releaseMasks(pools, this::finishBatch));
  }

  private void finishBatch(List<Pool> pools) {
    releasedPools.addAll(pools);
    if (--pendingBatchCount == 0) {
      onFinished.accept(releasedPools);
    }
  }

  private static int countLongPlans(List<CheckedSum> group) {
    return group.stream().mapToInt(CheckedSum::longPlanCount).sum();
  }
}
