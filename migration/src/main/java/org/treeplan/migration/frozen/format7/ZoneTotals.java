package org.treeplan.migration.frozen.format7;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.treeplan.core.plan.Aggregate;

/**
 * The parts of a total: one {@link Aggregate} per zone of the run's grid.
 *
 * @param words the aggregates in zone order; empty in a run without enforced nodes
 */
public record ZoneTotals(long[] words) {
  public static final ZoneTotals NONE = new ZoneTotals(new long[0]);

  public static ZoneTotals of(List<long[]> totals) {
    return new ZoneTotals(totals.stream().flatMapToLong(Arrays::stream).toArray());
  }

  /** Returns a copy of each zone's part of {@code total}. Without nodes, one zone has all of it. */
  public List<long[]> splitTotal(long[] total) {
    long[] source = words.length == 0 ? total : words;
    int width = total.length;
    return IntStream.range(0, source.length / width)
        .mapToObj(zone -> Arrays.copyOfRange(source, zone * width, (zone + 1) * width))
        .toList();
  }
}
