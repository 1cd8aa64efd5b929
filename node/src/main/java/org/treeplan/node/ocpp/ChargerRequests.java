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
import java.time.Duration;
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

  /** A transaction's id is twice its epoch second modulo this, plus 1 for the driven connector. */
  private static final int ID_PERIOD_SECONDS = Integer.MAX_VALUE / 2;

  /** Exceeds the duration of a transaction, and the error of this host's clock. */
  private static final long MAX_ID_AGE_SECONDS = Duration.ofDays(365).toSeconds();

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
    } else if (request.getConnectorId() > 0) {
      session.passMessage(ConnectorTracker::recordOtherConnector);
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
    // A stop names no connector, so the id does.
    ChargerSession session = getSession.apply(sessionId);
    boolean isDriven = session.charger().connector().equals(request.getConnectorId());
    Instant now = getNow.get();
    int transactionId = 2 * (int) (now.getEpochSecond() % ID_PERIOD_SECONDS) + (isDriven ? 1 : 0);
    session.passMessage(
        isDriven
            ? tracker ->
                tracker.recordStart(
                    now, request.getTimestamp().toInstant(), request.getMeterStart())
            : ConnectorTracker::recordOtherConnector);
    return new StartTransactionConfirmation(
        authorizeTag(sessionId, request.getIdTag()), transactionId);
  }

  @Override
  public StopTransactionConfirmation handleStopTransactionRequest(
      UUID sessionId, StopTransactionRequest request) {
    Instant now = getNow.get();
    int id = request.getTransactionId();
    // A charger sends -1 if it has got no id, and an earlier central system has issued any.
    boolean isOwnId =
        id >= 0
            && Math.floorMod(now.getEpochSecond() + MAX_ID_AGE_SECONDS - id / 2, ID_PERIOD_SECONDS)
                < 2 * MAX_ID_AGE_SECONDS;
    getSession
        .apply(sessionId)
        .passMessage(
            tracker -> {
              if (isOwnId ? id % 2 == 1 : !tracker.hasOtherConnector()) {
                tracker.recordStop(
                    now,
                    request.getTimestamp().toInstant(),
                    request.getReason(),
                    request.getMeterStop());
              }
            });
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
