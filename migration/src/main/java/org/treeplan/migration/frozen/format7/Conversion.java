package org.treeplan.migration.frozen.format7;

import java.util.Optional;

/**
 * Marks a run that ended before ledger format 7. Its tokens name no counted plans, so it cannot be
 * amended.
 *
 * @param movedTotals each zone's change of the total by moves alone, for the next day's baseline;
 *     empty if that is unknown
 * @param repeatsMorning whether that change repeats the morning of short plans in the lookahead
 * @param archive by roster index; empty once the selections are past retention
 */
public record Conversion(
    ZoneTotals movedTotals, boolean repeatsMorning, Optional<RunArchive> archive) {
  public Conversion withoutArchive() {
    return new Conversion(movedTotals, repeatsMorning, Optional.empty());
  }
}
