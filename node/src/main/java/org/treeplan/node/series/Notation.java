package org.treeplan.node.series;

import java.time.ZoneId;
import java.util.Optional;

/**
 * What the user states because a file may leave it ambiguous.
 *
 * @param timeZone for timestamps whose cell and header name none
 */
public record Notation(Optional<ZoneId> timeZone, Optional<DecimalSeparator> decimal) {
  public static final Notation UNSPECIFIED = new Notation(Optional.empty(), Optional.empty());
}
