package org.treeplan.node.devices;

import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A described device and the sessions of its recent events, which take precedence over the regular
 * ones. {@link EventRules} creates them. Immutable.
 *
 * @param number is in the name of its setpoint, and is never reused
 * @param describedAt when the description last changed; of a heat pump its mean power, from which
 *     its pauses and their energy count
 * @param isPlugged whether {@code plugged_in} has been reported, and no {@code unplugged} since
 * @param credit see {@link Credit}
 */
public record Device(
    String name,
    int number,
    DeviceDescription description,
    Instant describedAt,
    List<Session> eventSessions,
    boolean isPlugged,
    @Nullable Credit credit) {
  /** Energy that a regular session had got before an edit postponed its start to {@code start}. */
  public record Credit(Instant start, long wattMinutes) {}

  /** No plan in force has a regular session that an older event has replaced. */
  private static final Duration EVENT_RETENTION = Duration.ofDays(2);

  /** Bounds the file and the backup if an automation repeats an event. */
  private static final int MAX_EVENT_COUNT = 64;

  /** Returns the name of the load in plans and in the schedule. A base load has none. */
  public Optional<String> findSetpointName() {
    return description instanceof BaseLoad
        ? Optional.empty()
        : Optional.of("P_deferrable" + number);
  }

  /**
   * Returns the sessions of all events, and the regular ones from two days before {@code date}
   * through the day after.
   */
  List<Session> listSessions(LocalDate date, ZoneId zone) {
    return Stream.concat(
            eventSessions.stream(),
            listRegularSessions(date, zone).stream()
                .filter(regular -> eventSessions.stream().noneMatch(own -> own.replaces(regular)))
                .map(this::computeRegularRest)
                .filter(regular -> regular.start().isBefore(regular.end())))
        .sorted(Comparator.comparing(Session::start))
        .toList();
  }

  /** A regular session lacks its credit, and waits for an extra run that has begun before it. */
  private Session computeRegularRest(Session regular) {
    return new Session(
        eventSessions.stream()
            .filter(regular::overlaps)
            .map(Session::end)
            .max(Comparator.naturalOrder())
            .orElse(regular.start()),
        regular.end(),
        Math.max(0, regular.wattMinutes() - getCredit(regular)),
        null);
  }

  /** Returns the session that contains {@code now}, or else the next by the end of tomorrow. */
  public Optional<Session> findSession(Instant now, ZoneId zone) {
    return findUnended(listSessions(LocalDate.ofInstant(now, zone), zone), now);
  }

  /** Returns the session that a car would resume if it returned at {@code now}. */
  public Optional<Session> findInterruptedSession(Instant now) {
    return findLatestEventSession()
        .filter(
            session -> session.replacedUntil() == null || session.findReplacedUntil().isAfter(now))
        .map(Session::interrupted)
        .filter(session -> session.end().isAfter(now));
  }

  /** Returns whether the car could resume a session, but has had the time for a drive. */
  public boolean hasLongInterruption(Instant now) {
    return findInterruptedSession(now)
        .flatMap(unused -> findLatestEventSession())
        .filter(unplugging -> !unplugging.start().plus(EventRules.MAX_REPLUG_DELAY).isAfter(now))
        .isPresent();
  }

  public Device withoutInterruptedSession() {
    return withEvents(
        eventSessions.stream()
            .map(
                session ->
                    session.interrupted() == null
                        ? session
                        : Session.createUnplugging(session.start(), null, null))
            .toList(),
        isPlugged);
  }

  Optional<Session> findLatestEventSession() {
    return eventSessions.stream().reduce((earlier, later) -> later);
  }

  /**
   * Returns the device after {@code event}, or throws an {@link IllegalArgumentException}.
   *
   * @param now the whole minute from which plans can change
   * @param dispatches what the device has been told
   */
  public Device applyEvent(DeviceEvent event, Instant now, ZoneId zone, List<Dispatch> dispatches) {
    return new EventRules(this, now, zone, dispatches).applyEvent(event);
  }

  /** Ends the earlier sessions at {@code now}, and drops those that {@code added} continues. */
  Device withSessions(List<Session> added, Instant now) {
    if (added.isEmpty()) {
      return this;
    }
    Instant firstStart = Collections.min(List.of(now, added.get(0).start()));
    Stream<Session> earlier =
        eventSessions.stream()
            .skip(Math.max(0, eventSessions.size() + added.size() - MAX_EVENT_COUNT))
            .filter(session -> session.start().isBefore(firstStart))
            .filter(session -> session.end().isAfter(now.minus(EVENT_RETENTION)))
            .map(session -> session.end().isAfter(now) ? session.withEnd(now) : session);
    return withEvents(Stream.concat(earlier, added.stream()).toList(), isPlugged);
  }

  Device withEvents(List<Session> sessions, boolean isNowPlugged) {
    return new Device(name, number, description, describedAt, sessions, isNowPlugged, credit);
  }

  /** Returns the device with {@code other}, which also applies to the latest event's session. */
  Device withDescription(DeviceDescription other, Instant now, ZoneId zone) {
    boolean keepsBalance =
        description instanceof HeatPump pump
            && other instanceof HeatPump edited
            && pump.powerWatts().equals(edited.powerWatts());
    var changed =
        new Device(
            name, number, other, keepsBalance ? describedAt : now, List.of(), isPlugged, credit);
    var adapted = new ArrayList<Session>();
    for (Session session : eventSessions) {
      // An immediate charge that now takes longer postpones the rest of its session.
      Instant free = adapted.isEmpty() ? Instant.MIN : adapted.get(adapted.size() - 1).end();
      Session interrupted = session.interrupted();
      if (interrupted != null && interrupted.end().isAfter(now)) {
        adapted.add(
            Session.createUnplugging(
                session.start(),
                adaptSession(interrupted, changed, now, zone),
                session.replacedUntil()));
      } else if (session.end().isAfter(now)) {
        adapted.add(adaptSession(session, changed, now, zone).withEarliestStart(free));
      } else {
        adapted.add(session);
      }
    }
    return changed.withEvents(List.copyOf(adapted), isPlugged);
  }

  /** A session gets what its event has not stated, and an immediate run the time that it needs. */
  private Session adaptSession(Session session, Device edited, Instant now, ZoneId zone) {
    Instant time = Collections.min(List.of(session.start(), now));
    long earlierWattMinutes =
        findRegularSession(time, zone).map(Session::wattMinutes).orElse(session.wattMinutes());
    Session adapted =
        edited
            .findRegularSession(time, zone)
            .map(regular -> session.withRegularSession(regular, earlierWattMinutes, now))
            .orElse(session);
    return session.event() == DeviceEvent.Type.CHARGE_NOW
        ? adapted.withTimeFor(edited.description.computeMaxWatts())
        : adapted;
  }

  /** Returns this edited device, whose open window keeps what that of {@code earlier} has got. */
  public Device withDeliveriesOf(
      Device earlier, Instant now, ZoneId zone, List<Dispatch> dispatches) {
    if (description instanceof Appliance appliance) {
      return withSessions(
          earlier.findSession(now, zone).stream()
              .flatMap(
                  session ->
                      earlier.continueRun(appliance, session, now, zone, dispatches).stream())
              .toList(),
          now);
    }
    Optional<Credit> moved =
        earlier
            .findRegularSession(now, zone)
            .flatMap(
                before ->
                    findRegularSession(now, zone)
                        .filter(before::overlaps)
                        .map(
                            after ->
                                new Credit(
                                    after.start(),
                                    earlier.getCredit(before)
                                        + Dispatch.sumWattMinutes(dispatches, before.start(), now)
                                        - Dispatch.sumWattMinutes(dispatches, after.start(), now))))
            .filter(found -> found.wattMinutes() > 0);
    return new Device(
        name, number, description, describedAt, eventSessions, isPlugged, moved.orElse(null));
  }

  /**
   * A run that has begun goes on at the edited power until it has the edited duration. It stands
   * for the edited window, as does one that has ended or is cancelled. Empty if it has yet to
   * begin.
   */
  private Optional<Session> continueRun(
      Appliance appliance, Session session, Instant now, ZoneId zone, List<Dispatch> dispatches) {
    List<Dispatch> unitRuns =
        dispatches.stream().map(run -> new Dispatch(run.start(), run.end(), 1)).toList();
    long elapsedMinutes = Dispatch.sumWattMinutes(unitRuns, session.start(), now);
    if (elapsedMinutes == 0 && session.wattMinutes() > 0) {
      return Optional.empty();
    }
    boolean isRunning = Dispatch.sumWattMinutes(unitRuns, now, now.plusSeconds(60)) > 0;
    long remainingMinutes =
        isRunning ? Math.max(0, appliance.duration().toMinutes() - elapsedMinutes) : 0;
    Instant replacedUntil =
        findRegularSession(session.start(), zone).stream()
            .filter(window -> session.replaces(window))
            .flatMap(window -> findEditedWindow(appliance, window, zone).stream())
            .map(Session::end)
            .filter(session.start()::isBefore)
            .findFirst()
            .orElse(session.start().plusSeconds(1));
    return Optional.of(
        Session.createStated(
                session.start(),
                now.plus(Duration.ofMinutes(remainingMinutes)),
                Dispatch.sumWattMinutes(dispatches, session.start(), now)
                    + appliance.powerWatts() * remainingMinutes,
                session.event(),
                replacedUntil)
            .withEarliestEnd(replacedUntil));
  }

  /** Returns the window that overlaps {@code earlier} the longest, or else that of its date. */
  private static Optional<Session> findEditedWindow(
      Appliance appliance, Session earlier, ZoneId zone) {
    LocalDate date = LocalDate.ofInstant(earlier.start(), zone);
    return date.minusDays(1)
        .datesUntil(date.plusDays(2))
        .flatMap(day -> appliance.listSessions(day, zone).stream())
        .filter(earlier::overlaps)
        .max(
            Comparator.comparing(
                window ->
                    Duration.between(
                        Collections.max(List.of(window.start(), earlier.start())),
                        Collections.min(List.of(window.end(), earlier.end())))))
        .or(() -> appliance.listSessions(date, zone).stream().findFirst());
  }

  private long getCredit(Session regular) {
    return credit != null && credit.start().equals(regular.start()) ? credit.wattMinutes() : 0;
  }

  /** Returns the device with the events of {@code other}, which may have an older description. */
  public Device withEventsOf(Device other, Instant now, ZoneId zone) {
    return withEvents(
        description.equals(other.description)
            ? other.eventSessions
            : other.withDescription(description, now, zone).eventSessions,
        other.isPlugged);
  }

  Optional<Session> findRegularSession(Instant now, ZoneId zone) {
    return findUnended(listRegularSessions(LocalDate.ofInstant(now, zone), zone), now);
  }

  /** A clock change can make two windows overlap. The earlier one then ends sooner. */
  private List<Session> listRegularSessions(LocalDate date, ZoneId zone) {
    var sessions = new ArrayList<Session>();
    date.minusDays(2)
        .datesUntil(date.plusDays(2))
        .forEach(day -> sessions.addAll(description.listSessions(day, zone)));
    for (int index = 1; index < sessions.size(); index++) {
      if (sessions.get(index - 1).end().isAfter(sessions.get(index).start())) {
        sessions.set(index - 1, sessions.get(index - 1).withEnd(sessions.get(index).start()));
      }
    }
    return sessions;
  }

  private static Optional<Session> findUnended(List<Session> sessions, Instant now) {
    return sessions.stream().filter(session -> session.end().isAfter(now)).findFirst();
  }
}
