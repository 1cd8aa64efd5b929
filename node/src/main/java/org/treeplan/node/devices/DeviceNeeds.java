package org.treeplan.node.devices;

import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.treeplan.node.devices.DeviceProgress.ImmediateCharge;
import org.treeplan.node.devices.DeviceProgress.ImmediateCharge.Scope;

/**
 * Subtracts what a device has been told from its sessions.
 *
 * @param now the whole minute from which plans can change
 */
public record DeviceNeeds(Device device, Instant now, ZoneId zone, Instructions instructions) {
  /** Reads a home's instructions. */
  public interface Instructions {
    /** Returns the dispatches of {@code device} that overlap {@code range}, in order. */
    List<Dispatch> listDispatches(Device device, TimeRange range);
  }

  /**
   * Energy that is still due within {@code range}, whose start may have elapsed.
   *
   * @param date whose plans have it, until the end of their lookahead
   * @param origin see {@link Session#origin}
   * @param isEvent whether an event has asked for it
   */
  record Need(
      LocalDate date,
      Instant origin,
      TimeRange range,
      long wattMinutes,
      boolean isImmediate,
      boolean isEvent) {}

  /** An edit can end an appliance's session this long before its run is over. */
  private static final Duration MAX_OVERRUN = Duration.ofDays(1);

  /** Returns the needs through the day after {@code date}, in order and without overlaps. */
  List<Need> listNeeds(LocalDate date) {
    var needs = new ArrayList<Need>();
    Optional<ImmediateCharge> charge = findRunningCharge();
    long immediateWattMinutes = charge.map(this::computeImmediateWattMinutes).orElse(0L);
    if (immediateWattMinutes > 0) {
      needs.add(createImmediateNeed(charge.orElseThrow().start(), immediateWattMinutes));
    }
    for (Session session : listSessions(date)) {
      boolean isTouched = session.equals(device.progress().session());
      if (!session.expectsEnergy()
          || !session.end().plus(isTouched ? MAX_OVERRUN : Duration.ZERO).isAfter(now)) {
        continue;
      }
      long lacking = computeLackingWattMinutes(session, now);
      Instant free = needs.isEmpty() ? Instant.MIN : needs.get(needs.size() - 1).range().end();
      if (isTouched && immediateWattMinutes > 0 && charge.orElseThrow().scope() != Scope.EXTRA) {
        lacking -= getMaxWatts() * Duration.between(now, free).toMinutes();
      }
      Optional<Instant> runStart = needs.isEmpty() ? findRunStart(session, now) : Optional.empty();
      var range = new TimeRange(TimeRange.findLater(session.start(), free), session.end());
      if (runStart.isPresent() && lacking > 0) {
        needs.add(
            createImmediateNeed(TimeRange.findEarlier(runStart.get(), session.start()), lacking));
      } else if (range.countSeconds() > 0 && range.end().isAfter(now)) {
        needs.add(
            new Need(
                toDate(session.start()),
                session.origin(),
                range,
                Math.max(0, lacking),
                false,
                session.event() != null));
      }
    }
    return needs;
  }

  /** Returns the touched session, and the regular ones through the day after {@code date}. */
  List<Session> listSessions(LocalDate date) {
    return Stream.concat(
            Stream.ofNullable(device.progress().session()),
            device
                .progress()
                .listPendingSessions(getRegularSessions(), date.atStartOfDay(zone).toInstant(), 1)
                .stream())
        .toList();
  }

  /** Returns {@code event} as a log entry's content, or throws if it does not apply. */
  public DeviceChange createChange(DeviceEvent event, boolean hasCharger) {
    // A trial with some lacking energy finds the session that charge_now applies to.
    var trial = new DeviceChange.Event(event, 1, hasCharger);
    Device changed =
        Device.applyChange(device.name(), Optional.of(device), trial, now, zone).orElseThrow();
    Session session = changed.progress().session();
    return new DeviceChange.Event(
        event,
        event.type() == DeviceEvent.Type.CHARGE_NOW && session != null && session.end().isAfter(now)
            ? new DeviceNeeds(changed, now, zone, instructions)
                .computeLackingWattMinutes(session, now)
            : 0,
        hasCharger);
  }

  /**
   * Describes a stated or extra charge while it runs, or else the current session, or the next by
   * the end of tomorrow.
   *
   * @param time the current instant
   * @param downtime in which this host did not run
   */
  public Optional<DeviceState.SessionState> describeSession(Instant time, TimeRange downtime) {
    Optional<ImmediateCharge> charge = findRunningCharge();
    Optional<DeviceState.SessionState> state =
        findShownSession().map(session -> describeSession(session, time, downtime));
    if (charge.isEmpty()) {
      return state;
    }
    ImmediateCharge shown = charge.get();
    Session touched = device.progress().session();
    boolean isInSession =
        shown.scope() != Scope.EXTRA && touched != null && touched.end().isAfter(now);
    if (isInSession && shown.scope() == Scope.REST) {
      return state.map(session -> session.withEvent(DeviceEvent.Type.CHARGE_NOW));
    }
    List<Dispatch> runs =
        instructions.listDispatches(device, new TimeRange(shown.start(), shown.end()));
    long lacking = shown.wattMinutes() - Dispatch.sumWattMinutes(runs, shown.start(), shown.end());
    return Optional.of(
        new DeviceState.SessionState(
            shown.start(),
            shown.end(),
            Session.toKwh(shown.wattMinutes()),
            Session.toKwh(
                Math.max(
                    0, shown.wattMinutes() - Dispatch.sumWattMinutes(runs, shown.start(), time))),
            Math.max(
                Session.toKwh(Math.max(0, lacking)),
                state
                    .filter(unused -> isInSession)
                    .map(DeviceState.SessionState::shortfallKwh)
                    .orElse(0.0)),
            Session.toKwh(
                Dispatch.sumWattMinutes(
                    runs, TimeRange.findLater(shown.start(), downtime.start()), downtime.end())),
            DeviceEvent.Type.CHARGE_NOW));
  }

  private DeviceState.SessionState describeSession(
      Session session, Instant time, TimeRange downtime) {
    if (!session.expectsEnergy()) {
      return new DeviceState.SessionState(
          session.start(), session.end(), 0, 0, 0, 0, session.event());
    }
    long lacking = computeLackingWattMinutes(session, now);
    Instant end =
        findRunStart(session, now).isPresent()
            ? now.plus(Session.computeDuration(lacking, getMaxWatts()))
            : session.end();
    long planned = sumCounted(new TimeRange(TimeRange.findLater(now, session.countedFrom()), end));
    return new DeviceState.SessionState(
        session.start(),
        session.end(),
        Session.toKwh(session.wattMinutes()),
        Session.toKwh(computeLackingWattMinutes(session, time)),
        Session.toKwh(Math.max(0, lacking - planned)),
        Session.toKwh(sumCounted(downtime.intersect(new TimeRange(session.countedFrom(), time)))),
        session.event());
  }

  /** An interrupted session yields to a window that applies again before its end. */
  private Optional<Session> findShownSession() {
    List<Session> unended =
        listSessions(toDate(now)).stream().filter(each -> each.end().isAfter(now)).toList();
    boolean yields =
        unended.size() > 1
            && unended.get(0).event() == DeviceEvent.Type.UNPLUGGED
            && unended.get(1).start().isBefore(unended.get(0).end());
    return unended.stream().skip(yields ? 1 : 0).findFirst();
  }

  private Optional<ImmediateCharge> findRunningCharge() {
    return Optional.ofNullable(device.progress().immediate())
        .filter(charge -> charge.isRunning(now));
  }

  private long computeImmediateWattMinutes(ImmediateCharge charge) {
    long remaining = charge.computeRemainingWattMinutes(now, getMaxWatts());
    Session session = device.progress().session();
    if (charge.scope() != Scope.REST || session == null) {
      return remaining;
    }
    long lacking = computeLackingWattMinutes(session, now);
    return device.description() instanceof Appliance ? lacking : Math.min(remaining, lacking);
  }

  private Need createImmediateNeed(Instant start, long wattMinutes) {
    Instant first = TimeRange.findLater(start, now);
    var range =
        new TimeRange(start, first.plus(Session.computeDuration(wattMinutes, getMaxWatts())));
    return new Need(toDate(start), start, range, wattMinutes, true, true);
  }

  /**
   * An appliance needs its duration, at whatever power. A run that has stopped is over, unless a
   * part of it was not delivered.
   */
  private long computeLackingWattMinutes(Session session, Instant time) {
    TimeRange elapsed = getElapsedRange(session, time);
    if (!(device.description() instanceof Appliance appliance)) {
      return Math.max(0, session.wattMinutes() - sumCounted(elapsed));
    }
    long seconds = countSeconds(listCounted(elapsed));
    boolean isOver =
        seconds > 0
            && findRunStart(session, time).isEmpty()
            && seconds == countSeconds(cropDispatches(elapsed, List.of()));
    return isOver
        ? 0
        : getMaxWatts() * Math.max(0, appliance.duration().toSeconds() - seconds) / 60;
  }

  /** Returns when the run began that an appliance is in just before {@code time}. */
  private Optional<Instant> findRunStart(Session session, Instant time) {
    List<Dispatch> runs =
        device.description() instanceof Appliance
            ? listCounted(getElapsedRange(session, time))
            : List.of();
    return runs.stream()
        .findFirst()
        .filter(unused -> runs.get(runs.size() - 1).end().equals(time))
        .map(Dispatch::start);
  }

  /** What a device draws once its next window has opened counts toward that. */
  private TimeRange getElapsedRange(Session session, Instant time) {
    Instant end =
        session.end().isAfter(time)
            ? time
            : device.progress().listPendingSessions(getRegularSessions(), time, 0).stream()
                .map(Session::start)
                .filter(start -> !start.isBefore(session.end()))
                .reduce(time, TimeRange::findEarlier);
    return new TimeRange(session.countedFrom(), end);
  }

  private long sumCounted(TimeRange range) {
    return Dispatch.sumWattMinutes(listCounted(range), range.start(), range.end());
  }

  private List<Dispatch> listCounted(TimeRange range) {
    return cropDispatches(range, device.progress().listUncountedRanges());
  }

  private List<Dispatch> cropDispatches(TimeRange range, List<TimeRange> omitted) {
    var cropped = new ArrayList<Dispatch>();
    for (Dispatch run :
        range.countSeconds() == 0
            ? List.<Dispatch>of()
            : instructions.listDispatches(device, range)) {
      new TimeRange(run.start(), run.end())
          .intersect(range)
          .subtract(omitted)
          .forEach(part -> cropped.add(new Dispatch(part.start(), part.end(), run.watts())));
    }
    return cropped;
  }

  private static long countSeconds(List<Dispatch> runs) {
    return runs.stream()
        .mapToLong(run -> Duration.between(run.start(), run.end()).toSeconds())
        .sum();
  }

  private RegularSessions getRegularSessions() {
    return new RegularSessions(device.description(), zone);
  }

  private int getMaxWatts() {
    return device.description().computeMaxWatts();
  }

  private LocalDate toDate(Instant time) {
    return LocalDate.ofInstant(time, zone);
  }
}
