package org.treeplan.protocol.privacy;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.treeplan.protocol.crypto.SplitMix;
import org.treeplan.protocol.message.ReplyLayout;

class PublicationGuardTest {
  private static final OpeningPolicy POLICY = new OpeningPolicy(32);

  private PublicationGuard guard = PublicationGuard.create(2, false);

  @Test
  void distanceNeverExceedsTheChangedHomeCount() {
    for (int plan = 1; plan < 200; plan++) {
      for (int homeCount = 0; homeCount < 80; homeCount++) {
        assertThat(SelectionSketch.computeMinDistance(sketchMoves(homeCount, 0, plan).get(0)))
            .isLessThanOrEqualTo(homeCount);
      }
    }
  }

  @Test
  void publishesOneSumOfExactlyMinMovers() {
    guard = guard.addIteration(Map.of(1, sketchMoves(32, 0, 1)));

    assertThat(guard.canPublish(POLICY)).isTrue();
  }

  @Test
  void withholdsMovesThatCancelUntilMoreHomesDiffer() {
    guard = guard.addIteration(Map.of(1, sketchMoves(100, 0, 1)));
    guard = guard.addIteration(Map.of(1, sketchMoves(69, 1, 0)));
    assertThat(guard.canPublish(POLICY)).isFalse();

    guard = guard.addIteration(Map.of(1, sketchMoves(32, 0, 2)));
    assertThat(guard.canPublish(POLICY)).isTrue();
  }

  @Test
  void withholdsATotalCloseToAnEarlierRound() {
    guard = guard.addIteration(Map.of(1, sketchMoves(100, 0, 1)));
    guard = guard.addPublication();

    guard = guard.addIteration(Map.of(1, sketchMoves(96, 1, 0)));

    assertThat(guard.canPublish(POLICY)).isFalse();
  }

  private static List<long[]> sketchMoves(int homeCount, int fromPlan, int toPlan) {
    long[] words = new long[ReplyLayout.getWidth(1)];
    for (int home = 0; home < homeCount; home++) {
      ReplyLayout.addToSketch(words, SplitMix.mix(home, fromPlan), -1);
      ReplyLayout.addToSketch(words, SplitMix.mix(home, toPlan), 1);
    }
    return List.of(ReplyLayout.getSketch(ReplyLayout.getDeltaSection(words)));
  }
}
