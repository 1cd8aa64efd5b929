package org.treeplan.node.devices;

import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/** The sessions of a description's weekly windows, whatever events have replaced. */
record RegularSessions(DeviceDescription description, ZoneId zone) {
  /**
   * Returns those that start from two days before {@code time} until {@code dayCount} days after
   * it. A clock change can make two windows overlap; the earlier one then ends sooner.
   */
  List<Session> listSessions(Instant time, int dayCount) {
    LocalDate date = toDate(time);
    var sessions = new ArrayList<Session>();
    date.minusDays(2)
        .datesUntil(date.plusDays(dayCount + 1L))
        .forEach(day -> sessions.addAll(description.listSessions(day, zone)));
    for (int index = 1; index < sessions.size(); index++) {
      Session earlier = sessions.get(index - 1);
      Instant end = TimeRange.findEarlier(earlier.end(), sessions.get(index).start());
      sessions.set(index - 1, earlier.withTimes(earlier.start(), end));
    }
    return sessions;
  }

  /** Returns the one that contains {@code time}, or else the next within {@code dayCount} days. */
  Optional<Session> findSession(Instant time, int dayCount) {
    return listSessions(time, dayCount).stream()
        .filter(session -> session.end().isAfter(time))
        .findFirst();
  }

  /**
   * Returns what an edit has made of a {@code window} of {@code earlier}: the window that overlaps
   * it the longest, or else a new one that opens on its date. Unless it {@code mayMove}, the two
   * must share at least half of the shorter one.
   */
  Optional<Session> findEditedWindow(RegularSessions earlier, Session window, boolean mayMove) {
    List<Session> edited = listSessions(window.start(), 1);
    List<Session> others = earlier.listSessions(window.start(), 1);
    return edited.stream()
        .filter(each -> each.toRange().overlaps(window.toRange()))
        .filter(each -> mayMove || overlapsMostly(each.toRange(), window.toRange()))
        .max(
            Comparator.comparing(each -> each.toRange().intersect(window.toRange()).countSeconds()))
        .or(
            () ->
                edited.stream()
                    .filter(each -> mayMove && toDate(each.start()).equals(toDate(window.start())))
                    .filter(
                        each ->
                            others.stream()
                                .noneMatch(other -> other.toRange().overlaps(each.toRange())))
                    .findFirst());
  }

  private static boolean overlapsMostly(TimeRange first, TimeRange second) {
    return 2 * first.intersect(second).countSeconds()
        >= Math.min(first.countSeconds(), second.countSeconds());
  }

  LocalDate toDate(Instant time) {
    return LocalDate.ofInstant(time, zone);
  }
}
