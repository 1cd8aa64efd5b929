package org.treeplan.node.raft;

import java.util.Comparator;
import java.util.concurrent.CompletionException;
import org.apache.ratis.proto.RaftProtos.CommitInfoProto;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.DivisionInfo;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides whether this replica may lead. It may not while its disk is slow, or while it is no
 * voter, in which case Ratis would stop at its first election. Called from one thread.
 */
final class Candidacy {
  private static final Logger LOG = LoggerFactory.getLogger(Candidacy.class);

  private final int localIndex;
  private final LocalReplica replica;
  private final RaftControl control;
  private final FlushWatchdog flushWatchdog;
  private boolean isPaused;

  Candidacy(int localIndex, LocalReplica replica, RaftControl control) {
    this.localIndex = localIndex;
    this.replica = replica;
    this.control = control;
    flushWatchdog = new FlushWatchdog(control.division());
  }

  /** Must be called every {@link FlushWatchdog#CHECK_INTERVAL_MILLIS}. */
  void updateCandidacy() {
    boolean isDiskSlow = flushWatchdog.checkDiskIsSlow();
    replica.setDiskStalled(flushWatchdog.checkDiskIsStalled());
    Voters voters = control.getVoters();
    // After installing a snapshot, Ratis can fall back to a configuration from before it.
    boolean isVoter = voters.isCurrent(localIndex) && voters.index() >= replica.getVoters().index();
    DivisionInfo info = control.division().getInfo();
    try {
      boolean mustPause = isDiskSlow || !isVoter;
      if (mustPause != isPaused) {
        control.setElectionsPaused(mustPause).join();
        // A replica that became a candidate during the pause has no election timer.
        isPaused = mustPause || (info.isCandidate() && !control.raiseTerm(control.getTerm() + 1));
      }
      if (isDiskSlow && info.isLeader()) {
        LOG.warn("The leader hands over: its disk is slower than a majority's. Check this disk.");
        // In an open election, this replica could catch up and win again.
        if (control
            .transferLeadership(findSuccessor(voters))
            .handle((done, failure) -> failure != null)
            .join()) {
          control.transferLeadership(null).join();
        }
      }
    } catch (CompletionException e) {
      LOG.debug("Ratis refused a request, which the next call repeats", e);
    }
  }

  /** Returns the other voter with the highest commit index, or null. */
  private @Nullable RaftPeerId findSuccessor(Voters voters) {
    return control.division().getCommitInfos().stream()
        .sorted(Comparator.comparingLong(CommitInfoProto::getCommitIndex).reversed())
        .map(info -> LocalReplica.getReplicaIndex(RaftPeerId.valueOf(info.getServer().getId())))
        .filter(number -> number != localIndex && voters.isCurrent(number))
        .findFirst()
        .map(LocalReplica::getPeerId)
        .orElse(null);
  }
}
