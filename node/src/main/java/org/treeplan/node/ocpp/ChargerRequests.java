package org.treeplan.node.ocpp;

import eu.chargetime.ocpp.feature.profile.ServerCoreEventHandler;
import eu.chargetime.ocpp.model.core.AuthorizationStatus;
import eu.chargetime.ocpp.model.core.AuthorizeConfirmation;
import eu.chargetime.ocpp.model.core.AuthorizeRequest;
import eu.chargetime.ocpp.model.core.BootNotificationConfirmation;
import eu.chargetime.ocpp.model.core.BootNotificationRequest;
import eu.chargetime.ocpp.model.core.DataTransferConfirmation;
import eu.chargetime.ocpp.model.core.DataTransferRequest;
import eu.chargetime.ocpp.model.core.DataTransferStatus;
import eu.chargetime.ocpp.model.core.HeartbeatConfirmation;
import eu.chargetime.ocpp.model.core.HeartbeatRequest;
import eu.chargetime.ocpp.model.core.IdTagInfo;
import eu.chargetime.ocpp.model.core.MeterValuesConfirmation;
import eu.chargetime.ocpp.model.core.MeterValuesRequest;
import eu.chargetime.ocpp.model.core.RegistrationStatus;
import eu.chargetime.ocpp.model.core.StartTransactionConfirmation;
import eu.chargetime.ocpp.model.core.StartTransactionRequest;
import eu.chargetime.ocpp.model.core.StatusNotificationConfirmation;
import eu.chargetime.ocpp.model.core.StatusNotificationRequest;
import eu.chargetime.ocpp.model.core.StopTransactionConfirmation;
import eu.chargetime.ocpp.model.core.StopTransactionRequest;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.UUID;
import java.util.function.Function;
import java.util.function.Supplier;

/** Answers the requests of OCPP's core profile at once, and passes their news to the driver. */
record ChargerRequests(Function<UUID, ChargerSession> getSession, Supplier<Instant> getNow)
    implements ServerCoreEventHandler {
  private static final int HEARTBEAT_SECONDS = 300;

  @Override
  public BootNotificationConfirmation handleBootNotificationRequest(
      UUID sessionId, BootNotificationRequest request) {
    getSession.apply(sessionId).startSession(getNow.get(), /* isBoot= */ true);
    return new BootNotificationConfirmation(
        getTime(), HEARTBEAT_SECONDS, RegistrationStatus.Accepted);
  }

  @Override
  public StatusNotificationConfirmation handleStatusNotificationRequest(
      UUID sessionId, StatusNotificationRequest request) {
    ChargerSession session = getSession.apply(sessionId);
    if (session.charger().connector().equals(request.getConnectorId())) {
      Instant now = getNow.get();
      ZonedDateTime timestamp = request.getTimestamp();
      session.passMessage(
          tracker ->
              tracker.recordStatus(
                  now, request.getStatus(), timestamp == null ? null : timestamp.toInstant()));
    }
    return new StatusNotificationConfirmation();
  }

  @Override
  public HeartbeatConfirmation handleHeartbeatRequest(UUID sessionId, HeartbeatRequest request) {
    return new HeartbeatConfirmation(getTime());
  }

  @Override
  public AuthorizeConfirmation handleAuthorizeRequest(UUID sessionId, AuthorizeRequest request) {
    return new AuthorizeConfirmation(authorizeTag(sessionId, request.getIdTag()));
  }

  @Override
  public StartTransactionConfirmation handleStartTransactionRequest(
      UUID sessionId, StartTransactionRequest request) {
    // A stop names no connector, so the ids of the driven one are odd.
    ChargerSession session = getSession.apply(sessionId);
    boolean isDriven = session.charger().connector().equals(request.getConnectorId());
    Instant now = getNow.get();
    int transactionId =
        2 * (int) (now.getEpochSecond() % (Integer.MAX_VALUE / 2)) + (isDriven ? 1 : 0);
    if (isDriven) {
      session.passMessage(tracker -> tracker.recordStart(now, request.getTimestamp().toInstant()));
    }
    return new StartTransactionConfirmation(
        authorizeTag(sessionId, request.getIdTag()), transactionId);
  }

  @Override
  public StopTransactionConfirmation handleStopTransactionRequest(
      UUID sessionId, StopTransactionRequest request) {
    ChargerSession session = getSession.apply(sessionId);
    if (request.getTransactionId() % 2 == 1) {
      Instant now = getNow.get();
      session.passMessage(
          tracker ->
              tracker.recordStop(now, request.getTimestamp().toInstant(), request.getReason()));
    }
    return new StopTransactionConfirmation();
  }

  @Override
  public MeterValuesConfirmation handleMeterValuesRequest(
      UUID sessionId, MeterValuesRequest request) {
    return new MeterValuesConfirmation();
  }

  @Override
  public DataTransferConfirmation handleDataTransferRequest(
      UUID sessionId, DataTransferRequest request) {
    return new DataTransferConfirmation(DataTransferStatus.UnknownVendorId);
  }

  private IdTagInfo authorizeTag(UUID sessionId, String idTag) {
    List<String> idTags = getSession.apply(sessionId).charger().idTags();
    boolean isAccepted = idTags == null || idTags.stream().anyMatch(idTag::equalsIgnoreCase);
    return new IdTagInfo(isAccepted ? AuthorizationStatus.Accepted : AuthorizationStatus.Invalid);
  }

  private ZonedDateTime getTime() {
    return getNow.get().truncatedTo(ChronoUnit.SECONDS).atZone(ZoneOffset.UTC);
  }
}
