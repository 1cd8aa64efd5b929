package org.treeplan.migration.frozen.ledger;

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

  /** Its id has the fields below. Offers of ledger format 5 lack them. */
  public static final int HAS_ID_FIELDS = 16;

  /** Its lookahead cancels against earlier offers. {@link OfferHistory} sets this. */
  static final int REPEATS_LOOKAHEAD = 32;

  /** It changes the home's load but not its energy. */
  public static final int MOVES_LOAD = 1 << 8;

  /** The bits of an id that depend only on the load, and not on its cost. */
  public static final long LOAD_ID_MASK = 0xFFFFL << 32;

  /** The bits of an id that depend only on the energy of the delivery day. */
  public static final long ENERGY_ID_MASK = 0xFFFFL;

  /** The bits of an id that depend only on the load after midnight, minus the morning. */
  public static final long LOOKAHEAD_ID_MASK = 0xFFFFL << 16;
}
