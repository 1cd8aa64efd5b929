package org.treeplan.node.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.util.CodeInjectionForTesting;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;

/** A majority's syncs take longer than an election timeout. Ratis's test hook is global. */
@Isolated
@Timeout(120)
class SlowMajorityTest {
  private static final String VOTE_HOOK = "RaftServerImpl.requestVote";

  @TempDir Path directory;
  private TestCluster cluster;

  @BeforeEach
  void startCluster() throws Exception {
    cluster = TestCluster.startWithCommands(directory);
  }

  @AfterEach
  void stopCluster() throws IOException {
    CodeInjectionForTesting.remove(VOTE_HOOK);
    cluster.close();
  }

  @Test
  void electionEndsIfEachVoteTakesASecond() throws Exception {
    int leader = cluster.awaitLeader();
    CodeInjectionForTesting.put(
        VOTE_HOOK,
        (voter, candidate, arguments) -> {
          // A pre-vote has the current term, and is not synced.
          RatisLog log = cluster.getLog(LocalReplica.getReplicaIndex((RaftPeerId) voter));
          if (log != null && (long) arguments[0] > log.getHealth().term()) {
            LockSupport.parkNanos(TimeUnit.SECONDS.toNanos(1));
          }
          return true;
        });
    cluster.stopReplica(leader);

    cluster.commitCommands((leader + 1) % 3);
    cluster.assertConfirmedCommands();
  }

  @Test
  @Tag("slow")
  void leaderKeepsLeadingIfAFollowerIsEquallySlow() throws Exception {
    int leader = cluster.awaitLeader();
    long term = cluster.getLog(leader).getHealth().term();
    // The follower's syncs start, and so end, half a second before the leader's.
    cluster.slowDownDisk((leader + 1) % 3);
    for (int interval = 0; interval < 150; interval++) {
      if (interval == 5) {
        cluster.slowDownDisk(leader, (leader + 1) % 3);
      }
      var unused = cluster.getLog(leader).append(CommandSet.createCommand(0, 100));
      Thread.sleep(100);
    }

    assertThat(cluster.getLog(leader).getHealth().term()).isEqualTo(term);
  }
}
