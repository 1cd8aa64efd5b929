package org.treeplan.protocol.attendance;

/**
 * How the plan that a home follows differs from the one that a committed round counts. A home with
 * any deviation is reported as waiting, whether or not it is connected.
 */
public enum Deviation {
  NONE,
  /** It differs in an unfrozen slot, or the round has the home's standard profile. */
  COUNTABLE,
  /**
   * No update can count it: it differs only in frozen slots that have not elapsed, or the home has
   * lost its counted plan.
   */
  UNCOUNTABLE
}
