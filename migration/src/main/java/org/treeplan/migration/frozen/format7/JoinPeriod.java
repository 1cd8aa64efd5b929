package org.treeplan.migration.frozen.format7;

import java.time.Duration;
import java.time.Instant;

/** The time that homes get to join a run before it starts. */
public final class JoinPeriod {
  public static final long MAX_JOIN_WAIT_MILLIS = Duration.ofSeconds(30).toMillis();

  private JoinPeriod() {}

  /** Returns when homes that are online have had time to join a run that opens {@code now}. */
  public static Instant computeJoinDeadline(Instant now, Instant cutoff) {
    return now.plusMillis(
        Math.min(MAX_JOIN_WAIT_MILLIS, Duration.between(now, cutoff).toMillis() / 4));
  }

  /** Returns the request that replaces a joining run, with time for its homes to join again. */
  public static RunRequest prepareReopening(RunRequest request, Instant now) {
    Instant joinDeadline = computeJoinDeadline(now, Instant.ofEpochMilli(request.cutoffMillis()));
    RunRequest dayRequest = request.withLookaheadIncluded(false);
    return dayRequest.withSearch(
        dayRequest.search(), Math.max(request.startAtMillis(), joinDeadline.toEpochMilli()));
  }
}
