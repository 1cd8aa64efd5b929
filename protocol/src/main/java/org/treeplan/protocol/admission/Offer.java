package org.treeplan.protocol.admission;

/**
 * What a member states about its offset: its latest default plan minus its anchor.
 *
 * @param id a keyed hash of that default plan XOR one of the anchor, both the same in all runs of a
 *     date. An offer and its reversal thus have the same id
 * @param anchorDigest of the token that the offset applies to
 * @param traits the bits below
 * @param isReplied whether the answer's masked reply is this offset, and not a move
 */
public record Offer(long id, long anchorDigest, int traits, boolean isReplied) {
  /** It changes the home's energy, and the operator cannot compute it. */
  public static final int CHANGES_ENERGY = 1;

  /** Its lookahead does not follow from its delivery day, and the operator cannot compute it. */
  public static final int CHANGES_LOOKAHEAD = 2;

  /** It is too large for a sum to hide, and the site has accepted that. */
  public static final int IS_EXPOSED = 4;

  /** It covers only the delivery day of a default plan that would change the lookahead. */
  public static final int OMITS_LOOKAHEAD = 8;

  /** Its id has the fields below. Offers of ledger format 5 lack them. */
  public static final int HAS_ID_FIELDS = 16;

  /** Its lookahead cancels against earlier offers. {@link OfferHistory} sets this. */
  static final int REPEATS_LOOKAHEAD = 32;

  /** It changes the local cost, and no slot. */
  public static final int CHANGES_ONLY_COST = 64;

  /** The member has sent an offset from the same anchor in a run that a restore has lost. */
  public static final int REPEATS_LOST_OFFSET = 128;

  /** It changes the home's load but not its energy. */
  public static final int MOVES_LOAD = 1 << 8;

  /** It includes a change of the previous day's instruction after midnight. */
  public static final int HAS_CARRY_OVER = 1 << 9;

  /** It consists only of that change. */
  public static final int IS_CARRY_OVER = 1 << 10;

  /** It has {@link #MOVES_LOAD}, but changes no slot of the delivery day. */
  public static final int KEEPS_DAY = 1 << 11;

  /**
   * Only the shift with which it would join round 0 changes the lookahead. It has {@link
   * #CHANGES_LOOKAHEAD} if it includes that shift.
   */
  public static final int SHIFTS_LOOKAHEAD = 1 << 12;

  /** The bits of an id that depend only on the load, and not on its cost. */
  public static final long LOAD_ID_MASK = 0xFFFFL << 32;

  /** The bits of an id that depend only on the energy of the delivery day. */
  public static final long ENERGY_ID_MASK = 0xFFFFL;

  /** The bits of an id that depend only on the load after midnight, minus the morning. */
  public static final long LOOKAHEAD_ID_MASK = 0xFFFFL << 16;

  public boolean hasTrait(int trait) {
    return (traits & trait) != 0;
  }

  public Offer toReplied() {
    return new Offer(id, anchorDigest, traits, true);
  }
}
