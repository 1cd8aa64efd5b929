package org.treeplan.testkit.history;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.treeplan.testkit.history.Deployment.Server;
import org.treeplan.testkit.history.Operation.Kind;
import org.treeplan.testkit.history.Operation.RunState;

/** Ends a history with every replica's rounds, and every host's selections for the same rounds. */
final class Sweep {
  private static final int THREAD_COUNT = 128;
  private static final int RETRY_DELAY_MILLIS = 200;

  private final Deployment deployment;
  private final RecordingClient client;
  private final Duration retryTimeout;
  private final Set<String> unavailableServers = ConcurrentHashMap.newKeySet();

  Sweep(Deployment deployment, RecordingClient client, Duration retryTimeout) {
    this.deployment = deployment;
    this.client = client;
    this.retryTimeout = retryTimeout;
  }

  void fetchRounds(int roundCount) throws IOException, InterruptedException, ExecutionException {
    // The standard profiles are checked against round 0.
    Map<String, Integer> latestRounds = new TreeMap<>();
    for (Server replica : deployment.listReplicas()) {
      for (RunState run : fetchBody(replica, Kind.RUNS, "", null).runs()) {
        fetchBody(replica, Kind.ROUNDS, run.id(), null)
            .rounds()
            .forEach(round -> latestRounds.merge(run.id(), round.round(), Math::max));
        if (run.finalizedAt() != null) {
          fetchBody(replica, Kind.STATUSES, run.id(), null);
          fetchBody(replica, Kind.COUNTS, run.id(), null);
        }
      }
    }
    List<Callable<Void>> tasks = new ArrayList<>();
    for (Server host : deployment.listHosts()) {
      tasks.add(createTask(host, Kind.SELECTIONS, latestRounds, roundCount));
    }
    // A list of rounds has no node totals.
    Map<String, Integer> gridRounds = new LinkedHashMap<>(latestRounds);
    gridRounds.keySet().removeIf(run -> !client.hasGrid(run));
    for (Server replica : deployment.listReplicas()) {
      tasks.add(createTask(replica, Kind.ROUND, gridRounds, roundCount));
    }
    ExecutorService executor = Executors.newFixedThreadPool(THREAD_COUNT);
    try {
      for (Future<Void> result : executor.invokeAll(tasks)) {
        result.get();
      }
    } finally {
      executor.shutdownNow();
    }
  }

  private Callable<Void> createTask(
      Server server, Kind kind, Map<String, Integer> latestRounds, int roundCount) {
    return () -> {
      for (var run : latestRounds.entrySet()) {
        for (int round : selectRounds(run.getValue(), roundCount)) {
          fetchBody(server, kind, run.getKey(), round);
        }
      }
      return null;
    };
  }

  /** Returns up to {@code roundCount} evenly spaced rounds that end with {@code latestRound}. */
  private static int[] selectRounds(int latestRound, int roundCount) {
    int count = Math.min(roundCount, latestRound + 1);
    return IntStream.range(0, count)
        .map(index -> latestRound - index * latestRound / Math.max(1, count - 1))
        .sorted()
        .toArray();
  }

  /** Returns an empty body once {@code server} has been unavailable for the retry timeout. */
  private Operation.Body fetchBody(Server server, Kind kind, String run, @Nullable Integer round)
      throws IOException, InterruptedException {
    long deadlineNanos = System.nanoTime() + retryTimeout.toNanos();
    while (!unavailableServers.contains(server.name())) {
      Operation operation = client.sendQuery(server, kind, run, round);
      if (operation.status() != Operation.NO_RESPONSE && operation.status() != 503) {
        return operation.body();
      }
      if (System.nanoTime() - deadlineNanos > 0) {
        unavailableServers.add(server.name());
      }
      Thread.sleep(RETRY_DELAY_MILLIS);
    }
    return Operation.Body.EMPTY;
  }
}
