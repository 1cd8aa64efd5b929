package org.treeplan.testkit.privacy;

import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.treeplan.core.plan.Aggregate;

/**
 * Counts the homes whose delta {@link StepDecoder} recovers from sums of one kind. A home counts if
 * any guess is right, although the decoder cannot tell which guess that is, or whose.
 */
final class Exposure {
  private final BitSet recoveredAgents = new BitSet();
  private int sumCount;
  private int minAddendCount = Integer.MAX_VALUE;

  /** Decodes the sum of {@code deltasByAgent}, unless all of them are zero. */
  void decodeSum(Map<Integer, long[]> deltasByAgent) {
    Map<Integer, long[]> addends = new HashMap<>(deltasByAgent);
    addends.values().removeIf(delta -> Arrays.stream(delta).allMatch(watts -> watts == 0));
    if (addends.isEmpty()) {
      return;
    }
    sumCount++;
    minAddendCount = Math.min(minAddendCount, addends.size());
    for (long[] guess : StepDecoder.guessDeltas(Aggregate.sum(List.copyOf(addends.values())))) {
      addends.forEach(
          (agent, delta) -> {
            if (StepDecoder.isRecovered(delta, guess)) {
              recoveredAgents.set(agent);
            }
          });
    }
  }

  BitSet getRecoveredAgents() {
    return recoveredAgents;
  }

  void addExposure(Exposure other) {
    recoveredAgents.or(other.recoveredAgents);
    sumCount += other.sumCount;
    minAddendCount = Math.min(minAddendCount, other.minAddendCount);
  }

  int getSumCount() {
    return sumCount;
  }

  /** Returns the fewest nonzero addends of any sum, or 0 without sums. */
  int getMinAddendCount() {
    return sumCount == 0 ? 0 : minAddendCount;
  }
}
