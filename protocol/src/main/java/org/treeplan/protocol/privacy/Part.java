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
   * The power after midnight itself. A longer plan that only changes its morning changes {@link
   * #LOOKAHEAD}, but hides nobody's night. Only a change of that part can be one of this part.
   */
  NIGHT
}
