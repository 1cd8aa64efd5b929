package org.treeplan.protocol.privacy;

/**
 * The counts of a sum that only its holders know. A mover changes the {@link Part}, and an
 * anonymous member is {@link Change#isAnonymous} in it.
 *
 * @param energyMoverCount 0 in a sum of moves, whose energy is exempt
 */
public record PartCounts(
    int loadMoverCount,
    int loadAnonymousCount,
    int energyMoverCount,
    int lookaheadMoverCount,
    int lookaheadAnonymousCount,
    int nightMoverCount,
    int nightAnonymousCount) {
  public static final PartCounts ZERO = new PartCounts(0, 0, 0, 0, 0, 0, 0);
}
