package org.treeplan.node.raft;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.thirdparty.com.google.common.util.concurrent.Uninterruptibles;
import org.apache.ratis.util.CodeInjectionForTesting;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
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
    Set<List<Object>> requests = ConcurrentHashMap.newKeySet();
    CodeInjectionForTesting.put(
        VOTE_HOOK,
        (voter, candidate, arguments) -> {
          // A later request with the same term is a pre-vote, which is not synced.
          if (requests.add(List.of(voter, candidate, arguments[0]))) {
            Uninterruptibles.sleepUninterruptibly(1, TimeUnit.SECONDS);
          }
          return true;
        });
    cluster.stopReplica(leader);

    cluster.commitCommands((leader + 1) % 3);
    cluster.assertConfirmedCommands();
  }
}
