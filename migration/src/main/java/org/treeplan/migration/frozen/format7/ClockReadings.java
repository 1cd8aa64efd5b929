package org.treeplan.migration.frozen.format7;

import java.time.Duration;
import java.util.Arrays;
import java.util.List;

/**
 * The latest time that each replica has reported, or 0, by replica number. Data is deleted by
 * these, so that a minority of fast clocks, the leader's included, deletes nothing. A single
 * replica has no second clock, so a step of its clock counts only once it has lasted.
 *
 * @param ignoredReportCount the consecutive reports of a single replica since such a step, of which
 *     at most one per hour counts, because a replica also reports at each start
 * @param ignoredMillis the time in the last report that has counted, or 0
 */
record ClockReadings(long[] millisByReplica, int ignoredReportCount, long ignoredMillis) {
  static final ClockReadings NONE = new ClockReadings(new long[0], 0, 0);

  private static final long MAX_STEP_MILLIS = Duration.ofDays(1).toMillis();
  private static final long REPORT_INTERVAL_MILLIS = Duration.ofHours(1).toMillis();

  /** This many hourly reports outlast tomorrow's result and its lookahead. */
  private static final int MAX_IGNORED_REPORT_COUNT = 72;

  ClockReadings addReport(Command.ReportClock report) {
    int length = Math.max(report.replicaCount(), report.replica() + 1);
    long[] millis = Arrays.copyOf(millisByReplica, Math.max(millisByReplica.length, length));
    if (report.replicaCount() == 1
        && millis[report.replica()] != 0
        && report.millis() - millis[report.replica()] > MAX_STEP_MILLIS
        && ignoredReportCount < MAX_IGNORED_REPORT_COUNT) {
      return Math.abs(report.millis() - ignoredMillis) < REPORT_INTERVAL_MILLIS
          ? this
          : new ClockReadings(millis, ignoredReportCount + 1, report.millis());
    }
    millis[report.replica()] = report.millis();
    return new ClockReadings(millis, 0, 0);
  }

  /**
   * Caps {@code leaderMillis} at the time that a majority of {@code replicas} has reported, once
   * any replica has. If {@code replicas} is empty, they have never changed.
   */
  long computeConfirmedMillis(long leaderMillis, List<ReplicaRecord> replicas) {
    long[] millis =
        replicas.isEmpty() || millisByReplica.length == 0
            ? millisByReplica
            : replicas.stream()
                .mapToLong(
                    replica ->
                        replica.number() < millisByReplica.length
                            ? millisByReplica[replica.number()]
                            : 0)
                .toArray();
    return Arrays.stream(millis)
        .sorted()
        .skip(Math.max(0, millis.length - 1) / 2)
        .reduce(leaderMillis, Math::min);
  }
}
