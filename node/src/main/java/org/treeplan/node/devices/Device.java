package org.treeplan.node.devices;

import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneId;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.treeplan.protocol.runtime.RefusedException;

/**
 * A described device and its recent events. Each event ends the session of the one before, and adds
 * its own, which replaces the regular sessions that it overlaps. Immutable.
 *
 * <pre>
 * event        its session lasts                              and needs
 * plugged_in   until the departure                            the stated or regular energy
 * charge_now   until it has run, or the current one's end     the stated or lacking energy, at once
 * finished     until the current one's end                    nothing
 * skip         until the current or next one's end            nothing
 * unplugged    one minute, so that later ones stay            nothing
 * </pre>
 *
 * @param number is in the name of its setpoint, and is never reused
 * @param describedAt when the description last changed; of a heat pump its mean power, from which
 *     its pauses and their energy count
 * @param credit see {@link Credit}
 */
public record Device(
    String name,
    int number,
    DeviceDescription description,
    Instant describedAt,
    List<Session> eventSessions,
    @Nullable Credit credit) {
  /** Energy that a regular session had got before an edit postponed its start to {@code start}. */
  public record Credit(Instant start, long wattMinutes) {}

  private static final Duration MAX_SESSION_LENGTH = Duration.ofDays(7);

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
                .filter(regular -> eventSessions.stream().noneMatch(regular::overlaps))
                .map(
                    regular ->
                        new Session(
                            regular.start(),
                            regular.end(),
                            Math.max(0, regular.wattMinutes() - getCredit(regular)),
                            null)))
        .sorted(Comparator.comparing(Session::start))
        .toList();
  }

  /** Returns the session that contains {@code now}, or else the next by the end of tomorrow. */
  public Optional<Session> findSession(Instant now, ZoneId zone) {
    return findUnended(listSessions(LocalDate.ofInstant(now, zone), zone), now);
  }

  /**
   * Returns the device after {@code event}, or throws an {@link IllegalArgumentException}.
   *
   * @param now the whole minute from which plans can change
   * @param dispatches what the device has been told
   */
  public Device applyEvent(DeviceEvent event, Instant now, ZoneId zone, List<Dispatch> dispatches) {
    boolean isApplicable =
        description instanceof Car
            || (description instanceof Appliance
                && (event.type() == DeviceEvent.Type.FINISHED
                    || event.type() == DeviceEvent.Type.SKIP
                    || event.equals(DeviceEvent.of(DeviceEvent.Type.CHARGE_NOW))));
    if (!isApplicable) {
      throw new IllegalArgumentException(
          "%s takes no such event; an ev takes all, and a shiftable device finished, skip and charge_now without energy_kwh"
              .formatted(name));
    }
    Optional<Session> current =
        findSession(now, zone)
            .filter(session -> isAffectedBy(event, session, now, zone))
            .map(this::joinRest);
    List<Session> added =
        switch (event.type()) {
          case PLUGGED_IN -> createPluggedSession(event, now, zone, current).stream().toList();
          case CHARGE_NOW -> createImmediateSessions(event, now, zone, current, dispatches);
          case FINISHED, SKIP ->
              List.of(
                  new Session(now, requireCurrentSession(event, current).end(), 0, event.type()));
          case UNPLUGGED ->
              List.of(new Session(now, now.plusSeconds(60), 0, DeviceEvent.Type.UNPLUGGED));
        };
    return added.isEmpty() ? this : addSessions(added, now);
  }

  /** Returns an immediate charge together with the rest of the session that it has split. */
  private Session joinRest(Session current) {
    return eventSessions.stream()
        .filter(
            rest ->
                current.event() == DeviceEvent.Type.CHARGE_NOW
                    && rest.start().isAfter(current.start()))
        .findFirst()
        .map(
            rest ->
                new Session(
                    current.start(),
                    rest.end(),
                    description.computeMaxWatts()
                            * Duration.between(current.start(), current.end()).toMinutes()
                        + rest.wattMinutes(),
                    rest.event()))
        .orElse(current);
  }

  /**
   * A session that has yet to start counts as current once the car is plugged in for it, or if an
   * appliance starts early on its day. Otherwise it stays, so that a car which leaves in between is
   * still charged, and a late report of the last run cancels no next one.
   */
  private boolean isAffectedBy(DeviceEvent event, Session session, Instant now, ZoneId zone) {
    boolean startsEarly =
        description instanceof Appliance
            && event.type() == DeviceEvent.Type.CHARGE_NOW
            && LocalDate.ofInstant(session.start(), zone).equals(LocalDate.ofInstant(now, zone));
    return event.type() == DeviceEvent.Type.SKIP
        || session.contains(now)
        || session.event() == DeviceEvent.Type.PLUGGED_IN
        || startsEarly;
  }

  /** Returns the device with {@code other}, which also applies to the latest event's session. */
  Device withDescription(DeviceDescription other, Instant now, ZoneId zone) {
    var changed = new Device(name, number, other, now, List.of(), null);
    var adapted = new ArrayList<Session>();
    for (Session session : eventSessions) {
      // An immediate charge that now takes longer postpones the rest of its session.
      Instant free = adapted.isEmpty() ? Instant.MIN : adapted.get(adapted.size() - 1).end();
      adapted.add(
          session.end().isAfter(now)
              ? changed.adaptSession(session, now, zone).withEarliestStart(free)
              : session);
    }
    boolean keepsBalance =
        description instanceof HeatPump pump
            && other instanceof HeatPump edited
            && pump.powerWatts().equals(edited.powerWatts());
    return new Device(
        name, number, other, keepsBalance ? describedAt : now, List.copyOf(adapted), credit);
  }

  /** Returns this edited device, whose open window keeps what that of {@code earlier} has got. */
  public Device withCreditOf(Device earlier, Instant now, ZoneId zone, List<Dispatch> dispatches) {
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
    return new Device(name, number, description, describedAt, eventSessions, moved.orElse(null));
  }

  private long getCredit(Session regular) {
    return credit != null && credit.start().equals(regular.start()) ? credit.wattMinutes() : 0;
  }

  /** Returns the device with the events of {@code other}, which may have an older description. */
  Device withEventsOf(Device other, Instant now, ZoneId zone) {
    return new Device(
        name,
        number,
        description,
        describedAt,
        description.equals(other.description)
            ? other.eventSessions
            : other.withDescription(description, now, zone).eventSessions,
        credit);
  }

  /** An immediate run gets the time that it needs, and a plug-in what it has not stated. */
  private Session adaptSession(Session session, Instant now, ZoneId zone) {
    return session.event() == DeviceEvent.Type.CHARGE_NOW
        ? session.withTimeFor(description.computeMaxWatts())
        : findRegularSession(Collections.min(List.of(session.start(), now)), zone)
            .map(regular -> session.withRegularSession(regular, now))
            .orElse(session);
  }

  /** Empty if a bare event only repeats what is known, as after a charger has reconnected. */
  private Optional<Session> createPluggedSession(
      DeviceEvent event, Instant now, ZoneId zone, Optional<Session> current) {
    Optional<Session> plugged =
        current.filter(
            session -> session.event() != null && session.event() != DeviceEvent.Type.UNPLUGGED);
    if (event.equals(DeviceEvent.of(DeviceEvent.Type.PLUGGED_IN)) && plugged.isPresent()) {
      return Optional.empty();
    }
    // A new departure continues the session of a car that is known to be there.
    Optional<Session> continued = plugged.filter(unused -> event.energyKwh() == null);
    Optional<Session> stated =
        continued
            .or(() -> plugged.filter(session -> session.event() == DeviceEvent.Type.PLUGGED_IN))
            .or(() -> findRegularSession(now, zone));
    Instant start =
        event.departure() == null
            ? stated.map(Session::start).filter(now::isBefore).orElse(now)
            : continued.map(Session::start).filter(now::isAfter).orElse(now);
    Instant end =
        event.departure() == null
            ? requireSession(stated, "departure").end()
            : event.departure().toInstant().truncatedTo(ChronoUnit.MINUTES);
    if (!end.isAfter(now) || end.isAfter(now.plus(MAX_SESSION_LENGTH))) {
      throw new IllegalArgumentException(
          "departure is %s, expected a time within %s days after %s"
              .formatted(
                  event.departure(),
                  MAX_SESSION_LENGTH.toDays(),
                  now.atZone(zone).toOffsetDateTime()));
    }
    long wattMinutes =
        event.energyKwh() == null
            ? requireSession(stated, "energy_kwh").wattMinutes()
            : Session.toWattMinutes(event.energyKwh());
    return Optional.of(
        new Session(
            start,
            end,
            wattMinutes,
            DeviceEvent.Type.PLUGGED_IN,
            event.energyKwh() == null && stated.orElseThrow().followsDescribedEnergy(),
            event.departure() == null && stated.orElseThrow().followsDescribedEnd()));
  }

  /** Energy that the current session lacks beyond the stated one is still due by its end. */
  private List<Session> createImmediateSessions(
      DeviceEvent event,
      Instant now,
      ZoneId zone,
      Optional<Session> current,
      List<Dispatch> dispatches) {
    long lacking =
        current
            .map(
                session ->
                    session.wattMinutes()
                        - Dispatch.sumWattMinutes(dispatches, session.start(), now))
            .orElse(0L);
    long wattMinutes;
    if (event.energyKwh() != null) {
      wattMinutes = Session.toWattMinutes(event.energyKwh());
      Session.requireCapacity(
          event.energyKwh(), description.computeMaxWatts(), MAX_SESSION_LENGTH.toMinutes());
    } else if (lacking > 0) {
      wattMinutes = lacking;
    } else if (description instanceof Appliance appliance) {
      wattMinutes = appliance.computeWattMinutes();
    } else {
      wattMinutes = requireSession(findRegularSession(now, zone), "energy_kwh").wattMinutes();
    }
    int maxWatts = description.computeMaxWatts();
    Session immediate =
        new Session(now, now, wattMinutes, DeviceEvent.Type.CHARGE_NOW).withTimeFor(maxWatts);
    Optional<Session> longer = current.filter(session -> session.end().isAfter(immediate.end()));
    long rest = lacking - maxWatts * Duration.between(now, immediate.end()).toMinutes();
    if (longer.isEmpty() || rest <= 0) {
      return List.of(longer.map(session -> immediate.withEnd(session.end())).orElse(immediate));
    }
    return List.of(
        immediate,
        new Session(
            Collections.max(List.of(immediate.end(), longer.get().start())),
            longer.get().end(),
            rest,
            DeviceEvent.Type.PLUGGED_IN));
  }

  private Device addSessions(List<Session> added, Instant now) {
    Stream<Session> earlier =
        eventSessions.stream()
            .skip(Math.max(0, eventSessions.size() + added.size() - MAX_EVENT_COUNT))
            .filter(
                session ->
                    session.start().isBefore(now) && !session.start().equals(added.get(0).start()))
            .filter(session -> session.end().isAfter(now.minus(EVENT_RETENTION)))
            .map(session -> session.end().isAfter(now) ? session.withEnd(now) : session);
    return new Device(
        name,
        number,
        description,
        describedAt,
        Stream.concat(earlier, added.stream()).toList(),
        credit);
  }

  private Optional<Session> findRegularSession(Instant now, ZoneId zone) {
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

  /** A late report cannot be told from an early one, so only {@code skip} cancels the next run. */
  private Session requireCurrentSession(DeviceEvent event, Optional<Session> current) {
    return current.orElseThrow(
        () ->
            new RefusedException(
                RefusedException.Reason.CONFLICT,
                event.type() == DeviceEvent.Type.SKIP
                    ? name + " has no session by the end of tomorrow"
                    : name
                        + " has no current session; send the event skip to cancel the next one"));
  }

  private Session requireSession(Optional<Session> session, String fieldName) {
    return session.orElseThrow(
        () ->
            new IllegalArgumentException(
                "%s is missing, and %s has no session by the end of tomorrow to take it from"
                    .formatted(fieldName, name)));
  }
}
