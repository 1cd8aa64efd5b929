package org.treeplan.protocol.timing;

/** The durations that more than one party depends on. */
public final class Timeouts {
  /** The slowest answer that is awaited. A member that is silent for longer counts as absent. */
  public static final long MAX_LATENCY_NANOS = 8_000_000_000L;

  /**
   * A role that is silent for longer has failed. Each new holder exposes its cohort to one more
   * coalition, so a shorter stall is tolerated.
   */
  public static final long MAX_STALL_NANOS = 1_200_000_000;

  /** The coordinator repeats an awaited request after this long. */
  public static final long RESEND_NANOS = 200_000_000;

  /** A relay repeats an unanswered poll after this long. */
  public static final long REPOLL_NANOS = 1_000_000_000;

  /** The longest pause between two iterations of an idle root. */
  public static final long IDLE_INTERVAL_NANOS = 1_000_000_000;

  /** A gateway reports its hosts to the replicas at this interval, and after each change. */
  public static final long PRESENCE_INTERVAL_NANOS = 400_000_000;

  /** A replica routes nothing through a gateway that is silent for this long. */
  public static final long PRESENCE_EXPIRY_NANOS = 4 * PRESENCE_INTERVAL_NANOS;

  /** A gateway without a leader for this long lets its hosts move on. It outlasts an election. */
  public static final long LEADER_SILENCE_NANOS = 3_000_000_000L;

  /** Roles and keys are set up this long before a run's start. */
  public static final long WARM_UP_MILLIS = 30_000;

  /** Homes store their backups in the order of their numbers, so that the ledger refuses none. */
  public static final long BACKUP_NANOS_PER_HOME = 20_000;

  private static final long QUEUEING_NANOS_PER_HOST = 100_000;

  /** Limits the probes of all hosts to about 27,000 a second. */
  private static final long PROBE_INTERVAL_NANOS_PER_HOST = 50_000;

  /** Less than the interval of a host's keepalives, which would otherwise come on top. */
  private static final long MAX_PROBE_INTERVAL_NANOS = 50_000_000_000L;

  private Timeouts() {}

  /**
   * Returns the longest interval between a host's probes that {@code hostCount} causes. Each host
   * takes between half and all of it, because one announcement starts the silence of all.
   */
  public static long computeProbeIntervalNanos(int hostCount) {
    return Math.min(MAX_PROBE_INTERVAL_NANOS, PROBE_INTERVAL_NANOS_PER_HOST * hostCount);
  }

  /**
   * Returns how long a request may be queued when {@code hostCount} hosts send one at once. A host
   * that retried or changed its gateway sooner would multiply the load that delays it.
   */
  public static long computeQueueingNanos(int hostCount) {
    return Math.min(MAX_LATENCY_NANOS, QUEUEING_NANOS_PER_HOST * hostCount);
  }
}
