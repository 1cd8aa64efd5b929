package org.treeplan.protocol.timing;

/**
 * How long a root may take to decide before it is replaced. It keeps its epoch only by completing
 * iterations.
 */
public final class RootLease {
  private static final long RELAXED_NANOS = 2_000_000_000;

  private final AdaptiveTimeout searchTimeout = new AdaptiveTimeout(RELAXED_NANOS);
  private final AdaptiveTimeout idleTimeout = new AdaptiveTimeout();

  /** Returns the lease. It is short only if {@code isSearching}, when a stalled root costs time. */
  public long getNanos(boolean isSearching) {
    return isSearching ? searchTimeout.getNanos() : RELAXED_NANOS + idleTimeout.getNanos();
  }

  public AdaptiveTimeout getTimeout(boolean isSearching) {
    return isSearching ? searchTimeout : idleTimeout;
  }
}
