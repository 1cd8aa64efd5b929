package org.treeplan.testkit.fleet;

import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.treeplan.cli.local.ConcurrentCalls;

/**
 * Allows one more concurrent request after each quick one, and one fewer after each slow one.
 * Thread-safe.
 */
final class ConcurrencyLimit {
  private static final long SLOW_REQUEST_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final int MAX_LIMIT = 64;

  private final int minLimit;
  private final Semaphore permits;
  private int limit;

  ConcurrencyLimit(int minLimit) {
    this.minLimit = minLimit;
    limit = minLimit;
    permits = new Semaphore(minLimit);
  }

  /** Returns a call that waits for a permit before it runs {@code call}. */
  <T, R> ConcurrentCalls.Call<T, R> wrapCall(ConcurrentCalls.Call<T, R> call) {
    return item -> {
      permits.acquire();
      long startNanos = System.nanoTime();
      try {
        return call.apply(item);
      } finally {
        releasePermit(System.nanoTime() - startNanos);
      }
    };
  }

  private synchronized void releasePermit(long latencyNanos) {
    int nextLimit =
        latencyNanos < SLOW_REQUEST_NANOS
            ? Math.min(MAX_LIMIT, limit + 1)
            : Math.max(minLimit, limit - 1);
    permits.release(1 + nextLimit - limit);
    limit = nextLimit;
  }
}
