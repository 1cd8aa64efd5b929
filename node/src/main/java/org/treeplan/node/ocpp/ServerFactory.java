package org.treeplan.node.ocpp;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import eu.chargetime.ocpp.Communicator;
import eu.chargetime.ocpp.CommunicatorEvents;
import eu.chargetime.ocpp.FeatureRepository;
import eu.chargetime.ocpp.JSONCommunicator;
import eu.chargetime.ocpp.JSONConfiguration;
import eu.chargetime.ocpp.PromiseRepository;
import eu.chargetime.ocpp.Queue;
import eu.chargetime.ocpp.Server;
import eu.chargetime.ocpp.Session;
import eu.chargetime.ocpp.SimplePromiseFulfiller;
import eu.chargetime.ocpp.WebSocketListener;
import eu.chargetime.ocpp.feature.profile.ServerCoreProfile;
import eu.chargetime.ocpp.feature.profile.ServerRemoteTriggerProfile;
import eu.chargetime.ocpp.feature.profile.ServerSmartChargingProfile;
import eu.chargetime.ocpp.model.Confirmation;
import eu.chargetime.ocpp.model.Request;
import java.time.Instant;
import java.time.ZonedDateTime;
import java.time.format.DateTimeParseException;
import java.util.List;
import org.java_websocket.drafts.Draft_6455;
import org.java_websocket.protocols.Protocol;
import org.treeplan.node.http.Json;

/**
 * Assembles the library's server. Unlike its {@code JSONServer}, this one handles requests in the
 * order of their arrival, takes any timestamp, and leaves every password to the caller.
 */
final class ServerFactory {
  /**
   * Replaces a timestamp that the library would refuse by the epoch, which dates nothing. One
   * without an offset could be in UTC or in local time.
   */
  private static final class LenientCommunicator extends JSONCommunicator {
    private final Communicator delegate;

    LenientCommunicator(Communicator delegate) {
      super(null);
      this.delegate = delegate;
    }

    @Override
    public <T> T unpackPayload(Object payload, Class<T> type) throws Exception {
      JsonNode tree = Json.MAPPER.readTree(payload.toString());
      for (JsonNode parent : tree.findParents("timestamp")) {
        try {
          var unused = ZonedDateTime.parse(parent.get("timestamp").asText());
        } catch (DateTimeParseException e) {
          ((ObjectNode) parent).put("timestamp", Instant.EPOCH.toString());
        }
      }
      return delegate.unpackPayload(tree, type);
    }

    @Override
    public void accept(CommunicatorEvents events) {
      delegate.accept(events);
    }

    @Override
    public synchronized void sendCall(String id, String action, Request request) {
      delegate.sendCall(id, action, request);
    }

    @Override
    public void sendCallResult(String id, String action, Confirmation confirmation) {
      delegate.sendCallResult(id, action, confirmation);
    }

    @Override
    public void sendCallError(String id, String action, String code, String description) {
      delegate.sendCallError(id, action, code, description);
    }

    @Override
    public void disconnect() {
      delegate.disconnect();
    }
  }

  private ServerFactory() {}

  static Server createServer(ChargerRequests requests) {
    var features = new FeatureRepository();
    features.addFeatureProfile(new ServerCoreProfile(requests));
    features.addFeatureProfile(new ServerSmartChargingProfile());
    features.addFeatureProfile(new ServerRemoteTriggerProfile());
    var listener =
        new WebSocketListener(
            communicator ->
                new Session(
                    new LenientCommunicator(communicator),
                    new Queue(),
                    new SimplePromiseFulfiller(),
                    features),
            JSONConfiguration.get()
                .setParameter(JSONConfiguration.WEBSOCKET_WORKER_COUNT, 1)
                .setParameter(JSONConfiguration.OCPPJ_CP_MIN_PASSWORD_LENGTH, 0)
                .setParameter(JSONConfiguration.OCPPJ_CP_MAX_PASSWORD_LENGTH, Integer.MAX_VALUE),
            new Draft_6455(List.of(), List.of(new Protocol("ocpp1.6"), new Protocol(""))));
    return new Server(listener, new PromiseRepository());
  }
}
