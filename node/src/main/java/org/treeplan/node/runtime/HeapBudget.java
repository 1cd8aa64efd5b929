package org.treeplan.node.runtime;

import java.util.function.LongSupplier;

/**
 * The heap that a process normally keeps within. A home has a higher {@code -Xmx} only for the case
 * that it is the root of a run with thousands of zones (journal/2103-heap-of-a-root.md). Not
 * thread-safe.
 */
public final class HeapBudget {
  /** In MiB. Without this property, the budget is {@code -Xmx}. */
  private static final String PROPERTY = "treeplan.heapBudget";

  /** Leaves room for the allocations between two checks. */
  private static final double COLLECTED_SHARE = 0.625;

  private static final double GROWTH_FACTOR = 1.5;

  private final long budgetBytes;
  private final LongSupplier getUsedBytes;
  private final Runnable collectGarbage;
  private long liveBytes;

  HeapBudget(long budgetBytes, LongSupplier getUsedBytes, Runnable collectGarbage) {
    this.budgetBytes = budgetBytes;
    this.getUsedBytes = getUsedBytes;
    this.collectGarbage = collectGarbage;
  }

  /** Returns the size of which the buffers for peers and clients are a share. */
  public static long getBytes() {
    long maxBytes = Runtime.getRuntime().maxMemory();
    Long mebibytes = Long.getLong(PROPERTY);
    return mebibytes == null ? maxBytes : Math.min(maxBytes, mebibytes << 20);
  }

  /** Returns a task to run every second. It does nothing unless {@code -Xmx} exceeds the budget. */
  public static Runnable createEnforcer() {
    Runtime runtime = Runtime.getRuntime();
    return getBytes() == runtime.maxMemory()
        ? () -> {}
        : new HeapBudget(getBytes(), () -> runtime.totalMemory() - runtime.freeMemory(), System::gc)
            ::collectIfDue;
  }

  /** The serial collector would fill its old generation up to {@code -Xmx} first. */
  void collectIfDue() {
    long usedBytes = getUsedBytes.getAsLong();
    liveBytes = Math.min(liveBytes, usedBytes);
    if (usedBytes > Math.max(COLLECTED_SHARE * budgetBytes, GROWTH_FACTOR * liveBytes)) {
      collectGarbage.run();
      liveBytes = getUsedBytes.getAsLong();
    }
  }
}
