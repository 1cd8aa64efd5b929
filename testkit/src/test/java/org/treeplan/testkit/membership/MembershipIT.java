package org.treeplan.testkit.membership;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.treeplan.cli.client.RunClient;
import org.treeplan.node.ledgerapi.OpenRunBody.Finalization;
import org.treeplan.node.ledgerapi.ReplicaView;

/**
 * Goes from 1 to 3 to 5 to 3 replicas and then moves each, with the operator's commands, during
 * runs and queries. Each change has a SIGKILL, whose step and victim follow from {@code -Dseed}.
 */
@Timeout(900)
class MembershipIT {
  private static final int MAX_KILL_DELAY_MILLIS = 60;

  private final Random random = new Random(Long.getLong("seed", 1));
  private final ExecutorService executor = Executors.newCachedThreadPool();
  private final SortedSet<Integer> members = new TreeSet<>(List.of(0));
  private ChangingCluster cluster;
  private int runCount;

  @AfterEach
  void stopCluster() {
    executor.shutdownNow();
    cluster.close();
  }

  @Test
  void ledgerGrowsShrinksAndMovesWithAKillInEachChange(
      @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) throws Exception {
    cluster = new ChangingCluster(directory, 1);
    for (int number = 1; number < 5; number++) {
      changeReplicas(number, -1);
    }
    changeReplicas(-1, 0);
    changeReplicas(-1, 3);
    changeReplicas(5, 1);
    changeReplicas(6, 2);
    changeReplicas(7, 4);

    cluster.restartGatewaysAndHosts();
    waitForFinalRun(openRun());
    assertThat(cluster.runCommand("replica", "list").lines().map(line -> line.charAt(0)))
        .containsExactly('5', '6', '7');
    cluster.checkHistory();
  }

  /** Adds, removes or replaces; -1 stands for no replica. */
  private void changeReplicas(int added, int removed) throws Exception {
    String killTrigger = drawKillTrigger(added, removed);
    int victim = drawVictim(added, removed);
    Future<?> command =
        executor.submit(
            () ->
                added < 0
                    ? cluster.runCommand("replica", "remove", "" + removed)
                    : removed < 0
                        ? cluster.enrollReplica(added, "add")
                        : cluster.enrollReplica(added, "replace", "" + removed));
    if (added >= 0) {
      cluster.waitUntil(
          "replica " + added + " is configured",
          () -> cluster.isConfigured(added) || command.isDone());
      cluster.startReplica(added);
      members.add(added);
      cluster.waitUntil(
          "replica " + added + " listens",
          () -> cluster.hasLogged("Ledger replica " + added + " serves"));
    }
    Future<String> run = executor.submit(this::openRun);
    cluster.waitUntil("a replica logs '" + killTrigger + "'", () -> cluster.hasLogged(killTrigger));
    Thread.sleep(random.nextInt(MAX_KILL_DELAY_MILLIS));
    System.out.printf(
        "Adding %d and removing %d: killing %d after '%s'%n", added, removed, victim, killTrigger);
    cluster.killReplica(victim);
    cluster.startReplica(victim);

    cluster.waitUntil("the command has ended", command::isDone);
    command.get();
    if (removed >= 0) {
      cluster.killReplica(removed);
      members.remove(removed);
    }
    cluster.waitUntil(
        "the replicas " + members + " serve as voters",
        () ->
            cluster.listReplicas().stream()
                .filter(replica -> replica.voter() && replica.detail().isEmpty())
                .map(ReplicaView::number)
                .toList()
                .equals(List.copyOf(members)));
    waitForFinalRun(run.get());
  }

  /** Returns the log message that begins a step of the change; an empty one matches at once. */
  private String drawKillTrigger(int added, int removed) {
    List<String> additionSteps =
        List.of("", "Replica " + added + " finished", "Replica " + added + " joins");
    List<String> removalSteps = List.of("", "Removing replica " + removed);
    List<String> steps =
        removed < 0 || (added >= 0 && random.nextBoolean()) ? additionSteps : removalSteps;
    return steps.get(random.nextInt(steps.size()));
  }

  /** Returns the leader, the subject of the change or any replica, with equal probabilities. */
  private int drawVictim(int added, int removed) throws Exception {
    int anyMember = List.copyOf(members).get(random.nextInt(members.size()));
    return switch (random.nextInt(3)) {
      case 0 ->
          cluster.listReplicas().stream()
              .filter(replica -> replica.state().equals("leader"))
              .map(ReplicaView::number)
              .findAny()
              .orElse(anyMember);
      case 1 -> added < 0 || (removed >= 0 && random.nextBoolean()) ? removed : added;
      default -> anyMember;
    };
  }

  private String openRun() throws Exception {
    return cluster.openRun(runCount++, Finalization.CONVERGED, Duration.ofMinutes(3));
  }

  private void waitForFinalRun(String id) throws Exception {
    var runs = new RunClient(cluster.getLedger());
    cluster.waitUntil("run " + id + " is final", () -> runs.getRun(id).isFinal());
    assertThat(runs.getRun(id).joinedCount()).isEqualTo(ChangingCluster.AGENT_COUNT);
  }
}
