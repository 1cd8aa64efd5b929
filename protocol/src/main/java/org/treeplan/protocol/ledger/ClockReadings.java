package org.treeplan.protocol.ledger;

import java.util.Arrays;
import org.treeplan.protocol.message.Command;

/**
 * The latest time that each replica has reported, or 0. Data is deleted by these, so that a
 * minority of fast clocks, the leader's included, deletes nothing.
 */
record ClockReadings(long[] millisByReplica) {
  static final ClockReadings NONE = new ClockReadings(new long[0]);

  ClockReadings addReport(Command.ReportClock report) {
    long[] millis = Arrays.copyOf(millisByReplica, report.replicaCount());
    millis[report.replica()] = report.millis();
    return new ClockReadings(millis);
  }

  /** Caps {@code leaderMillis} at the time that a majority has reported, once any replica has. */
  long computeConfirmedMillis(long leaderMillis) {
    return Arrays.stream(millisByReplica)
        .sorted()
        .skip(Math.max(0, millisByReplica.length - 1) / 2)
        .reduce(leaderMillis, Math::min);
  }
}
