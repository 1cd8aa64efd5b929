package org.treeplan.protocol.privacy;

/** The parts of a plan that the disclosure rule protects separately. */
public enum Part {
  /** The power in the slots of the delivery day that are not frozen. */
  LOAD,

  /** The energy in the slots of the delivery day that are not frozen. Moves are exempt. */
  ENERGY,

  /** The power after midnight, less what the public extension of a short plan gives. */
  LOOKAHEAD,

  /**
   * The power after midnight itself, with the mornings that short plans repeat there. A longer plan
   * that only changes its morning changes {@link #LOOKAHEAD}, but hides nobody in this part. A sum
   * without a change of the lookahead only repeats its morning here, and is exempt.
   */
  NIGHT
}
