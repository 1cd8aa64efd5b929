package org.treeplan.protocol.privacy;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.treeplan.protocol.crypto.SplitMix;
import org.treeplan.protocol.message.ReplyLayout;

class PublicationGuardTest {
  private static final OpeningPolicy POLICY = new OpeningPolicy(32);

  private static final long[] ROUND_ZERO = new long[SelectionSketch.WIDTH];

  @Test
  void distanceNeverExceedsTheChangedHomeCount() {
    for (int plan = 1; plan < 200; plan++) {
      for (int homeCount = 0; homeCount < 80; homeCount++) {
        assertThat(SelectionSketch.computeMinDistance(sketchMoves(homeCount, 0, plan), ROUND_ZERO))
            .isLessThanOrEqualTo(homeCount);
      }
    }
  }

  @Test
  void publishesOneSumOfExactlyMinMovers() {
    assertThat(PublicationGuard.EMPTY.permitsSketch(POLICY, 0, sketchMoves(32, 0, 1), ROUND_ZERO))
        .isTrue();
  }

  @Test
  void withholdsMovesThatCancelUntilMoreHomesDiffer() {
    long[] cancelled = sketchMoves(31, 0, 1);
    assertThat(PublicationGuard.EMPTY.permitsSketch(POLICY, 0, cancelled, sketchMoves(100, 0, 1)))
        .isFalse();
    assertThat(PublicationGuard.EMPTY.permitsSketch(POLICY, 0, sketchMoves(63, 0, 1), cancelled))
        .isTrue();
  }

  @Test
  void withholdsATotalCloseToARevealedOneOfItsZone() {
    long[] sketches =
        LongStream.concat(Arrays.stream(ROUND_ZERO), Arrays.stream(sketchMoves(100, 0, 1)))
            .toArray();
    PublicationGuard guard = PublicationGuard.EMPTY.addSketches(sketches);

    assertThat(guard.permitsSketch(POLICY, 0, sketchMoves(99, 0, 1), ROUND_ZERO)).isTrue();
    assertThat(guard.permitsSketch(POLICY, 1, sketchMoves(99, 0, 1), ROUND_ZERO)).isFalse();
    assertThat(guard.permitsSketch(POLICY, 1, sketchMoves(100, 0, 1), ROUND_ZERO)).isTrue();
    assertThat(guard.permitsSketch(POLICY, 1, sketchMoves(4, 0, 1), sketchMoves(100, 0, 1)))
        .isFalse();
  }

  private static long[] sketchMoves(int homeCount, int fromPlan, int toPlan) {
    long[] words = new long[ReplyLayout.getWidth(1)];
    for (int home = 0; home < homeCount; home++) {
      ReplyLayout.addToSketch(words, SplitMix.mix(home, fromPlan), -1);
      ReplyLayout.addToSketch(words, SplitMix.mix(home, toPlan), 1);
    }
    return ReplyLayout.getSketch(ReplyLayout.getDeltaSection(words));
  }
}
