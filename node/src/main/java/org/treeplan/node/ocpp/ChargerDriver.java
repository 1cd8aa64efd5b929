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
import org.treeplan.node.devices.DeviceEvent;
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

  /** Sends a request to the charger, and waits for its response. */
  interface Connection {
    Confirmation sendRequest(Request request) throws IOException;
  }

  private final OcppConfig.Charger charger;
  private final AgentConfig agent;
  private final DeviceControl devices;

  /** Exists while a car is plugged in, so that a restart does not take it for a new arrival. */
  private final Path pluggedFile;

  private @Nullable Connection connection;
  private @Nullable ChargePointStatus status;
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
    isProfileKnown = false;
    needsStatus = true;
    retryAtNanos = System.nanoTime();
  }

  void endSession(Connection lost) {
    if (lost.equals(connection)) {
      connection = null;
    }
  }

  void receiveStatus(ChargePointStatus newStatus) {
    status = newStatus;
    needsStatus = false;
    needsStart = newStatus == ChargePointStatus.Preparing && charger.idTags() == null;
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

  /** Turns a change of the status into an event. One that is not stored is tried again. */
  private void applyStatus() {
    if (status == null) {
      return;
    }
    boolean wasPlugged = Files.exists(pluggedFile);
    boolean isPlugged =
        switch (status) {
          case Available -> false;
          case Preparing, Charging, SuspendedEV, SuspendedEVSE -> true;
          case Finishing, Reserved, Unavailable, Faulted -> wasPlugged;
        };
    try {
      if (isPlugged && !wasPlugged) {
        applyEvent(DeviceEvent.Type.PLUGGED_IN);
        DurableFiles.writeAtomically(pluggedFile, new byte[0]);
      } else if (!isPlugged && wasPlugged) {
        applyEvent(DeviceEvent.Type.UNPLUGGED);
        Files.delete(pluggedFile);
      }
      status = null;
    } catch (IOException e) {
      LOG.warn("Cannot store the status of charger {}: {}", charger.id(), e.toString());
      retryAtNanos = System.nanoTime() + RETRY_NANOS;
    }
  }

  private void applyEvent(DeviceEvent.Type type) throws IOException {
    try {
      devices.applyEvent(agent, charger.device(), DeviceEvent.of(type));
    } catch (RefusedException e) {
      LOG.info(
          "The event {} of charger {} changes no plan: {}", type, charger.id(), e.getMessage());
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
