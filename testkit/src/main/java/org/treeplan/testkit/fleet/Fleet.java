package org.treeplan.testkit.fleet;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.treeplan.cli.client.ApiClient;
import org.treeplan.cli.local.ConcurrentCalls;
import org.treeplan.cli.local.PlanOrigin;
import org.treeplan.node.enrollment.HostSpec;
import org.treeplan.node.enrollment.Provisioner.ProcessDirectory;
import org.treeplan.node.process.HostRuntime;
import org.treeplan.node.transport.EventLoopScheduler;
import org.treeplan.node.transport.HostDirectory;

/**
 * Enrolled homes in one process. Each is a {@link HostRuntime}, and they share only threads.
 * Thread-safe.
 */
final class Fleet {
  /** These threads mostly wait for the disk. */
  private static final int DISK_THREAD_COUNT = 32;

  private static final int MIN_ENROLLMENT_COUNT = 4;
  private static final int MAX_CONNECTING_COUNT = 750;
  private static final long CONNECTION_POLL_MILLIS = 100;

  /**
   * A home to enroll and start.
   *
   * @param index orders the homes in the fleet's responses
   * @param enrollmentToken null if the agent is already enrolled
   */
  record NewHome(int index, HostSpec.Agent agent, @Nullable String enrollmentToken) {}

  /** A step that may block on a home's disk. */
  private interface HomeTask {
    void applyTo(FleetHome home) throws IOException;
  }

  private final Path directory;
  private final ApiClient ledger;
  private final List<EventLoopScheduler> threads;
  private final Map<Integer, FleetHome> homesByIndex = new ConcurrentSkipListMap<>();
  private final Map<String, FleetHome> homesById = new ConcurrentHashMap<>();

  /**
   * Hundreds of requests at once starve the heartbeats of replicas whose code is not yet compiled.
   */
  private final ConcurrencyLimit enrollmentLimit = new ConcurrencyLimit(MIN_ENROLLMENT_COUNT);

  /** Creates a fleet without homes. {@code directory} gets a subdirectory for each. */
  Fleet(Path directory, ApiClient ledger, int threadCount) {
    this.directory = directory;
    this.ledger = ledger;
    threads = Stream.generate(EventLoopScheduler::new).limit(threadCount).toList();
  }

  /** Enrolls each home unless it has a configuration, and starts it. */
  void addHomes(List<NewHome> homes, int maxConcurrency) throws InterruptedException {
    awaitConnections();
    Optional<Path> gatewayFile =
        homesById.keySet().stream()
            .limit(1)
            .map(id -> getGatewayFile(getHomeDirectory(id)))
            .filter(Files::exists)
            .findAny();
    ConcurrentCalls.mapItems(
        homes, maxConcurrency, enrollmentLimit.wrapCall(home -> addHome(home, gatewayFile)));
  }

  /** Stops the homes in {@code stoppedIds}, and starts all others from their directories. */
  void setStoppedHomes(Set<String> stoppedIds) {
    applyToHomes(
        home -> {
          if (stoppedIds.contains(home.getAgentId())) {
            home.stop();
          } else {
            home.start();
          }
        });
  }

  /** Stores each home's plans for {@code dates}, which must have no open run. */
  void importPlans(PlanOrigin origin, List<LocalDate> dates) {
    applyToHomes(home -> home.importPlans(origin, dates));
    // Like a host's maintenance. A full collection during the run would pause all these homes.
    System.gc();
  }

  private void applyToHomes(HomeTask task) {
    ConcurrentCalls.mapItems(
        listHomes(),
        DISK_THREAD_COUNT,
        home -> {
          task.applyTo(home);
          return home;
        });
  }

  /** Returns the homes in the order of their indexes. */
  List<FleetHome> listHomes() {
    return List.copyOf(homesByIndex.values());
  }

  /** Returns the hosts of the running homes, in the order of their indexes. */
  List<HostRuntime> listRunningHomes() {
    return homesByIndex.values().stream().flatMap(home -> home.findHost().stream()).toList();
  }

  /** Returns the host of a running home. */
  HostRuntime getHome(String agentId) {
    return getFleetHome(agentId).getHost();
  }

  FleetHome getFleetHome(String agentId) {
    return Optional.ofNullable(homesById.get(agentId))
        .orElseThrow(() -> FleetHome.createAbsenceError(agentId));
  }

  private ProcessDirectory getHomeDirectory(String agentId) {
    return new ProcessDirectory(directory.resolve(agentId));
  }

  private static Path getGatewayFile(ProcessDirectory home) {
    return home.getDataDirectory().resolve(HostDirectory.FILE_NAME);
  }

  /** A copy of an earlier home's {@code gatewayFile} saves the first connection, to a replica. */
  private FleetHome addHome(NewHome added, Optional<Path> gatewayFile)
      throws IOException, InterruptedException {
    String agentId = added.agent().id();
    ProcessDirectory homeDirectory = getHomeDirectory(agentId);
    FleetEnrollment.joinCluster(ledger, added, homeDirectory.getConfigDirectory());
    if (gatewayFile.isPresent() && Files.notExists(homeDirectory.getDataDirectory())) {
      Files.createDirectory(homeDirectory.getDataDirectory());
      Files.copy(gatewayFile.get(), getGatewayFile(homeDirectory));
    }
    FleetHome home =
        homesById.computeIfAbsent(
            agentId,
            id -> new FleetHome(id, homeDirectory, threads.get(added.index() % threads.size())));
    home.start();
    homesByIndex.put(added.index(), home);
    return home;
  }

  /** Makes the enrollment slow down when the gateways cannot keep up with the handshakes. */
  private void awaitConnections() throws InterruptedException {
    while (listRunningHomes().stream().filter(host -> !host.getQueries().isConnected()).count()
        > MAX_CONNECTING_COUNT) {
      Thread.sleep(CONNECTION_POLL_MILLIS);
    }
  }
}
