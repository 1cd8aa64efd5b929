package org.treeplan.node.devices;

import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a device's log entries have made of its sessions. It does not depend on what the device was
 * told, so two disks with the same log have the same progress. {@link EventRules} changes it.
 *
 * @param describedAt when the device was added; of a heat pump when its mean power last changed,
 *     from which its pauses and their energy count
 * @param isPlugged whether an arrival has been reported, and no departure since
 * @param awaySince when the car left, if it is not known to be back
 * @param session the latest that an event or an edit has touched
 * @param regularFrom events have replaced the regular sessions that start before it
 * @param immediate the latest charge of a {@code charge_now}, unless an event has stopped it
 * @param uncountedRanges in which the instruction delivers nothing to any session: it was not
 *     carried out, or was an extra charge. Disjoint and ascending
 */
public record DeviceProgress(
    Instant describedAt,
    boolean isPlugged,
    @Nullable Instant awaySince,
    @Nullable Session session,
    Instant regularFrom,
    @Nullable ImmediateCharge immediate,
    List<TimeRange> uncountedRanges) {

  /** A run at the highest power. While the car is away, {@code end} equals {@code start}. */
  public record ImmediateCharge(Instant start, Instant end, long wattMinutes, Scope scope) {
    /** How the energy relates to the session's. */
    public enum Scope {
      /** It is what the session lacks, and ends as soon as that is nothing. */
      REST,
      /** It counts toward the session, and may exceed it. */
      PART,
      /** It counts toward no session. */
      EXTRA
    }

    static ImmediateCharge create(Instant start, long wattMinutes, int watts, Scope scope) {
      return new ImmediateCharge(
          start, start.plus(Session.computeDuration(wattMinutes, watts)), wattMinutes, scope);
    }

    boolean isPaused() {
      return start.equals(end);
    }

    boolean isRunning(Instant now) {
      return !isPaused() && end.isAfter(now);
    }

    long computeRemainingWattMinutes(Instant now, int watts) {
      long minutes = Math.max(0, Duration.between(start, now).toMinutes());
      return Math.max(0, wattMinutes - (isPaused() ? 0 : watts * minutes));
    }
  }

  static DeviceProgress create(Instant describedAt) {
    return new DeviceProgress(describedAt, false, null, null, Instant.EPOCH, null, List.of());
  }

  /** Like {@link #uncountedRanges}, with the latest extra charge. */
  List<TimeRange> listUncountedRanges() {
    return TimeRange.mergeRanges(
        Stream.concat(
            uncountedRanges.stream(),
            Stream.ofNullable(immediate)
                .filter(charge -> charge.scope == ImmediateCharge.Scope.EXTRA)
                .map(charge -> new TimeRange(charge.start, charge.end))));
  }

  /**
   * Returns the regular sessions that no event has replaced. One waits for a session that overruns
   * into it.
   *
   * @see RegularSessions#listSessions
   */
  List<Session> listPendingSessions(RegularSessions regular, Instant time, int dayCount) {
    Instant sessionEnd = session != null && session.expectsEnergy() ? session.end() : Instant.MIN;
    Instant free =
        immediate == null || immediate.scope == ImmediateCharge.Scope.EXTRA
            ? sessionEnd
            : TimeRange.findLater(sessionEnd, immediate.end);
    return regular.listSessions(time, dayCount).stream()
        .filter(window -> !window.start().isBefore(regularFrom) && window.end().isAfter(free))
        .map(
            window ->
                window.start().isBefore(free)
                    ? window.withTimes(free, window.end()).withRestartedCount(free)
                    : window)
        .toList();
  }
}
