package org.treeplan.node.ocpp;

import eu.chargetime.ocpp.model.Confirmation;
import eu.chargetime.ocpp.model.Request;
import eu.chargetime.ocpp.model.core.ChargePointStatus;
import eu.chargetime.ocpp.model.core.RemoteStartTransactionRequest;
import eu.chargetime.ocpp.model.remotetrigger.TriggerMessageRequest;
import eu.chargetime.ocpp.model.remotetrigger.TriggerMessageRequestType;
import eu.chargetime.ocpp.model.smartcharging.ChargingProfileStatus;
import eu.chargetime.ocpp.model.smartcharging.ClearChargingProfileRequest;
import eu.chargetime.ocpp.model.smartcharging.SetChargingProfileConfirmation;
import eu.chargetime.ocpp.model.smartcharging.SetChargingProfileRequest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.treeplan.node.config.AgentConfig;
import org.treeplan.node.config.OcppConfig;
import org.treeplan.node.devices.Car;
import org.treeplan.node.devices.ChargerReport;
import org.treeplan.node.devices.Device;
import org.treeplan.node.devices.DeviceState;
import org.treeplan.node.devices.Dispatch;
import org.treeplan.node.hostapi.DeviceControl;
import org.treeplan.node.storage.DurableFiles;
import org.treeplan.protocol.runtime.RefusedException;

/**
 * Keeps one charger and its described car in step: the connector's status becomes events, and the
 * car's dispatches become a charging profile. Confined to one thread.
 */
final class ChargerDriver {
  static final String ID_TAG = "treeplan";

  private static final Logger LOG = LoggerFactory.getLogger(ChargerDriver.class);
  private static final long RETRY_NANOS = TimeUnit.SECONDS.toNanos(30);

  /** A host that stays offline must still charge a car that arrives. */
  private static final long BACKUP_TIMEOUT_NANOS = TimeUnit.MINUTES.toNanos(2);

  /** Sends a request to the charger, and waits for its response. */
  interface Connection {
    Confirmation sendRequest(Request request) throws IOException;
  }

  private interface DeviceChange {
    void storeChange() throws IOException;
  }

  private final OcppConfig.Charger charger;
  private final AgentConfig agent;
  private final DeviceControl devices;
  private final long startNanos = System.nanoTime();

  /** Exists while a car is plugged in, so that a restart does not take it for a new arrival. */
  private final Path pluggedFile;

  private @Nullable Connection connection;

  /** The connector's state by the latest status of this connection that tells it. */
  private @Nullable Boolean isPlugged;

  /** Whether the car has left at an unknown time, and that event is not yet stored. */
  private boolean hasMissedDeparture;

  private boolean hasLostPower;
  private boolean hasSeenCar;
  private @Nullable ChargePlan storedPlan;
  private boolean isProfileKnown;
  private boolean needsStatus;
  private boolean needsStart;
  private long retryAtNanos = System.nanoTime();

  ChargerDriver(
      OcppConfig.Charger charger, AgentConfig agent, DeviceControl devices, Path pluggedFile) {
    this.charger = charger;
    this.agent = agent;
    this.devices = devices;
    this.pluggedFile = pluggedFile;
  }

  /** The charger has connected or booted, so it may have lost its profile. */
  void startSession(Connection newConnection) {
    connection = newConnection;
    isPlugged = null;
    isProfileKnown = false;
    needsStatus = true;
    retryAtNanos = System.nanoTime();
  }

  void endSession(Connection lost) {
    if (lost.equals(connection)) {
      connection = null;
    }
  }

  /** {@code isDelayed} says that the charger has queued the status while it had no connection. */
  void receiveStatus(ChargePointStatus status, boolean isDelayed) {
    hasMissedDeparture |= status == ChargePointStatus.Available && (isDelayed || isPlugged == null);
    isPlugged =
        switch (status) {
          case Available -> Boolean.FALSE;
          case Preparing, Charging, SuspendedEV, SuspendedEVSE -> Boolean.TRUE;
          case Finishing, Reserved, Unavailable, Faulted -> isPlugged;
        };
    needsStatus = false;
    needsStart = status == ChargePointStatus.Preparing && charger.idTags() == null;
    applyStatus();
  }

  /** A car whose transaction has ended without a connection may have left and returned. */
  void receiveDelayedStop() {
    hasMissedDeparture = true;
    applyStatus();
  }

  /** A transaction has ended by a power cut, in which the charger followed no profile. */
  void receivePowerLoss() {
    hasLostPower = true;
    applyStatus();
  }

  /** Sends what the charger lacks. After a failure it does nothing for half a minute. */
  void synchronizeCharger(Instant now) {
    if (connection == null || System.nanoTime() - retryAtNanos < 0) {
      return;
    }
    try {
      if (needsStatus) {
        needsStatus = false;
        requestStatus(connection);
      }
      applyStatus();
      synchronizeProfile(connection, now);
    } catch (IOException | RefusedException e) {
      LOG.warn("Charger {} does not follow its plan: {}", charger.id(), e.getMessage());
      retryAtNanos = System.nanoTime() + RETRY_NANOS;
    }
    // Also without a profile: the car must have its energy by its departure.
    if (needsStart) {
      needsStart = false;
      var start = new RemoteStartTransactionRequest(ID_TAG);
      start.setConnectorId(charger.connector());
      sendOptionalRequest(connection, start);
    }
  }

  private void requestStatus(Connection target) {
    var trigger = new TriggerMessageRequest(TriggerMessageRequestType.StatusNotification);
    trigger.setConnectorId(charger.connector());
    sendOptionalRequest(target, trigger);
  }

  private void sendOptionalRequest(Connection target, Request request) {
    try {
      target.sendRequest(request);
    } catch (IOException e) {
      LOG.info("Charger {} has not taken an optional request: {}", charger.id(), e.getMessage());
    }
  }

  /** Turns a change of the status into events. One that is not stored is tried again. */
  private void applyStatus() {
    // A new or old disk learns the car from its backup, and whether it was plugged in.
    if (!devices.hasReadBackups() && System.nanoTime() - startNanos < BACKUP_TIMEOUT_NANOS) {
      return;
    }
    Optional<Device> car = devices.findDevice(agent, charger.device());
    try {
      if (!hasSeenCar && car.filter(Device::isPlugged).isPresent()) {
        DurableFiles.writeAtomically(pluggedFile, new byte[0]);
      } else if (!hasSeenCar && car.isPresent()) {
        Files.deleteIfExists(pluggedFile);
      }
      hasSeenCar |= car.isPresent();
      if ((hasMissedDeparture || Boolean.FALSE.equals(isPlugged)) && Files.exists(pluggedFile)) {
        applyReport(hasMissedDeparture ? ChargerReport.MISSED_DEPARTURE : ChargerReport.DEPARTURE);
        Files.delete(pluggedFile);
      }
      hasMissedDeparture = false;
      if (Boolean.TRUE.equals(isPlugged) && !Files.exists(pluggedFile)) {
        applyReport(ChargerReport.ARRIVAL);
        DurableFiles.writeAtomically(pluggedFile, new byte[0]);
      }
      if (hasLostPower && Boolean.TRUE.equals(isPlugged)) {
        applyChange(
            "power loss",
            () -> devices.applyUndelivered(agent, charger.device(), devices.getDowntime()));
      }
      hasLostPower &= isPlugged == null;
    } catch (IOException e) {
      LOG.warn("Cannot store the status of charger {}: {}", charger.id(), e.toString());
      retryAtNanos = System.nanoTime() + RETRY_NANOS;
    }
  }

  private void applyReport(ChargerReport report) throws IOException {
    applyChange(
        "report " + report, () -> devices.applyChargerReport(agent, charger.device(), report));
  }

  private void applyChange(String name, DeviceChange change) throws IOException {
    try {
      change.storeChange();
    } catch (RefusedException e) {
      LOG.info("The {} at charger {} changes no plan: {}", name, charger.id(), e.getMessage());
    }
  }

  /** A car without a description or without plans charges as if there were no host. */
  private void synchronizeProfile(Connection target, Instant now) throws IOException {
    Optional<List<Dispatch>> dispatches =
        devices.listDevices(agent).stream()
            .filter(state -> state.name().equals(charger.device()))
            .filter(state -> state.description() instanceof Car && state.powerWatts() != null)
            .findFirst()
            .map(DeviceState::plannedDispatches);
    boolean isCurrent =
        storedPlan == null
            ? dispatches.isEmpty()
            : dispatches.isPresent() && storedPlan.isCurrent(now, dispatches.get());
    if (isProfileKnown && isCurrent) {
      return;
    }
    isProfileKnown = false;
    storedPlan = dispatches.map(planned -> ChargePlan.create(now, planned)).orElse(null);
    if (storedPlan == null) {
      clearProfile(target);
    } else {
      var response =
          (SetChargingProfileConfirmation)
              target.sendRequest(
                  new SetChargingProfileRequest(
                      charger.connector(), storedPlan.toProfile(charger)));
      if (response.getStatus() != ChargingProfileStatus.Accepted) {
        // An outdated profile could keep the car from charging.
        clearProfile(target);
        throw new IOException(
            "SetChargingProfile is %s; check phases in %s, which selects amperes or watts"
                .formatted(response.getStatus(), OcppConfig.FILE_NAME));
      }
    }
    isProfileKnown = true;
  }

  private static void clearProfile(Connection target) throws IOException {
    var request = new ClearChargingProfileRequest();
    request.setId(ChargePlan.PROFILE_ID);
    target.sendRequest(request);
  }
}
