package org.treeplan.node.ocpp;

import eu.chargetime.ocpp.JSONServer;
import eu.chargetime.ocpp.NotConnectedException;
import eu.chargetime.ocpp.OccurenceConstraintException;
import eu.chargetime.ocpp.UnsupportedFeatureException;
import eu.chargetime.ocpp.model.Confirmation;
import eu.chargetime.ocpp.model.Request;
import java.io.IOException;
import java.util.UUID;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.treeplan.node.config.OcppConfig;

/** One authenticated connection of a charger, whose {@code driver} runs on {@code thread}. */
record ChargerSession(
    JSONServer server, UUID id, OcppConfig.Charger charger, ChargerDriver driver, Executor thread)
    implements ChargerDriver.Connection {
  private static final int RESPONSE_TIMEOUT_SECONDS = 15;

  void startSession() {
    thread.execute(() -> driver.startSession(this));
  }

  void endSession() {
    thread.execute(() -> driver.endSession(this));
  }

  @Override
  public Confirmation sendRequest(Request request) throws IOException {
    try {
      return server
          .send(id, request)
          .toCompletableFuture()
          .orTimeout(RESPONSE_TIMEOUT_SECONDS, TimeUnit.SECONDS)
          .join();
    } catch (CompletionException
        | NotConnectedException
        | OccurenceConstraintException
        | UnsupportedFeatureException e) {
      throw new IOException(request.getClass().getSimpleName() + " failed with " + e, e);
    }
  }
}
