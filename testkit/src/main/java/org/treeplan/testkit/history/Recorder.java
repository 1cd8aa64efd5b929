package org.treeplan.testkit.history;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.treeplan.testkit.history.Deployment.Server;
import org.treeplan.testkit.history.Operation.Kind;
import org.treeplan.testkit.history.Operation.RunState;

/** Concurrent clients that query every replica and host about all runs, at a bounded rate. */
public final class Recorder implements Closeable {
  private static final int CLIENTS_PER_SERVER = 2;
  private static final int MAX_CLIENT_COUNT = 128;

  private interface ClientStep {
    void queryServer(Server server) throws IOException, InterruptedException;
  }

  private final Deployment deployment;
  private final RecordingClient client;
  private final ExecutorService executor = Executors.newCachedThreadPool();
  private final CountDownLatch stopSignal = new CountDownLatch(1);
  private final List<Future<Void>> clients = new ArrayList<>();

  /** Newest first. */
  private volatile List<RunState> runs = List.of();

  /** Creates {@code historyFile}, which must not exist. */
  public Recorder(Deployment deployment, Path planDirectory, Path historyFile) throws IOException {
    this(deployment, new PlanCatalog(planDirectory, deployment), historyFile);
  }

  public Recorder(Deployment deployment, PlanCatalog plans, Path historyFile) throws IOException {
    this.deployment = deployment;
    client = new RecordingClient(deployment, plans, historyFile);
  }

  /** The rates are upper bounds in queries per second, over all replicas and over all hosts. */
  public void startClients(double ledgerRate, double hostRate) {
    startGroup(deployment.listReplicas(), ledgerRate, this::queryReplica);
    startGroup(deployment.listHosts(), hostRate, this::queryHost);
  }

  /** Records that the ledger has acknowledged these inputs for {@code date}. */
  public void recordInputs(LocalDate date, List<Double> prices, List<Long> upperLimitWatts)
      throws IOException {
    client.recordInputs(new Operation.Inputs(date.toString(), prices, upperLimitWatts));
  }

  /**
   * Stops the clients, then fetches all selections of up to {@code roundCount} rounds of each run.
   */
  public void finishRecording(int roundCount, Duration retryTimeout)
      throws IOException, InterruptedException, ExecutionException {
    stopSignal.countDown();
    for (Future<Void> result : clients) {
      result.get();
    }
    new Sweep(deployment, client, retryTimeout).fetchRounds(roundCount);
  }

  @Override
  public void close() throws IOException {
    executor.shutdownNow();
    client.close();
  }

  /**
   * Servers take turns, so an unresponsive one blocks at most {@link #CLIENTS_PER_SERVER} clients.
   */
  private void startGroup(List<Server> servers, double rate, ClientStep step) {
    if (!(rate > 0)) {
      throw new IllegalArgumentException("the query rate is " + rate + ", expected more than 0");
    }
    BlockingQueue<Server> idleServers = new LinkedBlockingQueue<>();
    Collections.nCopies(CLIENTS_PER_SERVER, servers).forEach(idleServers::addAll);
    int clientCount = Math.min(idleServers.size(), MAX_CLIENT_COUNT);
    Callable<Void> loop =
        () -> {
          while (sleepUnlessStopped(
              ThreadLocalRandom.current().nextDouble(2 * clientCount / rate))) {
            Server server = idleServers.take();
            step.queryServer(server);
            idleServers.add(server);
          }
          return null;
        };
    IntStream.range(0, clientCount).forEach(index -> clients.add(executor.submit(loop)));
  }

  private boolean sleepUnlessStopped(double seconds) throws InterruptedException {
    return !stopSignal.await((long) (seconds * 1e9), TimeUnit.NANOSECONDS);
  }

  private void queryReplica(Server replica) throws IOException, InterruptedException {
    if (runs.isEmpty() || drawBoolean(0.15)) {
      List<RunState> listed = client.sendQuery(replica, Kind.RUNS, "", null).body().runs();
      if (!listed.isEmpty()) {
        runs = listed;
      }
    } else {
      RunState run = chooseRun();
      client.sendQuery(replica, Kind.ROUND, run.id(), chooseRound(run));
    }
  }

  private void queryHost(Server host) throws IOException, InterruptedException {
    if (runs.isEmpty()) {
      return;
    }
    RunState run = chooseRun();
    // A fleet has no token: its routes belong to the testkit, and take the operator's.
    if (drawBoolean(0.05) && host.token() != null) {
      String agentId = chooseElement(host.getAgentIds());
      client.sendUnauthorizedQueries(host, run, agentId, chooseForeignToken(host, agentId));
    } else {
      client.sendQuery(host, Kind.SELECTIONS, run.id(), chooseRound(run));
    }
  }

  /** Returns no token, the operator's, another host's, or that of another agent on {@code host}. */
  private String chooseForeignToken(Server host, String agentId) {
    List<String> tokens = new ArrayList<>(List.of("", deployment.operatorToken()));
    String hostToken = chooseElement(deployment.listHosts()).token();
    if (hostToken != null && !hostToken.equals(host.token())) {
      tokens.add(hostToken);
    }
    if (host.agentTokens() != null) {
      host.agentTokens().entrySet().stream()
          .filter(entry -> !entry.getKey().equals(agentId))
          .forEach(entry -> tokens.add(entry.getValue()));
    }
    return chooseElement(tokens);
  }

  private RunState chooseRun() {
    return drawBoolean(0.9) ? runs.get(0) : chooseElement(runs);
  }

  private static @Nullable Integer chooseRound(RunState run) {
    return run.latestRound() == null || drawBoolean(0.85)
        ? null
        : ThreadLocalRandom.current().nextInt(run.latestRound() + 1);
  }

  private static <T> T chooseElement(List<T> elements) {
    return elements.get(ThreadLocalRandom.current().nextInt(elements.size()));
  }

  private static boolean drawBoolean(double probability) {
    return ThreadLocalRandom.current().nextDouble() < probability;
  }
}
