package org.treeplan.node.devices;

import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/** The time from {@code start} until before {@code end}; empty unless {@code end} is later. */
public record TimeRange(Instant start, Instant end) {
  public static TimeRange of(Instant start, Duration duration) {
    return new TimeRange(start, start.plus(duration));
  }

  public static Instant findEarlier(Instant first, Instant second) {
    return first.isBefore(second) ? first : second;
  }

  public static Instant findLater(Instant first, Instant second) {
    return first.isAfter(second) ? first : second;
  }

  /** Returns the union of {@code ranges}, as disjoint ranges in ascending order. */
  public static List<TimeRange> mergeRanges(Stream<TimeRange> ranges) {
    var merged = new ArrayList<TimeRange>();
    for (TimeRange range :
        ranges
            .filter(each -> each.countSeconds() > 0)
            .sorted(Comparator.comparing(TimeRange::start))
            .toList()) {
      int last = merged.size() - 1;
      if (last >= 0 && !range.start.isAfter(merged.get(last).end)) {
        merged.set(
            last,
            new TimeRange(merged.get(last).start, findLater(merged.get(last).end, range.end)));
      } else {
        merged.add(range);
      }
    }
    return List.copyOf(merged);
  }

  public long countSeconds() {
    return Math.max(0, Duration.between(start, end).toSeconds());
  }

  public boolean contains(Instant time) {
    return !time.isBefore(start) && time.isBefore(end);
  }

  boolean overlaps(TimeRange other) {
    return intersect(other).countSeconds() > 0;
  }

  public TimeRange intersect(TimeRange other) {
    return new TimeRange(findLater(start, other.start), findEarlier(end, other.end));
  }

  /** Returns the parts of this range outside of the disjoint, ascending {@code others}. */
  public List<TimeRange> subtract(List<TimeRange> others) {
    var parts = Stream.<TimeRange>builder();
    Instant first = start;
    for (TimeRange other : others) {
      parts.add(new TimeRange(first, findEarlier(end, other.start)));
      first = findLater(first, other.end);
    }
    return mergeRanges(parts.add(new TimeRange(first, end)).build());
  }
}
