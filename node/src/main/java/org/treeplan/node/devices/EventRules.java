package org.treeplan.node.devices;

import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneId;
import java.time.temporal.ChronoUnit;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import org.treeplan.protocol.runtime.RefusedException;

/**
 * Turns an event into sessions. Each event ends the session of the one before, and adds its own.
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
 * <p>A session gets its energy once, unless an event asks for more. So a car that returns before
 * the end of the session that it has left resumes it. Only a departure and {@code skip} cancel a
 * later window. See journal/2081-energy-once-per-session.md.
 *
 * @param now the whole minute from which plans can change
 * @param dispatches what the device has been told
 */
record EventRules(Device device, Instant now, ZoneId zone, List<Dispatch> dispatches) {
  /** A car that is back sooner has only been moved, or has had its cable reseated. */
  static final Duration MAX_REPLUG_DELAY = Duration.ofMinutes(30);

  private static final Duration MAX_SESSION_LENGTH = Duration.ofDays(7);

  Device applyEvent(DeviceEvent event) {
    boolean isApplicable =
        device.description() instanceof Car
            || (device.description() instanceof Appliance
                && (event.type() == DeviceEvent.Type.FINISHED
                    || event.type() == DeviceEvent.Type.SKIP
                    || event.equals(DeviceEvent.of(DeviceEvent.Type.CHARGE_NOW))));
    if (!isApplicable) {
      throw new IllegalArgumentException(
          "%s takes no such event; an ev takes all, and a shiftable device finished, skip and charge_now without energy_kwh"
              .formatted(device.name()));
    }
    boolean isPlugged =
        event.type() == DeviceEvent.Type.PLUGGED_IN
            || (device.isPlugged() && event.type() != DeviceEvent.Type.UNPLUGGED);
    Optional<Session> interrupted = device.findInterruptedSession(now);
    if (interrupted.isPresent()
        && event.type() != DeviceEvent.Type.UNPLUGGED
        && event.type() != DeviceEvent.Type.FINISHED) {
      Device resumed = device.withSessions(List.of(resumeSession(interrupted.get())), now);
      return resumed
          .withEvents(resumed.eventSessions(), isPlugged)
          .applyEvent(event, now, zone, dispatches);
    }
    Optional<Session> current =
        device
            .findSession(now, zone)
            .filter(session -> isAffectedBy(event, session))
            .map(this::joinRest);
    Device changed =
        device.withSessions(
            switch (event.type()) {
              case PLUGGED_IN -> createPluggedSessions(event, current);
              case CHARGE_NOW -> createImmediateSessions(event, current);
              case FINISHED, SKIP -> List.of(createCancellation(event.type(), current));
              case UNPLUGGED -> createUnplugging(current).stream().toList();
            },
            now);
    return changed.withEvents(changed.eventSessions(), isPlugged);
  }

  /**
   * A session that has yet to start counts as current once the car is plugged in for it, or if an
   * appliance starts early on its day. Otherwise it stays, so that a car which leaves in between is
   * still charged, and a late report of the last run cancels no next one.
   */
  private boolean isAffectedBy(DeviceEvent event, Session session) {
    boolean startsEarly =
        device.description() instanceof Appliance
            && event.type() == DeviceEvent.Type.CHARGE_NOW
            && toDate(session.start()).equals(toDate(now));
    return event.type() == DeviceEvent.Type.SKIP
        || session.contains(now)
        || session.event() == DeviceEvent.Type.PLUGGED_IN
        || startsEarly;
  }

  /** Returns an immediate charge together with the rest of the session that it has split. */
  private Session joinRest(Session current) {
    return device
        .findLatestEventSession()
        .filter(
            rest ->
                current.event() == DeviceEvent.Type.CHARGE_NOW
                    && rest.start().isAfter(current.start()))
        .map(
            rest ->
                rest.createPart(
                    current.start(),
                    rest.end(),
                    computeCapacity(current) + rest.wattMinutes(),
                    rest.event() == DeviceEvent.Type.SKIP
                        ? DeviceEvent.Type.SKIP
                        : DeviceEvent.Type.PLUGGED_IN))
        .orElse(current);
  }

  /** An immediate charge gets the time that the car was away. */
  private Session resumeSession(Session interrupted) {
    long lacking = interrupted.computeLackingWattMinutes(dispatches, now);
    return interrupted.event() == DeviceEvent.Type.CHARGE_NOW
        ? interrupted.withEarliestEnd(now.plus(Session.computeDuration(lacking, getMaxWatts())))
        : interrupted;
  }

  /**
   * A skipped session stays skipped, and a finished one is not resumed. If a session has replaced a
   * later window, that applies again, unless the car is back at once for values that were stated.
   */
  private Optional<Session> createUnplugging(Optional<Session> current) {
    if (hasEvent(current, DeviceEvent.Type.SKIP)) {
      return Optional.of(createCancellation(DeviceEvent.Type.SKIP, current));
    }
    if (device.findInterruptedSession(now).isPresent()) {
      return Optional.empty();
    }
    if (current.isEmpty()
        || hasEvent(current, DeviceEvent.Type.FINISHED)
        || hasEvent(device.findLatestEventSession(), DeviceEvent.Type.UNPLUGGED)) {
      return Optional.of(Session.createUnplugging(now, null, null));
    }
    Session left = current.get();
    Optional<Instant> resumableUntil =
        findReplacedWindowStart(left)
            .map(start -> Collections.min(List.of(start, now.plus(MAX_REPLUG_DELAY))));
    if (resumableUntil.isPresent() && left.followsDescribedEnergy() && left.followsDescribedEnd()) {
      return Optional.of(Session.createUnplugging(now, null, null));
    }
    Session interrupted =
        left.event() == null
            ? left.createPart(
                left.start(), left.end(), left.wattMinutes(), DeviceEvent.Type.PLUGGED_IN)
            : left;
    return Optional.of(Session.createUnplugging(now, interrupted, resumableUntil.orElse(null)));
  }

  private Optional<Instant> findReplacedWindowStart(Session session) {
    return toDate(now)
        .datesUntil(toDate(session.end()).plusDays(1))
        .flatMap(date -> device.description().listSessions(date, zone).stream())
        .filter(regular -> regular.start().isAfter(now) && session.replaces(regular))
        .map(Session::start)
        .findFirst();
  }

  /** A late report cannot be told from an early one, so only {@code skip} cancels the next run. */
  private Session createCancellation(DeviceEvent.Type type, Optional<Session> current) {
    Session ended =
        current.orElseThrow(
            () ->
                new RefusedException(
                    RefusedException.Reason.CONFLICT,
                    device.name()
                        + (type == DeviceEvent.Type.SKIP
                            ? " has no session by the end of tomorrow"
                            : " has no current session; send the event skip to cancel the next one")));
    return Session.createStated(now, ended.end(), 0, type, ended.findReplacedUntil());
  }

  /** Empty if a bare event only repeats what is known, as after a charger has reconnected. */
  private List<Session> createPluggedSessions(DeviceEvent event, Optional<Session> current) {
    boolean isBare = event.equals(DeviceEvent.of(DeviceEvent.Type.PLUGGED_IN));
    if (isBare
        && (hasEvent(current, DeviceEvent.Type.SKIP)
            || (device.isPlugged() && isReported(current)))) {
      return List.of();
    }
    Optional<Session> immediate =
        device
            .findSession(now, zone)
            .filter(session -> session.event() == DeviceEvent.Type.CHARGE_NOW);
    if (isBare && immediate.isPresent() && immediate.get().contains(now)) {
      // The car has only arrived now, so it has got nothing of the charge that was requested.
      return splitSession(
          current, immediate.get().wattMinutes(), current.orElseThrow().wattMinutes());
    }
    if (!isBare && event.energyKwh() == null && device.isPlugged()) {
      current.filter(session -> session.event() == null).ifPresent(this::requireNoDelivery);
    }
    Optional<Session> plugged =
        current.filter(
            session ->
                device.isPlugged()
                    && isReported(current)
                    && session.event() != DeviceEvent.Type.SKIP
                    && session.findReplacedUntil().isAfter(now));
    // A new departure continues the session of a car that is known to be there.
    Optional<Session> continued = plugged.filter(unused -> event.energyKwh() == null);
    Optional<Session> stated =
        continued
            .or(() -> plugged.filter(session -> session.event() == DeviceEvent.Type.PLUGGED_IN))
            .or(() -> device.findRegularSession(now, zone));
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
    return List.of(
        new Session(
            start,
            end,
            wattMinutes,
            DeviceEvent.Type.PLUGGED_IN,
            event.energyKwh() == null && stated.orElseThrow().followsDescribedEnergy(),
            event.departure() == null && stated.orElseThrow().followsDescribedEnd(),
            null,
            null));
  }

  /** A car that was plugged in for an earlier session may have stayed, or have just returned. */
  private void requireNoDelivery(Session regular) {
    long lacking = regular.computeLackingWattMinutes(dispatches, now);
    if (lacking < regular.wattMinutes()) {
      throw new IllegalArgumentException(
          "energy_kwh is missing; %s needs %s kWh if it has stayed plugged in since %s, and %s kWh if it has just arrived"
              .formatted(
                  device.name(),
                  Session.toKwh(Math.max(0, lacking)),
                  regular.start().atZone(zone).toOffsetDateTime(),
                  Session.toKwh(regular.wattMinutes())));
    }
  }

  private List<Session> createImmediateSessions(DeviceEvent event, Optional<Session> current) {
    // A car that was reported as away has taken nothing of a later window.
    List<Dispatch> taken =
        hasEvent(device.findLatestEventSession(), DeviceEvent.Type.UNPLUGGED)
            ? List.of()
            : dispatches;
    long lacking = current.map(session -> session.computeLackingWattMinutes(taken, now)).orElse(0L);
    long wattMinutes;
    if (event.energyKwh() != null) {
      wattMinutes = Session.toWattMinutes(event.energyKwh());
      Session.requireCapacity(event.energyKwh(), getMaxWatts(), MAX_SESSION_LENGTH.toMinutes());
    } else if (lacking > 0) {
      wattMinutes = lacking;
    } else if (device.description() instanceof Appliance appliance) {
      wattMinutes = appliance.computeWattMinutes();
    } else {
      Session regular = requireSession(device.findRegularSession(now, zone), "energy_kwh");
      // A car that is not known to stay may be driven before its window, or may not.
      if (!regular.contains(now) && !isReported(current)) {
        throw new IllegalArgumentException(
            "energy_kwh is missing, and the next session of %s starts at %s; state energy_kwh for a charge besides that session, or send plugged_in first to charge for that session now"
                .formatted(device.name(), regular.start().atZone(zone).toOffsetDateTime()));
      }
      wattMinutes = regular.wattMinutes();
    }
    return splitSession(current, wattMinutes, lacking);
  }

  /** Energy that the current session lacks beyond the immediate one is still due by its end. */
  private List<Session> splitSession(Optional<Session> current, long wattMinutes, long lacking) {
    Instant replacedUntil = current.map(Session::findReplacedUntil).orElse(now.plusSeconds(1));
    Session immediate =
        Session.createStated(now, now, wattMinutes, DeviceEvent.Type.CHARGE_NOW, replacedUntil)
            .withTimeFor(getMaxWatts());
    if (current.isEmpty()) {
      return List.of(immediate);
    }
    Session whole = current.get();
    if (whole.event() == DeviceEvent.Type.SKIP && whole.end().isAfter(immediate.end())) {
      return List.of(
          immediate, whole.createPart(immediate.end(), whole.end(), 0, DeviceEvent.Type.SKIP));
    }
    long rest = lacking - computeCapacity(immediate);
    if (rest > 0 && whole.end().isAfter(immediate.end())) {
      Instant restStart = Collections.max(List.of(immediate.end(), whole.start()));
      return List.of(
          immediate, whole.createPart(restStart, whole.end(), rest, DeviceEvent.Type.PLUGGED_IN));
    }
    return List.of(
        wattMinutes == lacking
            ? whole
                .createPart(now, whole.end(), wattMinutes, DeviceEvent.Type.CHARGE_NOW)
                .withTimeFor(getMaxWatts())
            : immediate.withEarliestEnd(whole.end()));
  }

  /** Returns whether an event other than {@code unplugged} has created {@code session}. */
  private static boolean isReported(Optional<Session> session) {
    return session
        .map(Session::event)
        .filter(type -> type != DeviceEvent.Type.UNPLUGGED)
        .isPresent();
  }

  private static boolean hasEvent(Optional<Session> session, DeviceEvent.Type type) {
    return session.map(Session::event).equals(Optional.of(type));
  }

  private long computeCapacity(Session session) {
    return getMaxWatts() * Duration.between(session.start(), session.end()).toMinutes();
  }

  private int getMaxWatts() {
    return device.description().computeMaxWatts();
  }

  private LocalDate toDate(Instant time) {
    return LocalDate.ofInstant(time, zone);
  }

  private Session requireSession(Optional<Session> session, String fieldName) {
    return session.orElseThrow(
        () ->
            new IllegalArgumentException(
                "%s is missing, and %s has no session by the end of tomorrow to take it from"
                    .formatted(fieldName, device.name())));
  }
}
