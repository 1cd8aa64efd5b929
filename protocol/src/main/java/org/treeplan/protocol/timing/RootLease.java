package org.treeplan.protocol.timing;

/**
 * How long a root may take to decide before it is replaced. It keeps its epoch only by completing
 * iterations.
 */
public final class RootLease {
  private static final long RELAXED_NANOS = 2_000_000_000;

  private final AdaptiveTimeout searchTimeout = new AdaptiveTimeout(RELAXED_NANOS);
  private final AdaptiveTimeout idleTimeout = new AdaptiveTimeout();

  /**
   * Returns the lease. It is short only if {@code isSearching}, when a stalled root costs time. A
   * new root starts from the last round, so the lease grows with the {@code uncommittedNanos} of
   * search.
   */
  public long getNanos(boolean isSearching, long uncommittedNanos) {
    return getTimeout(isSearching).getNanos()
        + (isSearching ? Math.min(RELAXED_NANOS, uncommittedNanos) : RELAXED_NANOS);
  }

  public AdaptiveTimeout getTimeout(boolean isSearching) {
    return isSearching ? searchTimeout : idleTimeout;
  }
}
