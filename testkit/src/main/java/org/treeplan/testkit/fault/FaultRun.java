package org.treeplan.testkit.fault;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.time.Duration;
import java.time.LocalDate;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.treeplan.cli.client.RunClient;
import org.treeplan.cli.local.ClusterManifest.ProcessEntry;
import org.treeplan.cli.local.ClusterManifest.Role;
import org.treeplan.cli.local.LocalRun;
import org.treeplan.node.ledgerapi.OpenRunBody;
import org.treeplan.node.ledgerapi.RunView;
import org.treeplan.testkit.benchmark.StandardFaults;
import org.treeplan.testkit.history.Recorder;

/**
 * Opens the run of one scenario, and observes it to time the faults and to choose their targets.
 */
final class FaultRun {
  /** Lengthens the optimization, so that a fault starts and ends within it. */
  static final int LINK_DELAY_MILLIS = 25;

  private static final int FANOUT = 4;
  private static final int INSTRUCTIONS_PER_HOST = 10;

  private final FaultCluster cluster;
  private final Recorder recorder;
  private final Map<String, Set<String>> offlineAgentIdsByRun = new HashMap<>();
  private final LocalDate date;
  private final Random random;
  private final Set<String> absentAgentIds = new HashSet<>();
  private ProcessEntry observer;
  private String id = "";

  FaultRun(FaultCluster cluster, Recorder recorder, LocalDate date, Random random) {
    this.recorder = recorder;
    this.cluster = cluster;
    this.date = date;
    this.random = random;
    observer = cluster.listProcesses(Role.LEDGER).get(0);
  }

  LocalRun openRun(OpenRunBody.Finalization finalization, int joinSeconds, int cutoffSeconds)
      throws IOException, InterruptedException {
    OpenRunBody body = new OpenRunBody();
    body.date = date;
    body.finalize = finalization;
    body.fanout = FANOUT;
    body.gateClosure = OffsetDateTime.now(ZoneOffset.UTC);
    body.seed = (long) random.nextInt(Integer.MAX_VALUE);
    LocalRun run =
        LocalRun.open(
            cluster.local(),
            body,
            Duration.ofSeconds(joinSeconds),
            Duration.ofSeconds(cutoffSeconds));
    id = run.fetchStatus().id();
    return run;
  }

  /**
   * Opens a run that is final at convergence, and returns at a random step of an early iteration.
   */
  void startOptimizing() throws IOException, InterruptedException {
    startOptimizing(OpenRunBody.Finalization.CONVERGED, 300);
  }

  void startOptimizing(OpenRunBody.Finalization finalization, int cutoffSeconds)
      throws IOException, InterruptedException {
    cluster.network().resetLinks(LINK_DELAY_MILLIS);
    openRun(finalization, cutoffSeconds / 3, cutoffSeconds);
    waitForSearch();
    Thread.sleep(random.nextInt(20 * LINK_DELAY_MILLIS));
    if (fetchStatus().isFinal()) {
      throw new IllegalStateException("run " + id + " was final before the fault");
    }
  }

  LocalDate getDate() {
    return date;
  }

  Recorder getRecorder() {
    return recorder;
  }

  /** Observes another run of this date, which {@code offlineAgentIds} miss entirely. */
  void attachRun(String runId, Set<String> offlineAgentIds) {
    id = runId;
    offlineAgentIdsByRun.put(runId, Set.copyOf(offlineAgentIds));
    allowAbsence(offlineAgentIds);
  }

  Map<String, Set<String>> getOfflineAgentIdsByRun() {
    return offlineAgentIdsByRun;
  }

  /**
   * Injects the remaining {@code faults} when they are due, and clears them once the run is final.
   */
  void finishRun(StandardFaults faults) throws InterruptedException {
    waitForRound(0);
    Polling.waitUntil(
        "the run is final",
        () -> {
          RunView status = fetchStatus();
          if (!status.isFinal()) {
            faults.injectDueFaults(status);
          }
          return status.isFinal();
        });
    faults.clearFaults();
  }

  /** Exempts {@code agentIds} from having to be counted at a plan in the final round. */
  void allowAbsence(Collection<String> agentIds) {
    absentAgentIds.addAll(agentIds);
  }

  int countAbsentAgents(String runId, String hostName) {
    return runId.startsWith(date.toString())
        ? (int)
            absentAgentIds.stream()
                .filter(
                    agentId ->
                        cluster.local().getManifest().findHost(agentId).name().equals(hostName))
                .count()
        : 0;
  }

  RunView fetchStatus() throws IOException, InterruptedException {
    return new RunClient(cluster.local().getClient(observer)).getRun(id);
  }

  void waitForStatus(String description, Predicate<RunView> condition) throws InterruptedException {
    Polling.waitUntil("run " + id + " " + description, () -> condition.test(fetchStatus()));
  }

  /** Also returns if the search has converged before {@code round}. */
  void waitForRound(int round) throws InterruptedException {
    waitForStatus(
        "commits round " + round, status -> status.isFinal() || getRoundNumber(status) >= round);
  }

  /** Waits until the search has completed an iteration. Its first round can come much later. */
  void waitForSearch() throws InterruptedException {
    waitForStatus(
        "completes an iteration", status -> status.isFinal() || status.tree().iterationCount() > 0);
  }

  /**
   * Waits for two iterations, because the first may have been in flight before a fault. A new root
   * counts from the last round.
   */
  void waitForProgress() throws InterruptedException {
    int[] minCount = {Integer.MAX_VALUE};
    waitForStatus(
        "completes two iterations",
        status -> {
          minCount[0] = Math.min(minCount[0], status.tree().iterationCount());
          return status.isFinal() || status.tree().iterationCount() >= minCount[0] + 2;
        });
  }

  /** Waits for two commits, because the first may have been in flight before a fault. */
  void waitForCommits() throws IOException, InterruptedException {
    waitForStatus("is readable", status -> true);
    waitForRound(getRoundNumber(fetchStatus()) + 2);
  }

  /** Waits until some agents of each host are instructed to follow their final selections. */
  void waitForInstructions() throws IOException, InterruptedException {
    RunView status = fetchStatus();
    // The frozen slots count an earlier plan or the standard profile.
    int firstSlot = status.frozenSlotCount();
    for (ProcessEntry host : cluster.listProcesses(Role.HOST)) {
      var client = cluster.local().getClient(host);
      List<String> agentIds = Objects.requireNonNull(host.agentIds());
      for (String agentId : agentIds.stream().limit(INSTRUCTIONS_PER_HOST).toList()) {
        String path = "/v1/agents/" + agentId;
        Polling.waitUntil(
            "the instruction of agent " + agentId + " is its final selection",
            () -> {
              JsonNode selection = client.getJson(path + "/selection/" + date);
              JsonNode instruction = client.getJson(path + "/instruction/" + date);
              // A home that is not counted at one of its latest plans still follows one.
              if (selection.hasNonNull("plan_index")
                  && !selection.path("has_newer_plans").asBoolean()) {
                return matchesSelection(instruction, selection, firstSlot);
              }
              return instruction.hasNonNull("plan_index")
                  && !instruction.path("has_newer_plans").asBoolean()
                  && instruction.path("round").equals(selection.path("round"));
            });
      }
    }
  }

  private static boolean matchesSelection(JsonNode instruction, JsonNode selection, int firstSlot) {
    JsonNode expected = selection.required("values");
    JsonNode actual = instruction.path("values");
    return Stream.of("run", "round", "final", "plan_index")
            .allMatch(field -> selection.required(field).equals(instruction.get(field)))
        && actual.size() == expected.size()
        && IntStream.range(firstSlot, expected.size())
            .allMatch(slot -> expected.get(slot).equals(actual.get(slot)));
  }

  ProcessEntry findRootHost() throws IOException, InterruptedException {
    return cluster
        .local()
        .getManifest()
        .findHost(Objects.requireNonNull(fetchTree().rootAgentId()));
  }

  String chooseRootChild() throws IOException, InterruptedException {
    return chooseElement(fetchTree().rootChildAgentIds());
  }

  /** Returns the replicas, leader first. The run is then observed at the last one. */
  List<ProcessEntry> orderReplicas() throws InterruptedException {
    List<ProcessEntry> replicas = new ArrayList<>(cluster.listProcesses(Role.LEDGER));
    Collections.shuffle(replicas, random);
    Polling.waitUntil(
        "the ledger has a leader",
        () -> {
          Collections.swap(replicas, 0, replicas.indexOf(cluster.local().findLeader()));
          return true;
        });
    observer = replicas.get(replicas.size() - 1);
    return replicas;
  }

  <T> T chooseElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }

  private RunView.Tree fetchTree() throws IOException, InterruptedException {
    waitForStatus("has a root", status -> status.tree().rootAgentId() != null);
    return fetchStatus().tree();
  }

  private static int getRoundNumber(RunView status) {
    return Objects.requireNonNullElse(status.latestRound(), -1);
  }
}
