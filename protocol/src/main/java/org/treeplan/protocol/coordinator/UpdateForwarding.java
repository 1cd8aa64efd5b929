package org.treeplan.protocol.coordinator;

import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Forwards the masks of an update while its check still awaits slow holders, and those of the slow
 * cohorts while the others are still on their way. Among hundreds of holders some are slow in every
 * step, and the waits then overlap.
 */
final class UpdateForwarding {
  private final ReleaseStep step;
  private final Function<List<CheckedSum>, List<Pool>> planPools;
  private final Consumer<List<Pool>> onFinished;
  private List<Pool> promptPools = List.of();
  private List<Pool> allPools = List.of();
  private int promptCount;
  private int pendingBatchCount = 1;

  UpdateForwarding(
      ReleaseStep step,
      Function<List<CheckedSum>, List<Pool>> planPools,
      Consumer<List<Pool>> onFinished) {
    this.step = step;
    this.planPools = planPools;
    this.onFinished = onFinished;
  }

  void addPromptCohorts(List<CheckedSum> cohorts) {
    promptCount = cohorts.size();
    promptPools = planPools.apply(cohorts);
    pendingBatchCount++;
    step.forwardMasks(promptPools, pools -> finishBatch());
  }

  /** {@code cohorts} starts with those of {@link #addPromptCohorts}, if that was called. */
  void addAllCohorts(List<CheckedSum> cohorts) {
    step.extendPools(
        promptPools,
        planPools.apply(cohorts.subList(promptCount, cohorts.size())),
        pools -> {
          allPools = pools;
          finishBatch();
        });
  }

  private void finishBatch() {
    if (--pendingBatchCount == 0) {
      onFinished.accept(allPools);
    }
  }
}
