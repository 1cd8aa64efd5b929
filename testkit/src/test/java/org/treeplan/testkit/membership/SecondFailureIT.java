package org.treeplan.testkit.membership;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.treeplan.cli.client.RunClient;
import org.treeplan.node.ledgerapi.OpenRunBody.Finalization;
import org.treeplan.node.ledgerapi.ReplicaView;

/** Kills and restarts each remaining replica in a run, once a largest minority has been demoted. */
@Tag("slow")
@Timeout(600)
class SecondFailureIT {
  private static final Duration MAX_DEMOTION_DELAY = Duration.ofMinutes(2);
  private static final Duration MAX_OUTAGE = Duration.ofSeconds(15);

  @ParameterizedTest
  @ValueSource(ints = {3, 5})
  void runIsFinalByItsCutoff(
      int replicaCount, @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory)
      throws Exception {
    try (var cluster = new ChangingCluster(directory, replicaCount)) {
      int quorumSize = replicaCount / 2 + 1;
      for (int number = quorumSize; number < replicaCount; number++) {
        cluster.killReplica(number);
      }
      long killNanos = System.nanoTime();
      cluster.waitUntil(
          "a replica is demoted",
          () -> !cluster.listReplicas().stream().allMatch(ReplicaView::voter));
      assertThat(Duration.ofNanos(System.nanoTime() - killNanos)).isLessThan(MAX_DEMOTION_DELAY);

      var runs = new RunClient(cluster.getLedger());
      String id = cluster.openRun(0, Finalization.CUTOFF, Duration.ofSeconds(60));
      for (int number = 0; number < quorumSize; number++) {
        killNanos = System.nanoTime();
        cluster.killReplica(number);
        cluster.startReplica(number);
        cluster.waitUntil(
            "the ledger commits", () -> cluster.getLedger().getJson("/health").has("status"));
        Duration outage = Duration.ofNanos(System.nanoTime() - killNanos);
        System.out.printf(
            "%d replicas: restarting %d took %d ms%n", replicaCount, number, outage.toMillis());
        assertThat(outage).isLessThan(MAX_OUTAGE);
      }
      cluster.waitUntil("run " + id + " is final", () -> runs.getRun(id).isFinal());
      cluster.checkHistory();
    }
  }
}
