package org.treeplan.protocol.coordinator;

import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Forwards the masks of an update while its check still awaits slow holders. Among hundreds of
 * holders some are slow in either step, and the two waits then overlap.
 */
final class UpdateForwarding {
  private final ReleaseStep step;
  private final Function<List<CheckedSum>, List<Pool>> planPools;
  private final Consumer<List<Pool>> onFinished;
  private int promptCount;

  /** Null while the prompt cohorts forward their masks. */
  private @Nullable List<Pool> promptPools = List.of();

  /** Null until the check has finished. */
  private @Nullable List<CheckedSum> slowCohorts;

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
    promptPools = null;
    step.forwardMasks(
        planPools.apply(cohorts),
        pools -> {
          promptPools = pools;
          forwardSlowCohortsIfReady();
        });
  }

  /** {@code cohorts} starts with those of {@link #addPromptCohorts}, if that was called. */
  void addAllCohorts(List<CheckedSum> cohorts) {
    slowCohorts = cohorts.subList(promptCount, cohorts.size());
    forwardSlowCohortsIfReady();
  }

  private void forwardSlowCohortsIfReady() {
    if (promptPools != null && slowCohorts != null) {
      step.extendPools(promptPools, planPools.apply(slowCohorts), onFinished);
    }
  }
}
