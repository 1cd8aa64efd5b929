package org.treeplan.node.raft;

import java.io.IOException;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.raftlog.RaftLog;
import org.treeplan.node.raft.ReplicaProtocol.ReadIndex;
import org.treeplan.node.raft.ReplicaProtocol.TermReport;

/**
 * Tells a reader which index it must apply to see every committed command, without a write. The
 * leader's commit index is that index if a quorum had no higher term after the read began. No clock
 * is involved. See journal/1304-reads-without-a-write.md. Thread-safe.
 */
record ReadIndexServer(LocalReplica replica, ReplicaClient client) {
  /** {@code reader} was created after the read began. Fails unless this replica leads. */
  CompletableFuture<ReadIndex> confirmReadIndex(TermReport reader) {
    try {
      TermReport leader = replica.getTermReport();
      RaftControl control = replica.getControl();
      boolean isLeader = replica.isLeaderReady();
      var readIndex = new ReadIndex(findLastCommittedChange(control.division().getRaftLog()));
      Voters voters = control.getVoters();
      if (!isLeader
          || control.getTerm() != leader.term()
          || reader.restoreId() != leader.restoreId()) {
        throw new IOException("replica " + leader.replica() + " does not lead the reader's log");
      }
      return confirmTerm(leader, reader, voters).thenApply(confirmed -> readIndex);
    } catch (IOException | IllegalStateException e) {
      return CompletableFuture.failedFuture(e);
    }
  }

  /** Followers learn that Ratis's own last entry is committed only with the next heartbeat. */
  private static long findLastCommittedChange(RaftLog log) throws IOException {
    long index = log.getLastCommittedIndex();
    LogEntryProto entry;
    while ((entry = log.get(index)) != null && entry.hasMetadataEntry()) {
      index--;
    }
    return index;
  }

  private CompletableFuture<?> confirmTerm(TermReport leader, TermReport reader, Voters voters) {
    var confirmation = new CompletableFuture<Boolean>();
    Set<Integer> confirmed = ConcurrentHashMap.newKeySet();
    Consumer<TermReport> counter =
        report -> {
          if (report.restoreId() == leader.restoreId()
              && report.term() <= leader.term()
              && confirmed.add(report.replica())
              && voters.isQuorum(confirmed)) {
            confirmation.complete(true);
          }
        };
    counter.accept(leader);
    counter.accept(reader);
    if (!confirmation.isDone()) {
      voters.streamPeers().forEach(client::addPeer);
      var unused =
          CompletableFuture.allOf(
                  voters.listNumbers().stream()
                      .filter(number -> number != leader.replica() && number != reader.replica())
                      .map(number -> client.getTerm(number, leader).thenAccept(counter))
                      .toArray(CompletableFuture<?>[]::new))
              .whenComplete(
                  (done, failure) ->
                      confirmation.completeExceptionally(
                          new IOException("no quorum confirmed term " + leader.term())));
    }
    return confirmation;
  }
}
