package org.treeplan.node.raft;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;

/**
 * Has a stopped voter demoted at once, if this replica's stop would end the quorum. The next boot
 * then need not wait for that one, which could not recover without this replica anyway. A voter
 * that is only paused or partitioned would restore the quorum, and keeps its vote. See
 * journal/1303-demotion.md.
 */
record ShutdownPreparer(int localIndex, LocalReplica replica, ReplicaClient client) {
  /** Covers an election. After it, the next boot waits for every voter. */
  private static final Duration TIMEOUT = Duration.ofSeconds(6);

  private static final long RETRY_INTERVAL_MILLIS = 50;

  void prepareShutdown() throws InterruptedException {
    long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
    while (replica.getHealth().isRunningRaft() && System.nanoTime() - deadlineNanos < 0) {
      Voters voters = replica.getVoters();
      if (!voters.isCurrent(localIndex) || !(voters.allowsDemotion() || voters.isChanging())) {
        return;
      }
      Set<Integer> running =
          VoterManager.listRunning(
              client.pollMembers(List.of(), voters).join().values(),
              replica.summarizeLog().history());
      List<Integer> silent =
          voters.listNumbers().stream().filter(number -> !running.contains(number)).toList();

      boolean hasQuorum = voters.isQuorum(running);
      running.remove(localIndex);
      if (!hasQuorum || voters.isQuorum(running)) {
        return;
      }
      Optional<Integer> stopped = silent.stream().filter(client::isConnectionRefused).findFirst();
      if (stopped.isEmpty()) {
        return;
      }
      OptionalInt leader = replica.findLeader();
      if (leader.isPresent() && client.requestDemotion(leader.getAsInt(), stopped.get())) {
        return;
      }
      Thread.sleep(RETRY_INTERVAL_MILLIS);
    }
  }
}
