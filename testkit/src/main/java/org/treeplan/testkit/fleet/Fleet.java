package org.treeplan.testkit.fleet;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.treeplan.cli.local.ConcurrentCalls;
import org.treeplan.node.enrollment.Provisioner.ProcessDirectory;
import org.treeplan.node.process.HostRuntime;
import org.treeplan.node.transport.EventLoopScheduler;
import org.treeplan.protocol.runtime.RefusedException;

/**
 * Enrolled homes in one process. Each is a {@link HostRuntime}, and they share only threads.
 * Thread-safe.
 */
final class Fleet {
  private static final int STARTUP_THREAD_COUNT = 32;

  private final Path directory;
  private final List<String> agentIds;
  private final HostRuntime.PlanImporter importer;
  private final List<EventLoopScheduler> threads;
  private final Map<String, HostRuntime> runningHomes = new ConcurrentHashMap<>();

  /** {@code directory} has a subdirectory for each of {@code agentIds}. No home is started. */
  Fleet(Path directory, List<String> agentIds, HostRuntime.PlanImporter importer, int threadCount) {
    this.directory = directory;
    this.agentIds = agentIds;
    this.importer = importer;
    threads = Stream.generate(EventLoopScheduler::new).limit(threadCount).toList();
  }

  /** Stops the homes in {@code stoppedIds}, and starts all others from their directories. */
  synchronized void setStoppedHomes(Set<String> stoppedIds) {
    ConcurrentCalls.mapItems(
        agentIds,
        STARTUP_THREAD_COUNT,
        id -> {
          if (stoppedIds.contains(id)) {
            Optional.ofNullable(runningHomes.remove(id)).ifPresent(HostRuntime::stop);
          } else if (!runningHomes.containsKey(id)) {
            runningHomes.put(id, startHome(id));
          }
          return id;
        });
  }

  /** Returns the homes in the order of the agent ids. */
  List<HostRuntime> listRunningHomes() {
    return agentIds.stream().map(runningHomes::get).filter(Objects::nonNull).toList();
  }

  HostRuntime getHome(String agentId) {
    return Optional.ofNullable(runningHomes.get(agentId))
        .orElseThrow(
            () ->
                new RefusedException(
                    RefusedException.Reason.NOT_FOUND,
                    "agent " + agentId + " is not running in this fleet"));
  }

  private HostRuntime startHome(String agentId) throws IOException {
    ProcessDirectory home = new ProcessDirectory(directory.resolve(agentId));
    EventLoopScheduler thread = threads.get(Math.floorMod(agentId.hashCode(), threads.size()));
    return HostRuntime.start(
        home.getConfigDirectory(), home.getDataDirectory(), thread.shareThread(), importer);
  }
}
