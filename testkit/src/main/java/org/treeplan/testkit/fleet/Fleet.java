package org.treeplan.testkit.fleet;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.treeplan.cli.client.ApiClient;
import org.treeplan.cli.local.ConcurrentCalls;
import org.treeplan.node.config.HostConfig;
import org.treeplan.node.enrollment.Provisioner.ProcessDirectory;
import org.treeplan.node.http.Json;
import org.treeplan.node.process.HostRuntime;
import org.treeplan.node.transport.EventLoopScheduler;
import org.treeplan.protocol.member.AgentIdentity;
import org.treeplan.protocol.message.Message;
import org.treeplan.protocol.runtime.RefusedException;

/**
 * Enrolled homes in one process. Each is a {@link HostRuntime}, and they share only threads.
 * Thread-safe.
 */
final class Fleet {
  private static final int STARTUP_THREAD_COUNT = 32;

  private final Path directory;
  private final ApiClient ledger;
  private final List<EventLoopScheduler> threads;
  private final Map<Integer, String> agentIdsByIndex = new ConcurrentSkipListMap<>();
  private final Map<String, HostRuntime> runningHomes = new ConcurrentHashMap<>();
  private final Map<String, AtomicInteger> pollCountsByAgentId = new ConcurrentHashMap<>();
  private final Map<String, Object> locksByAgentId = new ConcurrentHashMap<>();

  /** Creates a fleet without homes. {@code directory} gets a subdirectory for each. */
  Fleet(Path directory, ApiClient ledger, int threadCount) {
    this.directory = directory;
    this.ledger = ledger;
    threads = Stream.generate(EventLoopScheduler::new).limit(threadCount).toList();
  }

  /** Enrolls a home unless it has a configuration, and starts or restarts it. */
  HostRuntime addHome(HomeSpec home) throws IOException, InterruptedException {
    String agentId = home.agent().id();
    synchronized (getLock(agentId)) {
      FleetEnrollment.joinCluster(
          ledger, home.agent(), home.enrollmentToken(), getDirectory(agentId).getConfigDirectory());
      agentIdsByIndex.put(home.index(), agentId);
      stopHome(agentId);
      return startHome(agentId, home::importPlans);
    }
  }

  /** Stops the homes in {@code stoppedIds}, and starts all others from their directories. */
  void setStoppedHomes(Set<String> stoppedIds) {
    ConcurrentCalls.mapItems(
        List.copyOf(agentIdsByIndex.values()),
        STARTUP_THREAD_COUNT,
        id -> {
          synchronized (getLock(id)) {
            if (stoppedIds.contains(id)) {
              stopHome(id);
            } else if (!runningHomes.containsKey(id)) {
              startHome(id, (agents, store) -> {});
            }
          }
          return id;
        });
  }

  /** Restarts a home with a secret that is not the enrolled one. */
  void replaceSecret(String agentId) throws IOException {
    synchronized (getLock(agentId)) {
      Path file =
          getDirectory(getHome(agentId).getConfig().name())
              .getConfigDirectory()
              .resolve(HostConfig.FILE_NAME);
      JsonNode config = Json.MAPPER.readTree(file.toFile());
      config.withObject("/agents/0").put("secret", new byte[AgentIdentity.SECRET_BYTES]);
      Files.writeString(file, Json.format(config));
      stopHome(agentId);
      startHome(agentId, (agents, store) -> {});
    }
  }

  /** Passes each message that a running home sends through {@code damage}. */
  void setOutputFault(String agentId, UnaryOperator<Message> damage) {
    AtomicInteger pollCount = getPollCount(agentId);
    getHome(agentId)
        .getTransport()
        .injectOutputFault(
            message -> {
              if (message instanceof Message.MemberAnswer) {
                pollCount.incrementAndGet();
              }
              return damage.apply(message);
            });
  }

  /** Returns how many polls each home has answered, in the order of their indexes. */
  int[] listPollCounts() {
    return agentIdsByIndex.values().stream().mapToInt(id -> getPollCount(id).get()).toArray();
  }

  /** Returns the homes in the order of their indexes. */
  List<HostRuntime> listRunningHomes() {
    return agentIdsByIndex.values().stream()
        .map(runningHomes::get)
        .filter(Objects::nonNull)
        .toList();
  }

  HostRuntime getHome(String agentId) {
    return Optional.ofNullable(runningHomes.get(agentId))
        .orElseThrow(
            () ->
                new RefusedException(
                    RefusedException.Reason.NOT_FOUND,
                    "agent " + agentId + " is not running in this fleet"));
  }

  private AtomicInteger getPollCount(String agentId) {
    return pollCountsByAgentId.computeIfAbsent(agentId, unused -> new AtomicInteger());
  }

  private Object getLock(String agentId) {
    return locksByAgentId.computeIfAbsent(agentId, unused -> new Object());
  }

  private ProcessDirectory getDirectory(String agentId) {
    return new ProcessDirectory(directory.resolve(agentId));
  }

  private void stopHome(String agentId) {
    Optional.ofNullable(runningHomes.remove(agentId)).ifPresent(HostRuntime::stop);
  }

  private HostRuntime startHome(String agentId, HostRuntime.PlanImporter importer)
      throws IOException {
    ProcessDirectory home = getDirectory(agentId);
    EventLoopScheduler thread = threads.get(Math.floorMod(agentId.hashCode(), threads.size()));
    HostRuntime host =
        HostRuntime.start(
            home.getConfigDirectory(), home.getDataDirectory(), thread.shareThread(), importer);
    runningHomes.put(agentId, host);
    setOutputFault(agentId, UnaryOperator.identity());
    return host;
  }
}
