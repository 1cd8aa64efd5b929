package org.treeplan.protocol.member;

import java.util.Comparator;
import org.treeplan.protocol.admission.Offer;

/**
 * How far a member's offset repeats its counted shift, as when a home submits its selected plan as
 * its new default plan. A total must then get the offset and the new shift together.
 */
enum ShiftOverlap {
  NONE,
  /** The offset and the move to the nearest shift are each larger than their sum. */
  PARTIAL,
  /** As {@link #PARTIAL}, and their sum keeps the home's energy, so it hides no other home. */
  ENERGY_NEUTRAL,
  /** The counted load is the only candidate of the latest plans, so nothing has to change. */
  ONLY_CANDIDATE;

  /** Requires that {@code plans} are loaded with a status that can move. */
  static ShiftOverlap classifyPlans(MemberPlans plans, Shift counted, int daySlotCount) {
    LoadedPlans latest = plans.getLatest();
    LoadedPlans anchor = plans.findAnchor().orElse(latest);
    if (anchor.digest() == latest.digest() || counted.set().digest() == latest.digest()) {
      return NONE;
    }
    int nearestIndex =
        plans
            .getCandidates()
            .streamIndexes()
            .boxed()
            .min(
                Comparator.comparingDouble(
                    index -> counted.computeDistance(new Shift(latest, index))))
            .orElseThrow();
    double squaredOffset = 0;
    double squaredMove = 0;
    double squaredSum = 0;
    double energyChange = 0;
    for (int slot = latest.frozenSlotCount(); slot < latest.plans().getSlotCount(); slot++) {
      double offset = latest.getDefaultWatts()[slot] - anchor.getDefaultWatts()[slot];
      double move =
          (double) latest.getShiftWatts(nearestIndex, slot)
              - counted.set().getShiftWatts(counted.index(), slot);
      squaredOffset += offset * offset;
      squaredMove += move * move;
      squaredSum += (offset + move) * (offset + move);
      energyChange += slot < daySlotCount ? offset + move : 0;
    }
    if (squaredSum >= Math.min(squaredOffset, squaredMove)) {
      return NONE;
    }
    if (squaredSum == 0
        && counted.set().digest() == anchor.digest()
        && plans.getCandidates().streamIndexes().count() == 1) {
      return ONLY_CANDIDATE;
    }
    return energyChange == 0 ? ENERGY_NEUTRAL : PARTIAL;
  }

  /** Returns what the member states instead of {@code offer}. */
  Offer restrictOffer(Offer offer, int minMovers) {
    if ((this == ENERGY_NEUTRAL || this == ONLY_CANDIDATE) && minMovers > 1) {
      byte traits = (byte) (offer.traits() & ~Offer.CHANGES_ENERGY);
      return new Offer(offer.id(), offer.anchorDigest(), traits, offer.isReplied());
    }
    return offer;
  }
}
