package org.treeplan.protocol.member;

import java.util.stream.IntStream;
import org.treeplan.protocol.run.RunRequest;

/**
 * The part of a short plan's shift that the lookahead repeats, as of the date's last result before
 * a run with prices. Removing it would change that run's cost, so it stays counted in each slot
 * until the home has a plan for that slot.
 *
 * @param watts per slot of the horizon; empty if there is none
 */
record FixedExtension(int[] watts) {
  static final FixedExtension NONE = new FixedExtension(new int[0]);

  static FixedExtension create(PlanChain chain, int planIndex, RunRequest request) {
    int[] repeated =
        new HorizonPlans(chain, request.withoutFixedExtension()).getCountedWatts(planIndex);
    int[] priced = new HorizonPlans(chain, request).getCountedWatts(planIndex);
    return new FixedExtension(
        IntStream.range(0, priced.length).map(slot -> repeated[slot] - priced[slot]).toArray());
  }

  /** Adds {@code sign} (1 or -1) times the part that a plan of {@code slotCount} slots replaces. */
  void addReplacedPart(long[] words, int slotCount, int sign) {
    for (int slot = 0; slot < Math.min(slotCount, watts.length); slot++) {
      words[slot] += (long) sign * watts[slot];
    }
  }

  long getReplacedWatts(int slot, int slotCount) {
    return slot < Math.min(slotCount, watts.length) ? watts[slot] : 0;
  }
}
