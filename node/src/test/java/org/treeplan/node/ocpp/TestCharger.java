package org.treeplan.node.ocpp;

import eu.chargetime.ocpp.JSONServer;
import eu.chargetime.ocpp.feature.profile.ServerCoreProfile;
import eu.chargetime.ocpp.model.core.ChargePointErrorCode;
import eu.chargetime.ocpp.model.core.ChargePointStatus;
import eu.chargetime.ocpp.model.core.Reason;
import eu.chargetime.ocpp.model.core.StartTransactionRequest;
import eu.chargetime.ocpp.model.core.StatusNotificationRequest;
import eu.chargetime.ocpp.model.core.StopTransactionRequest;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.Objects;
import java.util.UUID;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.treeplan.node.config.AgentConfig;
import org.treeplan.node.config.OcppConfig;
import org.treeplan.node.hostapi.DeviceControl;

/** Passes a newly connected charger's requests to a new driver of "car", without a network. */
public final class TestCharger {
  private final UUID sessionId = new UUID(0, 1);
  private final Supplier<Instant> getNow;
  private final ChargerDriver driver;
  private final ChargerRequests requests;
  private @Nullable ChargerSession session;

  public TestCharger(
      AgentConfig agent, DeviceControl devices, Path pluggedFile, Supplier<Instant> getNow) {
    this.getNow = getNow;
    var charger = new OcppConfig.Charger("CP-1", "0".repeat(16), null, "car", 1, 3, 230, null);
    driver = new ChargerDriver(charger, agent, devices, pluggedFile);
    requests = new ChargerRequests(unused -> Objects.requireNonNull(session), getNow);
    session =
        new ChargerSession(
            new JSONServer(new ServerCoreProfile(requests)),
            sessionId,
            charger,
            driver,
            Runnable::run);
    driver.startSession(
        request -> {
          throw new IOException("the test's charger takes no requests");
        });
  }

  public void sendStatus(ChargePointStatus status) {
    requests.handleStatusNotificationRequest(
        sessionId, new StatusNotificationRequest(1, ChargePointErrorCode.NoError, status));
  }

  /** Returns the id of the transaction. */
  public int startTransaction(int connector) {
    return requests
        .handleStartTransactionRequest(
            sessionId,
            new StartTransactionRequest(connector, "tag", 0, getNow.get().atZone(ZoneOffset.UTC)))
        .getTransactionId();
  }

  public void stopTransaction(int transactionId, Instant time, Reason reason) {
    var request = new StopTransactionRequest(0, time.atZone(ZoneOffset.UTC), transactionId);
    request.setReason(reason);
    requests.handleStopTransactionRequest(sessionId, request);
  }

  public void pollDriver() {
    driver.synchronizeCharger(getNow.get());
  }
}
