package org.treeplan.node.devices;

import java.time.Duration;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.ZoneId;
import java.time.temporal.ChronoUnit;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.treeplan.node.devices.DeviceProgress.ImmediateCharge;
import org.treeplan.node.devices.DeviceProgress.ImmediateCharge.Scope;
import org.treeplan.protocol.runtime.RefusedException;
import org.treeplan.protocol.runtime.RefusedException.Reason;

/**
 * Applies one log entry to a device's progress. The state is that of the current session, and an
 * arrival makes its whole energy due from then on.
 *
 * <pre>
 * state        plugged_in   with a value     charge_now     unplugged     finished   skip
 * none         arrival      arrival          extra charge   -             409        skips the next
 * regular      arrival      arrival          plugged        interrupted   finished   skipped
 * plugged      -            takes the value  plugged        interrupted   finished   skipped
 * interrupted  resumes      resumes with it  resumes        -             finished   skipped
 * finished     arrival      arrival          extra charge   none          -          skipped
 * skipped      -            arrival          extra charge   -             -          -
 * </pre>
 *
 * <p>A car that its charger has seen stay does not arrive in a regular session, which keeps its
 * count. While an extra charge runs, {@code charge_now} and {@code finished} concern only that. An
 * edit keeps the state, and what the session has got. See journal/2260-device-log.md.
 */
final class EventRules {
  /** A car that is back sooner has only been moved, or has had its cable reseated. */
  private static final Duration MAX_REPLUG_DELAY = Duration.ofMinutes(30);

  private static final int MAX_SESSION_DAYS = 7;
  private static final Duration MAX_EXTRA_DELAY = Duration.ofDays(1);

  /** No regular session is longer. */
  private static final Duration RANGE_RETENTION = Duration.ofDays(2);

  private static final int MAX_RANGE_COUNT = 64;

  private final String name;
  private final Instant now;
  private RegularSessions regular;
  private Instant describedAt;
  private boolean isPlugged;
  private @Nullable Instant awaySince;
  private @Nullable Session session;
  private Instant regularFrom;
  private @Nullable ImmediateCharge immediate;
  private List<TimeRange> uncountedRanges;

  /** {@code now} is the whole minute from which the entry applies. */
  EventRules(Device device, Instant now, ZoneId zone) {
    this.now = now;
    name = device.name();
    regular = new RegularSessions(device.description(), zone);
    DeviceProgress progress = device.progress();
    describedAt = progress.describedAt();
    isPlugged = progress.isPlugged();
    awaySince = progress.awaySince();
    session = progress.session();
    regularFrom = progress.regularFrom();
    immediate = progress.immediate();
    uncountedRanges = progress.uncountedRanges();
  }

  DeviceProgress getProgress() {
    return new DeviceProgress(
        describedAt, isPlugged, awaySince, session, regularFrom, immediate, uncountedRanges);
  }

  /** Throws an {@link IllegalArgumentException} or a {@link RefusedException} to refuse it. */
  void applyEvent(DeviceChange.Event change) {
    DeviceEvent event = change.event();
    if (!(regular.description() instanceof Car)
        && !(isAppliance()
            && event.energyKwh() == null
            && event.type() != DeviceEvent.Type.PLUGGED_IN
            && event.type() != DeviceEvent.Type.UNPLUGGED)) {
      throw new IllegalArgumentException(
          "%s takes no such event; an ev takes all, and a shiftable device finished, skip and charge_now without energy_kwh"
              .formatted(name));
    }
    switch (event.type()) {
      case PLUGGED_IN -> plugIn(event, /* hasStayed= */ isPlugged && change.hasCharger());
      case CHARGE_NOW -> chargeNow(event.energyKwh(), change.lackingWattMinutes());
      case UNPLUGGED -> unplug();
      case FINISHED, SKIP -> cancelSession(event.type());
    }
  }

  /**
   * A charger cannot state the energy after a drive, so a long absence needs all of it again. Its
   * report never overrides what the member has stated for the same stay.
   */
  void applyReport(ChargerReport report) {
    if (!(regular.description() instanceof Car)) {
      return;
    }
    if (report == ChargerReport.ARRIVAL && isPlugged) {
      return;
    }
    if (report != ChargerReport.ARRIVAL) {
      unplug();
    }
    if (report == ChargerReport.MISSED_DEPARTURE || !hasJustLeft()) {
      immediate = findImmediate().filter(charge -> !charge.isPaused()).orElse(null);
      restartInterruptedSession(report == ChargerReport.ARRIVAL);
    }
    if (report == ChargerReport.ARRIVAL) {
      if (findRunningCharge().isEmpty()
          && findImmediate().filter(charge -> !charge.isPaused()).isPresent()) {
        // The charge has ended while the car was away.
        stopImmediate();
      }
      if (findEventSession().or(() -> regular.findSession(now, 1)).isPresent()) {
        plugIn(DeviceEvent.of(DeviceEvent.Type.PLUGGED_IN), /* hasStayed= */ false);
      } else {
        returnCar();
        isPlugged = true;
      }
    }
  }

  /**
   * After a drive, the larger of the stated and the described energy is due, from the earlier start
   * to the earlier end.
   */
  private void restartInterruptedSession(boolean hasReturned) {
    Session left = session;
    if (left == null || !hasState(left, DeviceEvent.Type.UNPLUGGED)) {
      return;
    }
    session = null;
    if (!left.end().isAfter(now) || (left.followsDescribedEnergy() && left.followsDescribedEnd())) {
      return;
    }
    Session restarted =
        regular
            .findSession(now, 1)
            .filter(window -> window.start().isBefore(left.end()))
            .orElse(left)
            .withEvent(DeviceEvent.Type.UNPLUGGED, now)
            .withRestartedCount(now);
    if (left.wattMinutes() > restarted.wattMinutes()) {
      restarted = restarted.withEnergy(now, left.wattMinutes(), false);
    }
    if (left.start().isBefore(restarted.start())) {
      restarted = restarted.withTimes(TimeRange.findLater(left.start(), now), restarted.end());
    }
    restarted =
        left.end().isBefore(restarted.end()) ? restarted.withDeparture(now, left.end()) : restarted;
    // While the car is away, a window that has yet to open stays planned.
    session = restarted;
    if (hasReturned) {
      setSession(restarted);
    }
  }

  /** Makes the energy of {@code range} due again. An immediate charge makes up its part at once. */
  void addUndelivered(TimeRange range) {
    TimeRange elapsed = range.intersect(new TimeRange(Instant.MIN, now));
    ImmediateCharge charge = immediate;
    long lostSeconds =
        charge == null || !mayRestart(charge)
            ? 0
            : elapsed
                .intersect(new TimeRange(charge.start(), charge.end()))
                .subtract(uncountedRanges)
                .stream()
                .mapToLong(TimeRange::countSeconds)
                .sum();
    addUncounted(elapsed);
    if (charge != null && lostSeconds > 0) {
      long remaining = charge.computeRemainingWattMinutes(now, getMaxWatts());
      startImmediate(
          Math.min(charge.wattMinutes(), remaining + getMaxWatts() * lostSeconds / 60),
          charge.scope());
    }
  }

  /**
   * A charge is made up within its session. An extra one is within a day, or an appliance's window.
   */
  private boolean mayRestart(ImmediateCharge charge) {
    if (charge.scope() != Scope.EXTRA) {
      return findEventSession().isPresent();
    }
    return charge.isRunning(now)
        || (charge.end().plus(MAX_EXTRA_DELAY).isAfter(now)
            && (!isAppliance()
                || regular
                    .findSession(now, 0)
                    .filter(window -> window.toRange().contains(now))
                    .isPresent()));
  }

  /** Moves the latest session that has begun, or that an event has touched, to its new window. */
  void applyEdit(DeviceDescription description) {
    listPendingSessions().stream()
        .filter(window -> !window.start().isAfter(now))
        .reduce((earlier, later) -> later)
        .ifPresent(this::setSession);
    RegularSessions earlier = regular;
    regular = new RegularSessions(description, earlier.zone());
    if (earlier.description() instanceof HeatPump pump
        && !pump.powerWatts().equals(((HeatPump) description).powerWatts())) {
      describedAt = now;
    }
    if (session != null && (session.followsDescribedEnergy() || session.followsDescribedEnd())) {
      moveSession(session, earlier);
    }
    earlier
        .findSession(now, 0)
        .filter(window -> !window.start().isAfter(now) && window.start().isBefore(regularFrom))
        .flatMap(window -> regular.findEditedWindow(earlier, window, true))
        .ifPresent(window -> replaceWindowsUntil(window.start().plusSeconds(1)));
    ImmediateCharge charge = immediate;
    if (charge != null && charge.isRunning(now)) {
      startImmediate(
          isAppliance()
              ? getMaxWatts() * Duration.between(now, charge.end()).toMinutes()
              : charge.computeRemainingWattMinutes(now, earlier.description().computeMaxWatts()),
          charge.scope());
    }
  }

  private void moveSession(Session moved, RegularSessions earlier) {
    // A car may have been driven since its window closed, but an appliance runs once a day.
    boolean mayMove = isAppliance() || moved.end().isAfter(now);
    Optional<Session> edited =
        earlier
            .findSession(moved.windowStart(), 1)
            .flatMap(window -> regular.findEditedWindow(earlier, window, mayMove));
    if (edited.isEmpty()) {
      Instant end = moved.event() == null ? TimeRange.findEarlier(moved.end(), now) : moved.end();
      session = moved.withTimes(moved.start(), end).withWindow(moved.windowStart(), false, false);
      return;
    }
    Session window = edited.get();
    Session changed =
        moved.withWindow(
            window.start(), moved.followsDescribedEnergy(), moved.followsDescribedEnd());
    if (moved.followsDescribedEnergy()) {
      changed = changed.withEnergy(moved.countedFrom(), window.wattMinutes(), true);
    }
    if (moved.followsDescribedEnd()) {
      Instant start =
          TimeRange.findLater(window.start(), TimeRange.findEarlier(moved.start(), now));
      changed = changed.withTimes(start, window.end());
      regularFrom = window.start().plusSeconds(1);
    }
    session = changed;
  }

  private void plugIn(DeviceEvent event, boolean hasStayed) {
    boolean isBare = event.energyKwh() == null && event.departure() == null;
    boolean isResumed =
        findEventSession().filter(each -> hasState(each, DeviceEvent.Type.UNPLUGGED)).isPresent();
    boolean isKnownPresent = isPlugged || isResumed;
    returnCar();
    isPlugged = true;
    Optional<Session> current = findEventSession();
    Optional<Session> open = current.filter(each -> hasState(each, DeviceEvent.Type.PLUGGED_IN));
    if (isBare && !isKnownPresent) {
      // The car has only arrived now, so it has got nothing of a charge that was requested.
      findRunningCharge().ifPresent(charge -> startImmediate(charge.wattMinutes(), charge.scope()));
    }
    if (isBare
        && (hasState(current.orElse(null), DeviceEvent.Type.SKIP)
            || (isKnownPresent && open.isPresent()))) {
      return;
    }
    Session plugged =
        open.map(each -> isKnownPresent ? each : each.withRestartedCount(now))
            .or(
                () ->
                    findNextSession()
                        .filter(each -> hasStayed && current.isEmpty() && isCurrent(each)))
            .orElseGet(() -> createArrival(event, current))
            .withEvent(DeviceEvent.Type.PLUGGED_IN, now);
    if (event.energyKwh() != null) {
      plugged = plugged.withEnergy(now, Session.toWattMinutes(event.energyKwh()), false);
    }
    if (event.departure() != null) {
      plugged = plugged.withDeparture(now, checkDeparture(event.departure()));
    }
    setSession(plugged);
    ImmediateCharge charge = immediate;
    if (!isBare && charge != null && charge.isRunning(now)) {
      startImmediate(
          Math.min(
              charge.computeRemainingWattMinutes(now, getMaxWatts()),
              getMaxWatts() * Duration.between(now, plugged.end()).toMinutes()),
          event.energyKwh() == null ? charge.scope() : Scope.REST);
    }
  }

  /** Omitted values come from the description, but a departure stays once it has been stated. */
  private Session createArrival(DeviceEvent event, Optional<Session> current) {
    Optional<Session> window = regular.findSession(now, 1);
    if (window.isEmpty()
        && current.isEmpty()
        && (event.departure() == null || event.energyKwh() == null)) {
      throw new IllegalArgumentException(
          "%s is missing, and %s has no session by the end of tomorrow to take it from"
              .formatted(event.departure() == null ? "departure" : "energy_kwh", name));
    }
    Session arrival =
        window.or(() -> current).orElse(Session.ofWindow(now, now, 0)).withRestartedCount(now);
    return current
        .filter(each -> !each.followsDescribedEnd())
        .map(stated -> arrival.withDeparture(now, stated.end()))
        .orElse(arrival);
  }

  private Instant checkDeparture(OffsetDateTime departure) {
    Instant end = departure.toInstant().truncatedTo(ChronoUnit.MINUTES);
    if (!end.isAfter(now) || end.isAfter(now.plus(Duration.ofDays(MAX_SESSION_DAYS)))) {
      throw new IllegalArgumentException(
          "departure is %s, expected a time within %s days after %s"
              .formatted(
                  departure, MAX_SESSION_DAYS, now.atZone(regular.zone()).toOffsetDateTime()));
    }
    return end;
  }

  /**
   * A session that has yet to start takes the charge only if the car is plugged in for it, or if an
   * appliance starts early on its day. So a car that is driven in between is still charged.
   */
  private void chargeNow(@Nullable Double energyKwh, long lackingWattMinutes) {
    if (energyKwh != null) {
      Session.requireCapacity(
          energyKwh, getMaxWatts(), Duration.ofDays(MAX_SESSION_DAYS).toMinutes());
    }
    boolean wasAway = awaySince != null;
    returnCar();
    Optional<Session> target =
        findNextSession()
            .filter(each -> each.expectsEnergy() && !isExtraRunning())
            .filter(
                each ->
                    isCurrent(each)
                        || (isAppliance()
                            && regular.toDate(each.start()).equals(regular.toDate(now))));
    target.ifPresent(
        each -> {
          // A car that was reported as away has taken nothing of a later window.
          Session counted = wasAway && each.event() == null ? each.withRestartedCount(now) : each;
          setSession(
              isAppliance()
                  ? counted.withTimes(now, each.end()).withEvent(DeviceEvent.Type.CHARGE_NOW, now)
                  : counted.withEvent(DeviceEvent.Type.PLUGGED_IN, now));
        });
    long running =
        findRunningCharge()
            .filter(charge -> charge.scope() != Scope.REST || target.isEmpty())
            .map(charge -> charge.computeRemainingWattMinutes(now, getMaxWatts()))
            .orElse(0L);
    long lacking = target.isPresent() ? lackingWattMinutes : 0;
    if (energyKwh != null) {
      // What an earlier charge has asked for beyond the session stays due.
      startImmediate(
          Math.max(Session.toWattMinutes(energyKwh), running > lacking ? running : 0),
          target.isPresent() ? Scope.PART : Scope.EXTRA);
    } else if (lacking > running) {
      startImmediate(lacking, Scope.REST);
    } else if (running == 0) {
      startImmediate(findUsualWattMinutes(), Scope.EXTRA);
    }
  }

  private long findUsualWattMinutes() {
    return regular
        .findSession(now, MAX_SESSION_DAYS)
        .or(() -> Optional.ofNullable(session))
        .map(Session::wattMinutes)
        .filter(wattMinutes -> wattMinutes > 0)
        .orElseThrow(
            () ->
                new IllegalArgumentException(
                    "energy_kwh is missing, and %s has no session to take it from"
                        .formatted(name)));
  }

  /** The windows that have yet to open apply again, except for one that is skipped. */
  private void unplug() {
    Optional<Session> current = findNextSession().filter(this::isCurrent);
    if (awaySince != null && current.filter(each -> each.event() == null).isEmpty()) {
      return;
    }
    ImmediateCharge charge = findRunningCharge().orElse(null);
    stopImmediate();
    if (charge != null) {
      long remaining = charge.computeRemainingWattMinutes(now, getMaxWatts());
      immediate = new ImmediateCharge(now, now, remaining, charge.scope());
    }
    Instant keptUntil = now;
    if (current.isPresent()) {
      Session left = current.get();
      boolean isForLaterWindow =
          left.followsDescribedEnergy()
              && left.followsDescribedEnd()
              && left.windowStart().isAfter(now);
      if (hasState(left, DeviceEvent.Type.SKIP)) {
        Session window =
            left.followsDescribedEnd() ? left : regular.findSession(left.start(), 1).orElse(left);
        session = left.withTimes(left.start(), TimeRange.findEarlier(left.end(), window.end()));
        keptUntil = TimeRange.findLater(now, window.windowStart());
      } else if (hasState(left, DeviceEvent.Type.FINISHED) || isForLaterWindow) {
        session = null;
      } else {
        Session counted = awaySince == null ? left : left.withRestartedCount(now);
        setSession(counted.withEvent(DeviceEvent.Type.UNPLUGGED, now));
      }
    }
    regularFrom = TimeRange.findEarlier(regularFrom, keptUntil.plusSeconds(1));
    isPlugged = false;
    awaySince = now;
  }

  /** Resumes the interrupted session, and the immediate charge of a car that has just left. */
  private void returnCar() {
    Optional<Session> interrupted =
        findEventSession().filter(each -> hasState(each, DeviceEvent.Type.UNPLUGGED));
    if (awaySince != null && interrupted.isPresent()) {
      addUncounted(new TimeRange(awaySince, now));
      setSession(interrupted.get().withEvent(DeviceEvent.Type.PLUGGED_IN, now));
    }
    ImmediateCharge charge = immediate;
    if (charge != null && charge.isPaused()) {
      immediate = null;
      if (hasJustLeft() && (interrupted.isPresent() || charge.scope() == Scope.EXTRA)) {
        startImmediate(charge.wattMinutes(), charge.scope());
      }
    }
    awaySince = null;
  }

  /** A late report cannot be told from an early one, so only {@code skip} cancels the next run. */
  private void cancelSession(DeviceEvent.Type type) {
    // The windows that apply again since the car left are not part of the session that it ends.
    if (findEventSession().filter(this::yieldsToWindow).isPresent()) {
      session = null;
      if (type == DeviceEvent.Type.FINISHED) {
        stopImmediate();
        return;
      }
    }
    Optional<Session> target =
        findNextSession()
            .filter(
                each ->
                    isExtraRunning()
                        ? type == DeviceEvent.Type.SKIP && isCurrent(each)
                        : type == DeviceEvent.Type.SKIP || isCurrent(each));
    Reason.CONFLICT.require(
        target.isPresent() || isExtraRunning(),
        type == DeviceEvent.Type.SKIP
            ? "%s has no session by the end of tomorrow"
            : "%s has no current session; send the event skip to cancel the next one",
        name);
    stopImmediate();
    target
        .filter(each -> !hasState(each, DeviceEvent.Type.SKIP))
        .ifPresent(each -> setSession(each.withTimes(now, each.end()).withEvent(type, now)));
  }

  /** A stated departure replaces all windows that open before it. */
  private void setSession(Session other) {
    session = other;
    regularFrom = other.followsDescribedEnd() ? other.windowStart().plusSeconds(1) : other.end();
  }

  private void replaceWindowsUntil(Instant time) {
    regularFrom = TimeRange.findLater(regularFrom, time);
  }

  private void startImmediate(long wattMinutes, Scope scope) {
    stopImmediate();
    ImmediateCharge charge = ImmediateCharge.create(now, wattMinutes, getMaxWatts(), scope);
    immediate = charge;
    // A car keeps its departure, by which the shortfall is measured.
    if (session != null && scope != Scope.EXTRA && isAppliance()) {
      session = session.withEarliestEnd(charge.end());
    }
  }

  private void stopImmediate() {
    if (immediate != null && immediate.scope() == Scope.EXTRA) {
      addUncounted(new TimeRange(immediate.start(), TimeRange.findEarlier(immediate.end(), now)));
    }
    immediate = null;
  }

  private void addUncounted(TimeRange range) {
    Instant cutoff =
        TimeRange.findEarlier(
            now.minus(RANGE_RETENTION), findEventSession().map(Session::countedFrom).orElse(now));
    List<TimeRange> ranges =
        TimeRange.mergeRanges(
            Stream.concat(uncountedRanges.stream(), Stream.of(range))
                .filter(each -> each.end().isAfter(cutoff)));
    uncountedRanges = ranges.size() > MAX_RANGE_COUNT ? closeShortestGap(ranges) : ranges;
  }

  /** The gap's energy is planned twice, whereas that of a dropped range would be lost. */
  private static List<TimeRange> closeShortestGap(List<TimeRange> ranges) {
    TimeRange gap =
        IntStream.range(1, ranges.size())
            .mapToObj(
                index ->
                    new TimeRange(
                        /* start= */ ranges.get(index - 1).end(),
                        /* end= */ ranges.get(index).start()))
            .min(Comparator.comparingLong(TimeRange::countSeconds))
            .orElseThrow();
    return TimeRange.mergeRanges(Stream.concat(ranges.stream(), Stream.of(gap)));
  }

  /**
   * Empty once it has ended. If windows apply again that an interrupted session had replaced, only
   * a car that has just left can resume it.
   */
  private Optional<Session> findEventSession() {
    return Optional.ofNullable(session)
        .filter(each -> each.end().isAfter(now))
        .filter(each -> hasJustLeft() || !yieldsToWindow(each));
  }

  private boolean yieldsToWindow(Session other) {
    return hasState(other, DeviceEvent.Type.UNPLUGGED)
        && getProgress().listPendingSessions(regular, now, MAX_SESSION_DAYS).stream()
            .anyMatch(window -> window.start().isBefore(other.end()));
  }

  /** Returns the current session, or else the next by the end of tomorrow. */
  private Optional<Session> findNextSession() {
    return findEventSession()
        .or(
            () ->
                listPendingSessions().stream()
                    .filter(window -> window.end().isAfter(now))
                    .findFirst());
  }

  private List<Session> listPendingSessions() {
    return getProgress().listPendingSessions(regular, now, 1);
  }

  private boolean isCurrent(Session other) {
    return other.equals(session) || other.toRange().contains(now);
  }

  private boolean hasJustLeft() {
    return awaySince != null && awaySince.plus(MAX_REPLUG_DELAY).isAfter(now);
  }

  private Optional<ImmediateCharge> findImmediate() {
    return Optional.ofNullable(immediate);
  }

  private Optional<ImmediateCharge> findRunningCharge() {
    return findImmediate().filter(charge -> charge.isRunning(now));
  }

  /** A charge that has outlasted its session is like an extra one. */
  private boolean isExtraRunning() {
    return findRunningCharge()
        .filter(charge -> charge.scope() == Scope.EXTRA || findEventSession().isEmpty())
        .isPresent();
  }

  private boolean isAppliance() {
    return regular.description() instanceof Appliance;
  }

  private int getMaxWatts() {
    return regular.description().computeMaxWatts();
  }

  private static boolean hasState(@Nullable Session session, DeviceEvent.Type state) {
    return session != null && session.event() == state;
  }
}
