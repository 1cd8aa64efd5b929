package org.treeplan.protocol.run;

import java.util.function.IntToLongFunction;
import org.treeplan.protocol.crypto.SplitMix;
import org.treeplan.protocol.privacy.DifferenceLayout.Part;
import org.treeplan.protocol.token.LinearChecksum;

/**
 * Hashes one {@link Part} of a shift, or of a sum of shifts. The lookahead excludes what the
 * extension of short plans gives.
 *
 * @param daySlots for each slot of the horizon, the slot of the day that it repeats
 */
public record PartHasher(RunRequest request, int[] daySlots) {
  public static PartHasher create(RunRequest request) {
    return new PartHasher(
        request, request.includesLookahead() ? request.getHorizon().mapToDaySlots() : new int[0]);
  }

  /** Returns 0 if that part of {@code watts} is zero. */
  public long hashPart(Part part, IntToLongFunction watts) {
    boolean repeatsMorning = part == Part.LOOKAHEAD && !request.countsUnderPrices();
    int start = part == Part.LOOKAHEAD ? request.getDaySlotCount() : request.getFrozenSlotCount();
    long hash = 0;
    for (int slot = start, end = request.getSlotCount(); slot < end; slot++) {
      hash +=
          LinearChecksum.getCoefficient(slot)
              * (watts.applyAsLong(slot)
                  - (repeatsMorning ? watts.applyAsLong(daySlots[slot]) : 0));
    }
    return hash;
  }

  /** Keeps the hash of a change of the total apart from that of a change of its shifts. */
  public static long toTotalHash(long zonePartHash) {
    return ~zonePartHash;
  }

  /** Like {@link #hashPart}, but different for each zone and part. */
  public long hashZonePart(int zone, Part part, IntToLongFunction watts) {
    return SplitMix.mix(SplitMix.mix(hashPart(part, watts), zone), part == Part.LOOKAHEAD ? 1 : 0);
  }
}
