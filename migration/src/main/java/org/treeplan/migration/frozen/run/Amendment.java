package org.treeplan.migration.frozen.run;

import java.util.List;

/**
 * The runs whose result a run continues. An amendment goes on with its base's epoch numbers, so the
 * epoch in a token's iteration names the run that encrypted it.
 *
 * @param ancestors oldest first. The ledger sets them when it opens the run
 * @param countsUnderPrices {@link RunRequest#countsUnderPrices} of the base
 * @param freezesNextDay whether the next day has a result, so that no load after midnight may
 *     change
 * @param tracksNextDay whether the ledger also reacts to a result that the next day gets later.
 *     False in requests of earlier releases, whose logged rounds must replay
 * @param dropsShifts whether this is a fresh run, which keeps only the anchors of its last ancestor
 */
public record Amendment(
    List<Ancestor> ancestors,
    boolean countsUnderPrices,
    boolean freezesNextDay,
    boolean tracksNextDay,
    boolean dropsShifts) {

  public Amendment(List<Ancestor> ancestors, boolean countsUnderPrices, boolean freezesNextDay) {
    this(ancestors, countsUnderPrices, freezesNextDay, true, false);
  }

  /** The final run with key {@code run}, whose tokens have at most epoch {@code lastEpoch}. */
  public record Ancestor(long run, int lastEpoch) {}
}
