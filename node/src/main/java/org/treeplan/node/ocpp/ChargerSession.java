package org.treeplan.node.ocpp;

import eu.chargetime.ocpp.CallErrorException;
import eu.chargetime.ocpp.NotConnectedException;
import eu.chargetime.ocpp.OccurenceConstraintException;
import eu.chargetime.ocpp.Server;
import eu.chargetime.ocpp.UnsupportedFeatureException;
import eu.chargetime.ocpp.model.Confirmation;
import eu.chargetime.ocpp.model.Request;
import java.io.IOException;
import java.time.Instant;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.treeplan.node.config.OcppConfig;
import org.treeplan.node.http.Json;

/** One authenticated connection of a charger, whose {@code driver} runs on {@code thread}. */
record ChargerSession(
    ChargerDriver.Connection connection,
    OcppConfig.Charger charger,
    ChargerDriver driver,
    Executor thread) {
  private static final int RESPONSE_TIMEOUT_SECONDS = 15;

  void startSession(Instant now, boolean isBoot) {
    thread.execute(() -> driver.startSession(connection, now, isBoot));
  }

  void passMessage(Consumer<ConnectorTracker> message) {
    thread.execute(() -> driver.receiveMessage(message));
  }

  void endSession() {
    thread.execute(() -> driver.endSession(connection));
  }

  /** Waits for the response of the session {@code id}. */
  static Confirmation sendRequest(Server server, UUID id, Request request) throws IOException {
    try {
      return server.send(id, request).orTimeout(RESPONSE_TIMEOUT_SECONDS, TimeUnit.SECONDS).join();
    } catch (CompletionException
        | NotConnectedException
        | OccurenceConstraintException
        | UnsupportedFeatureException e) {
      Throwable cause = Objects.requireNonNullElse(e.getCause(), e);
      String error =
          cause instanceof CallErrorException rejection
              ? Json.format(String.valueOf(rejection.getErrorCode()))
              : cause.getClass().getSimpleName();
      throw new IOException(request.getClass().getSimpleName() + " failed with " + error, e);
    }
  }
}
