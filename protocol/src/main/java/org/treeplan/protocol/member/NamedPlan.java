package org.treeplan.protocol.member;

import java.util.function.IntSupplier;
import org.treeplan.protocol.token.LinearChecksum;

/** A counted plan with what a member derives from it once. Not thread-safe. */
final class NamedPlan {
  private final CountedPlan plan;
  private final long digest;
  private final long checksum;
  private int novelParts;
  private int seenVersion = -1;
  private int minRepeaterCount;
  private long budgetVersion = -1;

  NamedPlan(CountedPlan plan, TokenKey key) {
    this.plan = plan;
    digest = key.computeDigest(plan);
    checksum = LinearChecksum.compute(plan.toAggregate());
  }

  CountedPlan getPlan() {
    return plan;
  }

  int[] getWatts() {
    return plan.watts();
  }

  long getDigest() {
    return digest;
  }

  /** A tag takes this and not the checksum of the delta, so a wrong delta does not match it. */
  long getChecksum() {
    return checksum;
  }

  /** Calls {@code computeParts} only if {@code seen} has changed since the last call. */
  int getNovelParts(SeenPlans seen, IntSupplier computeParts) {
    if (seenVersion != seen.getVersion()) {
      novelParts = computeParts.getAsInt();
      seenVersion = seen.getVersion();
    }
    return novelParts;
  }

  /**
   * Calls {@code computeCount} only if {@code seen} or {@code parts} differ from the last call's.
   */
  int getMinRepeaterCount(SeenPlans seen, int parts, IntSupplier computeCount) {
    long version = (long) seen.getVersion() << Integer.SIZE | parts;
    if (budgetVersion != version) {
      minRepeaterCount = computeCount.getAsInt();
      budgetVersion = version;
    }
    return minRepeaterCount;
  }
}
