package org.treeplan.node.ocpp;

import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.treeplan.node.config.AgentConfig;
import org.treeplan.node.devices.ChargerReport;
import org.treeplan.node.devices.Device;
import org.treeplan.node.devices.DeviceChange;
import org.treeplan.node.devices.DeviceDescription;
import org.treeplan.node.devices.DeviceEvent;
import org.treeplan.node.devices.DeviceLog;
import org.treeplan.node.devices.DeviceProgress;
import org.treeplan.node.devices.DeviceState.SessionState;
import org.treeplan.node.devices.Session;
import org.treeplan.node.devices.TimeRange;
import org.treeplan.node.hostapi.DeviceControl;
import org.treeplan.protocol.runtime.RefusedException;
import org.treeplan.protocol.runtime.RefusedException.Reason;

/**
 * Adds to a car's log what its {@link ChargerRecord} has and the log lacks: arrivals, departures
 * and undelivered ranges. A method that throws can be called again.
 */
final class CarReporter {
  private static final Logger LOG = LoggerFactory.getLogger(CarReporter.class);

  /** A shorter loss, such as the delay of a start, is not worth a revision of the counted plan. */
  private static final Duration MIN_LOSS = Duration.ofMinutes(1);

  /** Bounds the revisions while a loss continues. */
  private static final Duration ONGOING_LOSS_INTERVAL = Duration.ofMinutes(15);

  private interface Change {
    void storeChange() throws IOException;
  }

  private final AgentConfig agent;
  private final String name;
  private final DeviceControl devices;
  private final ChargerRecord state;
  private final DeliveryHistory history;

  /** Follows only the charger, so that it overrides no event of the member. Null while unknown. */
  private @Nullable Boolean isReportedPlugged;

  private boolean hasSeenCar;
  private Instant lossReportTime = Instant.EPOCH;

  CarReporter(AgentConfig agent, String name, DeviceControl devices, ChargerRecord state) {
    this.agent = agent;
    this.name = name;
    this.devices = devices;
    this.state = state;
    history = new DeliveryHistory(state);
  }

  /** Edits a car that was described before its charger was configured. */
  void fitDescription(DeviceDescription description) throws IOException {
    DeviceDescription fitted = devices.getChargers().fitDescription(agent, name, description);
    if (!fitted.equals(description) && devices.hasReadBackups()) {
      applyChange(() -> devices.putDevice(agent, name, fitted));
    }
  }

  void reportPresence(Instant now) throws IOException {
    Optional<Device> car = devices.findDevice(agent, name);
    if (car.isPresent() && !hasSeenCar) {
      isReportedPlugged =
          car.get().isPlugged() || (state.hasReportedArrival && !endsWithDeparture());
    }
    hasSeenCar = car.isPresent();
    Instant departureTime = state.departureTime;
    if (departureTime != null && !Boolean.FALSE.equals(isReportedPlugged)) {
      Instant awaySince = state.awaySince;
      boolean isMissed =
          state.hasLongAbsence
              || (awaySince != null
                  && !awaySince.plus(ConnectorTracker.MAX_REPLUG_DELAY).isAfter(now));
      Instant lastDeparture = awaySince == null ? departureTime : awaySince;
      state.replayRange =
          isMissed ? new TimeRange(lastDeparture, computeReplayEnd(car, lastDeparture, now)) : null;
      applyReport(isMissed ? ChargerReport.MISSED_DEPARTURE : ChargerReport.DEPARTURE);
      isReportedPlugged = false;
    } else if (state.hasLongAbsence && car.filter(each -> hasJustLeft(each, now)).isPresent()) {
      // The log counts the absence from the report of the departure, which may have been late.
      applyReport(ChargerReport.MISSED_DEPARTURE);
    }
    state.departureTime = null;
    state.hasLongAbsence = false;
    if (Boolean.TRUE.equals(state.isPlugged) && !Boolean.TRUE.equals(isReportedPlugged)) {
      applyReport(ChargerReport.ARRIVAL);
      isReportedPlugged = true;
      replayRequests(now);
    }
  }

  private static boolean hasJustLeft(Device car, Instant now) {
    Instant awaySince = car.progress().awaySince();
    return awaySince != null && awaySince.plus(ConnectorTracker.MAX_REPLUG_DELAY).isAfter(now);
  }

  /**
   * Events that have followed the last departure concern the next stay, until their session ends.
   * If its time is unknown, they do so only if the arrival may be from the same queue of messages.
   */
  private Instant computeReplayEnd(Optional<Device> car, Instant departureTime, Instant now) {
    Instant queueEnd = now.plus(ConnectorTracker.MAX_QUEUE_DELAY);
    return car.map(device -> device.progress().session())
        .filter(unused -> departureTime.equals(state.stampedDepartureTime))
        .map(session -> TimeRange.findLater(queueEnd, session.end()))
        .orElse(queueEnd);
  }

  /** The log has a missed departure after the member's events that concern the next stay. */
  private void replayRequests(Instant now) throws IOException {
    TimeRange range = state.replayRange;
    state.replayRange = null;
    if (range != null && range.end().isAfter(now)) {
      for (DeviceEvent event : listRequests(range.start())) {
        applyChange(() -> devices.applyEvent(agent, name, event));
      }
    }
  }

  /**
   * Has the energy planned again that {@code session} was told to get and the charger has not
   * allowed. An arrival makes its whole energy due anyway, so an absent car has none.
   *
   * @param session null if none is due by the end of tomorrow; an extra charge can still have a
   *     loss
   * @param isDelivering whether the charger would carry out a new plan
   */
  void reportUndelivered(Instant now, @Nullable SessionState session, boolean isDelivering)
      throws IOException {
    Device car = devices.findDevice(agent, name).filter(Device::isPlugged).orElse(null);
    boolean isUrgent =
        isDelivering || (session != null && now.plus(ONGOING_LOSS_INTERVAL).isAfter(session.end()));
    if (car == null
        || TimeRange.of(lossReportTime, isUrgent ? MIN_LOSS : ONGOING_LOSS_INTERVAL)
            .contains(now)) {
      return;
    }
    DeviceProgress progress = car.progress();
    Session touched = progress.session();
    DeviceProgress.ImmediateCharge immediate = progress.immediate();
    Instant countStart;
    if (session != null) {
      countStart =
          touched != null && touched.end().isAfter(now) ? touched.countedFrom() : session.start();
    } else if (immediate != null) {
      countStart = immediate.start();
    } else {
      return;
    }
    var range =
        new TimeRange(
            immediate == null ? countStart : TimeRange.findEarlier(countStart, immediate.start()),
            now.truncatedTo(ChronoUnit.SECONDS));
    if (range.countSeconds() == 0) {
      return;
    }
    // A loss restarts an immediate charge in the next minute, and no later report concerns the time
    // before that.
    var reported =
        immediate == null ? range : new TimeRange(range.start(), devices.getRevisionStart());
    List<TimeRange> losses =
        history.listUndelivered(
            devices.listDispatches(agent, car, reported),
            reported,
            immediate == null ? countStart : TimeRange.findLater(countStart, immediate.start()));
    if (losses.stream().map(range::intersect).mapToLong(TimeRange::countSeconds).sum()
        >= MIN_LOSS.toSeconds()) {
      lossReportTime = now;
      LOG.info("The charger of {} has not followed the plan in {}", name, losses);
      reportLosses(
          losses,
          immediate == null
              ? new TimeRange(now, now)
              : new TimeRange(immediate.start(), immediate.end()));
    }
  }

  /**
   * A loss in {@code immediateRange} restarts the immediate charge, which no earlier loss then
   * intersects. Its power is constant, so its losses become one range of their total duration.
   */
  private void reportLosses(List<TimeRange> losses, TimeRange immediateRange) throws IOException {
    for (TimeRange loss : losses) {
      for (TimeRange part : loss.subtract(TimeRange.mergeRanges(Stream.of(immediateRange)))) {
        applyChange(() -> devices.applyUndelivered(agent, name, part));
        history.recordReport(part);
      }
    }
    List<TimeRange> parts = TimeRange.mergeRanges(losses.stream().map(immediateRange::intersect));
    if (!parts.isEmpty()) {
      Instant end = parts.get(parts.size() - 1).end();
      long lostSeconds = parts.stream().mapToLong(TimeRange::countSeconds).sum();
      var combined = new TimeRange(end.minusSeconds(lostSeconds), end);
      applyChange(() -> devices.applyUndelivered(agent, name, combined));
      parts.forEach(history::recordReport);
    }
  }

  /** Returns the member's events after {@code time} that ask for energy, unless it cancelled it. */
  List<DeviceEvent> listRequests(Instant time) {
    var requests = new ArrayList<DeviceEvent>();
    for (DeviceLog.Entry entry : devices.listEntries(agent, name)) {
      if (entry.id() > time.toEpochMilli() && entry.change() instanceof DeviceChange.Event stated) {
        switch (stated.event().type()) {
          case PLUGGED_IN, CHARGE_NOW -> requests.add(stated.event());
          case UNPLUGGED, FINISHED, SKIP -> requests.clear();
        }
      }
    }
    return requests;
  }

  boolean isDeleted() {
    return devices.findDevice(agent, name).isEmpty()
        && devices.listEntries(agent, name).stream()
            .anyMatch(entry -> entry.change() instanceof DeviceChange.Deletion);
  }

  private void applyReport(ChargerReport report) throws IOException {
    applyChange(() -> devices.applyChargerReport(agent, name, report));
    state.hasReportedArrival = report == ChargerReport.ARRIVAL;
  }

  /**
   * Returns false only if the log's latest report is an arrival. An old record can lack a
   * departure.
   */
  private boolean endsWithDeparture() {
    return devices.listEntries(agent, name).stream()
        .map(DeviceLog.Entry::change)
        .filter(DeviceChange.Report.class::isInstance)
        .reduce((earlier, later) -> later)
        .filter(change -> change.equals(new DeviceChange.Report(ChargerReport.ARRIVAL)))
        .isEmpty();
  }

  private void applyChange(Change change) throws IOException {
    try {
      change.storeChange();
    } catch (RefusedException e) {
      if (!Reason.CONFLICT.isCauseOf(e) && !Reason.INVALID.isCauseOf(e)) {
        throw e;
      }
      LOG.info("A report of the charger of {} changes no plan: {}", name, e.getMessage());
    }
  }
}
