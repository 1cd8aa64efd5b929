package org.treeplan.protocol.admission;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.treeplan.protocol.message.MemberCounts;
import org.treeplan.protocol.run.RunSpec;
import org.treeplan.protocol.run.TestSpecs;

/** The run closes about 480 s after its start. */
class BatchPolicyTest {
  private final RunSpec spec = TestSpecs.createSpec(false);
  private final long windowSeconds = (spec.getCloseAtMillis() - spec.getStartAtMillis()) / 1000;
  private final BatchPolicy policy = new BatchPolicy(spec, true, true);

  @Test
  void opensASteadyStreamOnlyAtTheFixedTimes() {
    List<Long> batchSeconds = new ArrayList<>();
    for (long seconds = 1; seconds < windowSeconds; seconds++) {
      recordCounts(seconds, 2, seconds < 16 ? 0 : 32);
      if (policy.isDue()) {
        policy.recordAttempt(32);
        batchSeconds.add(windowSeconds - seconds);
      }
    }

    assertThat(batchSeconds).containsExactly(windowSeconds / 3, windowSeconds / 20);
  }

  @Test
  void retriesAFailedAttemptAfterABackoff() {
    recordCounts(100, 0, 32);
    assertThat(policy.isDue()).isTrue();

    policy.recordAttempt(0);
    assertThat(policy.isDue()).isFalse();
    assertThat(policy.isPending()).isTrue();

    recordCounts(101, 0, 32);
    assertThat(policy.isDue()).isTrue();
  }

  @Test
  void reopensASubtractedBatchOnceItFits() {
    recordCounts(100, 0, 32);
    policy.recordAttempt(32);
    policy.recordSubtraction();
    recordCounts(200, 0, 32);
    assertThat(policy.isDue()).isFalse();

    policy.recordFit();
    assertThat(policy.isDue()).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"64, 0, 32, true", "63, 0, 32, false", "32, 0, 64, true", "32, 32, 64, false"})
  void repeatsOnlyABatchThatHasOmittedMinMoversEarlierOffsets(
      int plannedSize, int arrivalCount, int laterSize, boolean isRepeated) {
    policy.recordSubtraction();
    recordCounts(windowSeconds - 10, 0, plannedSize);
    recordCounts(windowSeconds - 9, arrivalCount, laterSize);
    policy.recordAttempt(32);
    recordCounts(windowSeconds - 8, 0, 32);

    assertThat(policy.isDue()).isEqualTo(isRepeated);
  }

  private void recordCounts(long seconds, int arrivalCount, int batchSize) {
    policy.recordMemberCounts(
        new MemberCounts(0, 0, 0, 0, 0, arrivalCount, 0, batchSize, 0, 0, 0, 0, 0),
        1000 * seconds,
        1000 * (windowSeconds - seconds));
  }
}
