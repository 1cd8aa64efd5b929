package org.treeplan.node.raft;

import java.util.Set;
import org.treeplan.node.raft.ReplicaProtocol.History;
import org.treeplan.node.raft.ReplicaProtocol.LogCondition;
import org.treeplan.node.raft.ReplicaProtocol.LogPosition;
import org.treeplan.node.raft.ReplicaProtocol.LogSummary;
import org.treeplan.node.raft.ReplicaProtocol.VoterChange;

/**
 * Detects a sole voter that continues an outdated log. It is its own quorum, so it can start on an
 * old copy, on an old backup or with a new format after the ledger has gained other voters. Its
 * terms and indexes then compete with the ledger's, but the entry that made it the sole voter stays
 * earlier than the ledger's next change. See journal/2200-ledger-identity.md.
 */
final class SoleVoterRule {
  private SoleVoterRule() {}

  /** Returns whether {@code other} proves that the ledger has moved on from {@code log}. */
  static boolean isSuperseded(int replica, LogSummary log, LogSummary other) {
    if (!log.voters().filter(voters -> voters.isSoleVoter(replica)).isPresent()
        || log.lastChange().filter(change -> !change.voters().isSoleVoter(replica)).isPresent()
        || other.condition() != LogCondition.INTACT
        || other.history().isPending()
        || other.lastChange().filter(change -> excludesSoleVoter(change, replica)).isEmpty()) {
      return false;
    }
    int order = Long.compare(other.history().getPrecedence(), log.history().getPrecedence());
    // A restore with --replicas starts a ledger of its own, which ends only those of its replicas.
    return order == 0
        ? !isUnorderedRestore(log.history(), other.history())
            && getChangePosition(other).compareTo(getChangePosition(log)) > 0
        : order > 0 && other.namesReplica(replica);
  }

  /**
   * An earlier release recorded neither when it started a restore, nor whether with {@code
   * --replicas}. Only a backup without such a list that this release starts is known to be
   * unconfirmed.
   */
  private static boolean isUnorderedRestore(History history, History other) {
    return history.getPrecedence() == 0
        && !history.equals(other)
        && !history.isUnconfirmed()
        && !(history.isPending() && history.restoredReplicas().isEmpty());
  }

  /** The entry that adds a second voter proves nothing: the first may have lost it in a crash. */
  private static boolean excludesSoleVoter(VoterChange change, int replica) {
    Voters voters = change.voters();
    return !voters.listNumbers().equals(Set.of(replica))
        && !(voters.previous().size() == 1 && voters.isPrevious(replica));
  }

  private static LogPosition getChangePosition(LogSummary log) {
    return log.lastChange().map(VoterChange::getPosition).orElse(LogPosition.EMPTY);
  }
}
