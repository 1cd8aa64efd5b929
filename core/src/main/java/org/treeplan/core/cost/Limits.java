package org.treeplan.core.cost;

import java.util.ArrayList;
import java.util.List;
import org.treeplan.core.plan.Aggregate;

/** Per-slot limits on the total. An empty array sets no limit. */
public record Limits(long[] lowerWatts, long[] upperWatts) {
  public static final Limits NONE = new Limits(new long[0], new long[0]);

  /** A slot whose total is above its upper limit or below its lower limit. */
  public record Violation(int slot, long totalWatts, long limitWatts) {
    public long computeDistanceWatts() {
      return Math.abs(totalWatts - limitWatts);
    }
  }

  public Limits {
    for (int slot = 0; slot < Math.min(lowerWatts.length, upperWatts.length); slot++) {
      if (lowerWatts[slot] > upperWatts[slot]) {
        throw new IllegalArgumentException(
            "slot %s: the lower limit of %s W exceeds the upper limit of %s W"
                .formatted(slot, lowerWatts[slot], upperWatts[slot]));
      }
    }
  }

  public boolean isEmpty() {
    return lowerWatts.length == 0 && upperWatts.length == 0;
  }

  public long getLowerWatts(int slot) {
    return lowerWatts.length == 0 ? Long.MIN_VALUE : lowerWatts[slot];
  }

  public long getUpperWatts(int slot) {
    return upperWatts.length == 0 ? Long.MAX_VALUE : upperWatts[slot];
  }

  public List<Violation> findViolations(long[] aggregate) {
    List<Violation> violations = new ArrayList<>();
    for (int slot = 0; slot < Aggregate.getSlotCount(aggregate); slot++) {
      long nearest = Math.max(getLowerWatts(slot), Math.min(aggregate[slot], getUpperWatts(slot)));
      if (nearest != aggregate[slot]) {
        violations.add(new Violation(slot, aggregate[slot], nearest));
      }
    }
    return violations;
  }

  /** Returns the sum over the slots of the distance to the permitted range. */
  public long computeViolationWatts(long[] aggregate) {
    return isEmpty()
        ? 0
        : findViolations(aggregate).stream().mapToLong(Violation::computeDistanceWatts).sum();
  }
}
