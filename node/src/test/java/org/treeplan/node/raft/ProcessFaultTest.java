package org.treeplan.node.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.treeplan.node.raft.TestCluster.waitUntil;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Faults that need a separate JVM per replica: signals and write errors. */
@Timeout(240)
class ProcessFaultTest {
  @TempDir Path directory;
  private TestCluster cluster;
  private final ReplicaProcess[] replicas = new ReplicaProcess[3];

  @BeforeEach
  void startCluster() throws Exception {
    cluster = new TestCluster(directory, replicas.length);
    startReplicas();
    replicas[0].retryRequest("append 0 100");
    assertEveryReplicaReads("[0]");
  }

  @AfterEach
  void stopCluster() throws IOException {
    killReplicas();
    cluster.close();
  }

  @ClusterTest
  void resumedLeaderServesNoStaleRead() throws Exception {
    pauseLeader(Duration.ZERO);
  }

  @ClusterTest
  @Tag("slow")
  void replicaSurvivesAPauseOfOverOneMinute() throws Exception {
    pauseLeader(Duration.ofSeconds(65));
  }

  @ClusterTest
  void confirmedCommandsSurviveKillingTheLeaderAndThenEveryReplica() throws Exception {
    int leader = awaitLeader();
    replicas[leader].close();
    replicas[(leader + 1) % 3].retryRequest("append 1 100");
    killReplicas();
    startReplicas();
    assertEveryReplicaReads("[0, 1]");
  }

  /** A file size limit fails a segment write as a full disk does, and needs no privileges. */
  @ClusterTest
  void writeErrorStopsTheReplicaUntilItIsRestarted() throws Exception {
    replicas[2].close();
    replicas[2] = new ReplicaProcess(cluster.getConfig(2), "10000");
    assertEveryReplicaReads("[0]");
    replicas[0].retryRequest("append 1 7000000");
    waitUntil(() -> replicas[2].executeRequest("role").equals("FAILED"));
    assertThat(replicas[2].executeRequest("read"))
        .contains("check the free space")
        .doesNotContain(directory.toString());
    replicas[2].close();
    replicas[2] = new ReplicaProcess(cluster.getConfig(2), "unlimited");
    assertEveryReplicaReads("[0, 1]");
  }

  private void pauseLeader(Duration duration) throws Exception {
    int leader = awaitLeader();
    replicas[leader].sendSignal("STOP");
    replicas[(leader + 1) % 3].retryRequest("append 1 100");
    Thread.sleep(duration.toMillis());
    replicas[leader].sendRequest("read");
    replicas[leader].sendSignal("CONT");
    assertThat(replicas[leader].readResponse()).containsAnyOf("[0, 1]", "unavailable");
    replicas[leader].retryRequest("append 2 100");
    assertEveryReplicaReads("[0, 1, 2]");
  }

  private int awaitLeader() throws Exception {
    var index = new AtomicInteger();
    waitUntil(() -> replicas[index.incrementAndGet() % 3].executeRequest("role").equals("LEADER"));
    return index.get() % 3;
  }

  private void startReplicas() throws IOException {
    for (int index = 0; index < replicas.length; index++) {
      replicas[index] = new ReplicaProcess(cluster.getConfig(index), "unlimited");
    }
  }

  private void killReplicas() {
    Arrays.stream(replicas).filter(Objects::nonNull).forEach(ReplicaProcess::close);
  }

  private void assertEveryReplicaReads(String expected) throws Exception {
    for (ReplicaProcess replica : replicas) {
      assertThat(replica.retryRequest("read")).isEqualTo(expected);
    }
  }
}
