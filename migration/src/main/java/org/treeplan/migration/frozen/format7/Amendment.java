package org.treeplan.migration.frozen.format7;

/**
 * The result that a run continues. The ledger sets both keys when it opens the run, and leaves them
 * 0 if the date has no result to continue.
 *
 * @param baseRun the key of the final run whose tokens and totals this one starts from
 * @param firstRun the key of the run whose round 0 that result descends from; in a delivery run,
 *     the key of the date's result
 * @param isDelivery whether the run replaces counted plans by metered loads, and plans nothing
 */
public record Amendment(long baseRun, long firstRun, boolean isDelivery) {
  public Amendment(long baseRun, long firstRun) {
    this(baseRun, firstRun, false);
  }

  /** Asks to continue the date's result, if there is one. */
  public static final Amendment REQUESTED = new Amendment(0, 0);
}
