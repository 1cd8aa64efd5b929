package org.treeplan.protocol.privacy;

/**
 * How a member's next plan differs from its counted one. A waiting member states it in the clear. A
 * reply has it only as masked counts.
 *
 * @param changedParts a bit for each {@link Part} that differs; 0 if only the local cost does
 * @param anonymousParts a bit for each part in which the next plan is novel, or in which the member
 *     has abstained from a move that is not
 * @param isExposed whether the member is a site that has accepted exposure. It needs no other
 *     homes, and hides none
 * @param minRepeaterCount how many members of the sum must be repeaters, because this one has often
 *     repeated the change of a slot; 0 for any sum, and {@link #EXCEEDS_BUDGET} for none
 * @param addsLocalCost whether the run weighs local costs, and the member would leave its standard
 *     profile, which has none, for a plan that has one
 * @param repeatsSlots whether an update after round 0 would take several slots back to their values
 *     in a seen total
 */
@SuppressWarnings("EnumOrdinal")
public record Change(
    int changedParts,
    int anonymousParts,
    boolean isExposed,
    int minRepeaterCount,
    boolean addsLocalCost,
    boolean repeatsSlots) {
  public static final Change NONE = new Change(0, 0, false);

  public static final int EXCEEDS_BUDGET = Integer.MAX_VALUE;

  public static final int ALL_PARTS = (1 << Part.values().length) - 1;

  public Change(int changedParts, int anonymousParts, boolean isExposed) {
    this(changedParts, anonymousParts, isExposed, 0, false, false);
  }

  public static int getBit(Part part) {
    return 1 << part.ordinal();
  }

  public boolean changes(Part part) {
    return (changedParts & getBit(part)) != 0;
  }

  public boolean isAnonymous(Part part) {
    return (anonymousParts & getBit(part)) != 0;
  }

  /** Returns whether the member has repeated its changes too often to make this one. */
  public boolean exceedsBudget() {
    return minRepeaterCount == EXCEEDS_BUDGET;
  }

  /** Returns whether the member takes slots back to earlier values. */
  boolean isRepeater() {
    return !isExposed && (repeatsSlots || minRepeaterCount > 0);
  }

  /** Returns whether the next plan hides other homes in every part that it changes. */
  public boolean isNovel() {
    return !isExposed && (changedParts & ~anonymousParts) == 0;
  }
}
