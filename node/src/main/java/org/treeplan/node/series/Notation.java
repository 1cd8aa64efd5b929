package org.treeplan.node.series;

import java.time.ZoneId;
import java.util.Optional;

/**
 * What the user states because a file may leave it ambiguous.
 *
 * @param timeZone for timestamps whose cell and header name none
 * @param stepBoundary for a single time column whose header names neither the start nor the end
 * @param ignoresTitle whether the text above the header says nothing about the values
 * @param appliesAllRows whether a limit's other columns exclude none of its rows
 * @param allowsGaps whether rows may be missing between the first and the last, as readings may
 */
public record Notation(
    Optional<ZoneId> timeZone,
    Optional<DecimalSeparator> decimal,
    Optional<DateOrder> dateOrder,
    Optional<StepBoundary> stepBoundary,
    boolean ignoresTitle,
    boolean appliesAllRows,
    boolean allowsGaps) {
  public static final Notation UNSPECIFIED = new Notation(Optional.empty(), Optional.empty());

  /** The instant of its step that a timestamp denotes. */
  public enum StepBoundary {
    START,
    END
  }

  public Notation(
      Optional<ZoneId> timeZone,
      Optional<DecimalSeparator> decimal,
      Optional<DateOrder> dateOrder,
      Optional<StepBoundary> stepBoundary,
      boolean ignoresTitle,
      boolean appliesAllRows) {
    this(timeZone, decimal, dateOrder, stepBoundary, ignoresTitle, appliesAllRows, false);
  }

  public Notation withGapsAllowed() {
    return new Notation(
        timeZone, decimal, dateOrder, stepBoundary, ignoresTitle, appliesAllRows, true);
  }

  public Notation(Optional<ZoneId> timeZone, Optional<DecimalSeparator> decimal) {
    this(timeZone, decimal, Optional.empty(), Optional.empty(), false, false);
  }
}
