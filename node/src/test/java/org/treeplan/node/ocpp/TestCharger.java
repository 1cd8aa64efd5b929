package org.treeplan.node.ocpp;

import eu.chargetime.ocpp.model.Confirmation;
import eu.chargetime.ocpp.model.Request;
import eu.chargetime.ocpp.model.core.BootNotificationRequest;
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
import java.util.List;
import java.util.UUID;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.treeplan.node.config.AgentConfig;
import org.treeplan.node.config.OcppConfig;
import org.treeplan.node.hostapi.DeviceControl;

/** Connects a three-phase charger to a new driver of "car", without a network or threads. */
public final class TestCharger {
  private static final UUID SESSION_ID = new UUID(0, 1);

  /** Answers the central system's requests. */
  public interface Responder {
    Confirmation answerRequest(Request request) throws IOException;
  }

  private final Supplier<Instant> getNow;
  private final ChargerDriver driver;
  private final ChargerSession session;
  private final ChargerRequests requests;

  public TestCharger(
      AgentConfig agent,
      DeviceControl devices,
      Path file,
      @Nullable List<String> idTags,
      Supplier<Instant> getNow,
      Responder responder) {
    this.getNow = getNow;
    var charger = new OcppConfig.Charger("CP-1", "0".repeat(16), null, "car", 1, 3, 230, idTags);
    driver = new ChargerDriver(charger, agent, devices, file);
    session = new ChargerSession(responder::answerRequest, charger, driver, Runnable::run);
    requests = new ChargerRequests(unused -> session, getNow);
  }

  public void openConnection() {
    session.startSession(getNow.get(), /* isBoot= */ false);
  }

  public void closeConnection() {
    session.endSession();
  }

  public void sendBoot() {
    requests.handleBootNotificationRequest(SESSION_ID, new BootNotificationRequest("a", "b"));
  }

  public void sendStatus(ChargePointStatus status) {
    sendStatus(1, status, null);
  }

  public void sendStatus(int connector, ChargePointStatus status, @Nullable Instant time) {
    var request = new StatusNotificationRequest(connector, ChargePointErrorCode.NoError, status);
    if (time != null) {
      request.setTimestamp(time.atZone(ZoneOffset.UTC));
    }
    requests.handleStatusNotificationRequest(SESSION_ID, request);
  }

  /** Returns the id of the transaction. */
  public int startTransaction(int connector, Instant time) {
    return startTransaction(connector, time, 0);
  }

  public int startTransaction(int connector, Instant time, int meterWattHours) {
    return requests
        .handleStartTransactionRequest(
            SESSION_ID,
            new StartTransactionRequest(
                connector, "tag", meterWattHours, time.atZone(ZoneOffset.UTC)))
        .getTransactionId();
  }

  public void stopTransaction(int transactionId, Instant time, Reason reason) {
    stopTransaction(transactionId, time, reason, 0);
  }

  public void stopTransaction(int transactionId, Instant time, Reason reason, int meterWattHours) {
    var request =
        new StopTransactionRequest(meterWattHours, time.atZone(ZoneOffset.UTC), transactionId);
    request.setReason(reason);
    requests.handleStopTransactionRequest(SESSION_ID, request);
  }

  public void pollDriver() {
    driver.synchronizeCharger(getNow.get());
  }
}
