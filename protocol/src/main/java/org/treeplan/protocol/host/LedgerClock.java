package org.treeplan.protocol.host;

import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * A host's estimate of the ledger's time. A delayed message states a time that has passed, so a
 * small step back only slows this clock until it agrees. Any other step applies at once. One thread
 * updates it, and any may read it.
 */
final class LedgerClock {
  /** A larger step back is a correction of the ledger's clock. */
  private static final long MAX_SLEW_MILLIS = 60_000;

  /** While it is ahead, the clock loses one millisecond in this many. */
  private static final long SLEW_DIVISOR = 10;

  /**
   * The offset from the monotonic clock falls from {@code first} at {@code since} to {@code last}.
   */
  private record Offset(long sinceMillis, long firstMillis, long lastMillis) {
    long computeMillis(long monotonicMillis) {
      long elapsedMillis = Math.max(0, monotonicMillis - sinceMillis);
      return Math.max(lastMillis, firstMillis - elapsedMillis / SLEW_DIVISOR);
    }
  }

  private volatile @Nullable Offset offset;

  void updateTime(long ledgerMillis, long monotonicMillis) {
    long stated = ledgerMillis - monotonicMillis;
    long current = getMillis(monotonicMillis).orElse(ledgerMillis) - monotonicMillis;
    offset =
        new Offset(monotonicMillis, current - stated > MAX_SLEW_MILLIS ? stated : current, stated);
  }

  /** Empty until the ledger has stated its time. */
  OptionalLong getMillis(long monotonicMillis) {
    Offset known = offset;
    return known == null
        ? OptionalLong.empty()
        : OptionalLong.of(monotonicMillis + known.computeMillis(monotonicMillis));
  }
}
