package org.treeplan.protocol.timing;

/**
 * How long a root may take to answer before it is replaced. It keeps its epoch only by completing
 * iterations. A term is short only during the search, when a stalled root costs time. A new root
 * starts from the last round, so a root is awaited for as long as repeating its work would take.
 */
public final class RootLease {
  private static final long RELAXED_NANOS = 2_000_000_000;

  /** A decision about 2,000 zones takes a server's core up to 3 s before its code is compiled. */
  private static final long NANOS_PER_ZONE = 4_000_000;

  /** The time for one answer. */
  public record Term(AdaptiveTimeout timeout, long extraNanos) {
    public long getNanos() {
      return timeout.getNanos() + extraNanos;
    }

    /** A request may be queued behind a message to each of the gateway's {@code hostCount}. */
    public Term withQueueing(int hostCount) {
      return new Term(timeout, Math.max(extraNanos, Timeouts.computeQueueingNanos(hostCount)));
    }
  }

  private final AdaptiveTimeout searchTimeout = new AdaptiveTimeout(RELAXED_NANOS);
  private final AdaptiveTimeout idleTimeout = new AdaptiveTimeout();
  private final AdaptiveTimeout probeTimeout = new AdaptiveTimeout();

  public Term getDecisionTerm(boolean isSearching, long uncommittedNanos, int zoneCount) {
    Term term =
        createTerm(isSearching ? searchTimeout : idleTimeout, isSearching, uncommittedNanos);
    return new Term(term.timeout(), Math.max(term.extraNanos(), NANOS_PER_ZONE * zoneCount));
  }

  public Term getProbeTerm(boolean isSearching, long uncommittedNanos) {
    return createTerm(probeTimeout, isSearching, uncommittedNanos);
  }

  private static Term createTerm(
      AdaptiveTimeout timeout, boolean isSearching, long uncommittedNanos) {
    return new Term(
        timeout,
        isSearching ? Math.min(Timeouts.MAX_LATENCY_NANOS, uncommittedNanos) : RELAXED_NANOS);
  }
}
