package org.treeplan.node.ocpp;

import eu.chargetime.ocpp.model.Confirmation;
import eu.chargetime.ocpp.model.Request;
import eu.chargetime.ocpp.model.core.ChargePointStatus;
import eu.chargetime.ocpp.model.core.RemoteStartTransactionRequest;
import eu.chargetime.ocpp.model.remotetrigger.TriggerMessageRequest;
import eu.chargetime.ocpp.model.remotetrigger.TriggerMessageRequestType;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.treeplan.node.config.AgentConfig;
import org.treeplan.node.config.OcppConfig;
import org.treeplan.node.devices.Car;
import org.treeplan.node.devices.DeviceState;
import org.treeplan.node.devices.Dispatch;
import org.treeplan.node.hostapi.ChangeStamp;
import org.treeplan.node.hostapi.DeviceControl;
import org.treeplan.protocol.runtime.RefusedException;

/**
 * Keeps one charger and its described car in step. Messages only update the {@link ChargerRecord}
 * of what the charger has confirmed. Each poll compares that with the car's log, its plan and its
 * need for a transaction, and repeats what differs. What keeps differing becomes a warning.
 * Confined to one thread. See journal/2380-charger-reconciliation.md.
 */
final class ChargerDriver {
  static final String ID_TAG = "treeplan";

  private static final Logger LOG = LoggerFactory.getLogger(ChargerDriver.class);

  /** A reboot or a repeated start takes less time. */
  private static final Duration WARNING_DELAY = Duration.ofMinutes(5);

  /** Sends a request to the charger, and waits for its response. */
  interface Connection {
    Confirmation sendRequest(Request request) throws IOException;
  }

  private final OcppConfig.Charger charger;
  private final AgentConfig agent;
  private final DeviceControl devices;
  private final ChargerFile file;
  private final ChargerRecord state;
  private final DeliveryHistory history;
  private final ConnectorTracker tracker;
  private final ProfileSynchronizer profile;
  private final CarReporter reporter;
  private final Backoff reportBackoff = new Backoff();
  private final Backoff startBackoff = new Backoff();
  private @Nullable Connection connection;
  private @Nullable ChangeStamp carStamp;
  private Optional<DeviceState> cachedCar = Optional.empty();
  private boolean needsStatus;
  private volatile boolean isRefused;
  private @Nullable String reportFailure;
  private @Nullable String fileFailure;
  private @Nullable Instant blockedSince;
  private List<String> warnings = List.of();

  ChargerDriver(OcppConfig.Charger charger, AgentConfig agent, DeviceControl devices, Path path) {
    this.charger = charger;
    this.agent = agent;
    this.devices = devices;
    file = new ChargerFile(path);
    state = file.readRecord(devices.getDowntime().start());
    history = new DeliveryHistory(state);
    tracker = new ConnectorTracker(state);
    profile = new ProfileSynchronizer(charger, history, this::storeRecord);
    reporter = new CarReporter(agent, charger.device(), devices, state);
    publishWarnings(List.of());
  }

  void startSession(Connection newConnection, Instant now, boolean isBoot) {
    connection = newConnection;
    tracker.recordClock(now, devices.hasLedgerTime());
    tracker.recordConnection(now, isBoot);
    profile.recordConnection();
    startBackoff.resetDelay();
    needsStatus = true;
    isRefused = false;
  }

  void endSession(Connection lost) {
    if (lost.equals(connection)) {
      connection = null;
      tracker.recordDisconnection();
    }
  }

  void receiveMessage(Consumer<ConnectorTracker> message) {
    message.accept(tracker);
    storeRecord();
  }

  /** A handshake with this charger's id has failed. Thread-safe. */
  void recordRefusal() {
    isRefused = true;
  }

  void synchronizeCharger(Instant now) {
    tracker.recordClock(now, devices.hasLedgerTime());
    Connection target = connection;
    if (target != null && needsStatus) {
      needsStatus = false;
      var trigger = new TriggerMessageRequest(TriggerMessageRequestType.StatusNotification);
      trigger.setConnectorId(charger.connector());
      sendOptionalRequest(target, trigger);
    }
    boolean isSettled = tracker.settleMessages(now);
    // A new or old disk learns the car from its backup, and whether it was plugged in.
    if (isSettled && !devices.awaitsBackups() && reportBackoff.isDue(now)) {
      reportCar(now);
    }
    var problems = new ArrayList<String>();
    try {
      Optional<DeviceState> car = findCar();
      if (target != null) {
        profile.synchronizeProfile(target, now, findDispatches(car));
      }
      problems.addAll(listProblems(now, car));
    } catch (RefusedException e) {
      problems.add("does not get its plan: " + e.getMessage());
    }
    // Also without a profile: the car must have its energy by its departure.
    if (target != null && isSettled && mayStart(now) && startBackoff.isDue(now)) {
      startBackoff.recordAttempt(now);
      var start = new RemoteStartTransactionRequest(ID_TAG);
      start.setConnectorId(charger.connector());
      sendOptionalRequest(target, start);
    }
    storeRecord();
    publishWarnings(problems);
  }

  private void reportCar(Instant now) {
    try {
      if (tracker.isPresenceKnown()) {
        reporter.reportPresence(now);
      }
      DeviceState car = findCar().orElse(null);
      if (car != null) {
        boolean isDelivering =
            connection != null
                && profile.isConfirmed()
                && history.findTransactionState().orElse(true);
        reporter.reportUndelivered(now, car.session(), isDelivering);
        reporter.fitDescription(car.description());
      }
      reportFailure = null;
    } catch (IOException | RefusedException e) {
      reportFailure = "has reported a change that is not in the plans: " + e.getMessage();
      reportBackoff.recordAttempt(now);
    }
  }

  /** Derives the car's state only after a change, and once a minute. */
  private Optional<DeviceState> findCar() {
    ChangeStamp stamp = devices.createChangeStamp(agent);
    if (!stamp.equals(carStamp)) {
      cachedCar =
          devices.listDevices(agent).stream()
              .filter(each -> each.name().equals(charger.device()))
              .filter(each -> each.description() instanceof Car)
              .findFirst();
      carStamp = stamp;
    }
    return cachedCar;
  }

  /** Empty for a car that has never been described or has no plans: it charges without a limit. */
  private Optional<List<Dispatch>> findDispatches(Optional<DeviceState> car) {
    return reporter.isDeleted()
        ? Optional.of(List.of())
        : car.filter(each -> each.powerWatts() != null).map(DeviceState::plannedDispatches);
  }

  /** With {@code id_tags} only a card starts a transaction, and a user's stop holds. */
  private boolean mayStart(Instant now) {
    return charger.idTags() == null
        && tracker.needsTransaction(now)
        && !isStoppedLocally()
        && !reporter.isDeleted();
  }

  private boolean isStoppedLocally() {
    Instant stopTime = state.localStopTime;
    return stopTime != null && reporter.listRequests(stopTime).isEmpty();
  }

  private void sendOptionalRequest(Connection target, Request request) {
    try {
      target.sendRequest(request);
    } catch (IOException e) {
      LOG.info("Charger {} has not taken a request: {}", charger.id(), e.getMessage());
    }
  }

  private List<String> listProblems(Instant now, Optional<DeviceState> car) {
    var problems = new ArrayList<String>();
    Optional<String> blockage = findBlockage(car);
    Instant since = blockedSince == null ? now : blockedSince;
    blockedSince = blockage.isPresent() ? since : null;
    if (connection == null && isRefused) {
      problems.add("was refused: its user name or password differs from " + OcppConfig.FILE_NAME);
    } else if (!since.plus(WARNING_DELAY).isAfter(now)) {
      blockage.ifPresent(problems::add);
    }
    profile.findFailure().ifPresent(problems::add);
    Optional.ofNullable(reportFailure).ifPresent(problems::add);
    Optional.ofNullable(fileFailure).ifPresent(problems::add);
    if (reporter.isDeleted()) {
      problems.add(
          "is switched off, because the device %s is deleted; describe it, or edit %s"
              .formatted(charger.device(), OcppConfig.FILE_NAME));
    }
    int minWatts = ChargePlan.computeMinWatts(charger);
    if (car.filter(each -> each.description().computeMaxWatts() < minWatts).isPresent()) {
      problems.add(
          "allows at least %s W, which exceeds the car's max_power_watts; check phases in %s"
              .formatted(minWatts, OcppConfig.FILE_NAME));
    }
    return problems;
  }

  /** Returns why the car may not get what it is to draw. */
  private Optional<String> findBlockage(Optional<DeviceState> car) {
    ChargePointStatus status = state.status;
    boolean isDue = car.map(DeviceState::powerWatts).orElse(0) > 0;
    if (connection == null) {
      return Optional.of("is not connected, so it gets no new plan");
    } else if (ConnectorTracker.isFault(status)) {
      return Optional.of("has the status " + status);
    } else if (!isDue || !Boolean.TRUE.equals(state.isPlugged)) {
      return Optional.empty();
    } else if (status == ChargePointStatus.SuspendedEVSE) {
      return Optional.of("suspends a planned charge; check the limits in its own settings");
    } else if (history.findTransactionState().orElse(true)) {
      return Optional.empty();
    } else if (charger.idTags() != null) {
      return Optional.of("needs a card for the planned charge");
    }
    return Optional.of(
        isStoppedLocally()
            ? "was stopped by its user; plug in again or send charge_now"
            : "does not start the planned charge");
  }

  private void storeRecord() {
    try {
      file.storeRecord(state);
      fileFailure = null;
    } catch (IOException e) {
      fileFailure = "has a state that could not be synced to disk";
    }
  }

  private void publishWarnings(List<String> problems) {
    List<String> current =
        problems.stream().map(problem -> "the charger " + charger.id() + " " + problem).toList();
    current.stream()
        .filter(warning -> !warnings.contains(warning))
        .forEach(warning -> LOG.warn("Agent {}: {}", agent.id(), warning));
    warnings = current;
    devices
        .getChargers()
        .putCharger(
            agent,
            charger.device(),
            ChargePlan.computeMinWatts(charger),
            state.localStopTime != null,
            connection != null && tracker.isPresenceKnown() && Boolean.TRUE.equals(state.isPlugged),
            current);
  }
}
