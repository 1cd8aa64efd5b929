package org.treeplan.node.ocpp;

import static java.nio.charset.StandardCharsets.US_ASCII;

import eu.chargetime.ocpp.AuthenticationException;
import eu.chargetime.ocpp.Server;
import eu.chargetime.ocpp.ServerEvents;
import eu.chargetime.ocpp.model.SessionInformation;
import java.io.IOException;
import java.net.BindException;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.time.Instant;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.treeplan.node.config.AgentConfig;
import org.treeplan.node.config.OcppConfig;
import org.treeplan.node.hostapi.DeviceControl;
import org.treeplan.node.http.Json;
import org.treeplan.node.storage.DurableFiles;

/**
 * An OCPP 1.6J central system for a home's chargers, with HTTP Basic authentication. Without {@code
 * ocpp.json}, no class of this package or of the OCPP library is loaded.
 */
public final class CentralSystem implements AutoCloseable, ServerEvents {
  private static final Logger LOG = LoggerFactory.getLogger(CentralSystem.class);
  private static final int POLL_SECONDS = 2;

  /** Each charger has a thread, so that one that does not answer delays no other. */
  private record Station(
      OcppConfig.Charger charger, ChargerDriver driver, ScheduledExecutorService thread) {}

  private final Map<String, Station> stationsById = new HashMap<>();
  private final Map<UUID, ChargerSession> sessions = new ConcurrentHashMap<>();
  private final Supplier<Instant> getNow;
  private final Server server;
  private volatile String lastRefusal = "";

  private CentralSystem(Supplier<Instant> getNow) {
    this.getNow = getNow;
    server =
        ServerFactory.createServer(
            new ChargerRequests(id -> Objects.requireNonNull(sessions.get(id)), getNow));
  }

  public static AutoCloseable start(
      OcppConfig config,
      List<AgentConfig> agents,
      DeviceControl devices,
      Supplier<Instant> getNow,
      Path dataDirectory)
      throws IOException {
    // The library binds on another thread, and only logs a failure.
    try (var probe = new ServerSocket()) {
      probe.setReuseAddress(true);
      probe.bind(config.address().toSocketAddress());
    } catch (BindException e) {
      throw new IOException(
          "cannot listen on %s, the address in %s: %s"
              .formatted(config.address(), OcppConfig.FILE_NAME, e.getMessage()),
          e);
    }
    Path directory = dataDirectory.resolve("ocpp");
    DurableFiles.createDirectories(directory);
    var system = new CentralSystem(getNow);
    for (OcppConfig.Charger charger : config.chargers()) {
      Path file = directory.resolve(charger.id() + ".json");
      system.stationsById.put(
          charger.id(),
          new Station(
              charger,
              new ChargerDriver(charger, findAgent(charger, agents), devices, file),
              Executors.newSingleThreadScheduledExecutor(task -> new Thread(task, "ocpp"))));
    }
    for (Station station : system.stationsById.values()) {
      var unused =
          station.thread.scheduleWithFixedDelay(
              () -> system.pollStation(station), POLL_SECONDS, POLL_SECONDS, TimeUnit.SECONDS);
    }
    system.server.open(config.address().host(), config.address().port(), system);
    return system;
  }

  @Override
  public void authenticateSession(
      SessionInformation information, @Nullable String username, byte @Nullable [] password)
      throws AuthenticationException {
    String id = getChargerId(information);
    Station station = stationsById.get(id);
    if (station != null && id.equals(username) && matchesPassword(station.charger, password)) {
      return;
    }
    if (station != null) {
      station.driver.recordRefusal();
    }
    String refusal =
        "Refused charger %s: %s"
            .formatted(
                Json.format(id),
                station == null ? "its id is not in" : "its user name or password differs from");
    if (!refusal.equals(lastRefusal)) {
      lastRefusal = refusal;
      LOG.warn("{} {}", refusal, OcppConfig.FILE_NAME);
    }
    throw new AuthenticationException(401, "unknown charger or wrong password");
  }

  @Override
  public void newSession(UUID sessionId, SessionInformation information) {
    Station station = Objects.requireNonNull(stationsById.get(getChargerId(information)));
    var session =
        new ChargerSession(
            request -> ChargerSession.sendRequest(server, sessionId, request),
            station.charger,
            station.driver,
            station.thread);
    sessions.put(sessionId, session);
    LOG.info("Charger {} has connected", station.charger.id());
    lastRefusal = "";
    session.startSession(getNow.get(), /* isBoot= */ false);
  }

  @Override
  public void lostSession(UUID sessionId) {
    ChargerSession session = sessions.remove(sessionId);
    if (session != null) {
      LOG.info("Charger {} has disconnected", session.charger().id());
      session.endSession();
    }
  }

  @Override
  public void close() {
    server.close();
    stationsById.values().forEach(station -> station.thread.shutdown());
  }

  private void pollStation(Station station) {
    try {
      station.driver.synchronizeCharger(getNow.get());
    } catch (RuntimeException e) {
      LOG.error("Cannot drive charger {}", station.charger.id(), e);
    }
  }

  /** A charger that takes its key in hexadecimal digits sends the bytes that they stand for. */
  private static boolean matchesPassword(OcppConfig.Charger charger, byte @Nullable [] password) {
    String expected = charger.password();
    return MessageDigest.isEqual(password, expected.getBytes(US_ASCII))
        || (expected.matches("(\\p{XDigit}{2})+")
            && MessageDigest.isEqual(password, HexFormat.of().parseHex(expected)));
  }

  /** A charger appends its id to the path of the configured URL. */
  private static String getChargerId(SessionInformation information) {
    String path = information.getIdentifier();
    return path.substring(path.lastIndexOf('/') + 1);
  }

  private static AgentConfig findAgent(OcppConfig.Charger charger, List<AgentConfig> agents) {
    return agents.stream()
        .filter(
            agent ->
                charger.agent() == null ? agents.size() == 1 : agent.id().equals(charger.agent()))
        .findFirst()
        .orElseThrow(
            () ->
                new IllegalArgumentException(
                    "%s: the agent of charger %s is %s, expected the id of one of this host's agents"
                        .formatted(OcppConfig.FILE_NAME, charger.id(), charger.agent())));
  }
}
