package org.treeplan.node.ledgerapi;

import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import org.treeplan.node.raft.ReplicaHealth;

/**
 * Names each replica that does not serve, sync or vote, what that means for the ledger, and the
 * next step.
 */
final class ReplicaWarnings {
  private ReplicaWarnings() {}

  static List<Warning> listWarnings(List<ReplicaHealth> replicas) {
    List<ReplicaHealth> voters = replicas.stream().filter(ReplicaHealth::isVoter).toList();
    boolean hasQuorum =
        2 * voters.stream().filter(ReplicaHealth::isServing).count() > voters.size();
    // Without a quorum, a recovering replica waits for an answer from every other voter.
    boolean isRecoveryBlocked =
        !hasQuorum
            && replicas.stream()
                .anyMatch(replica -> replica.role() == ReplicaHealth.Role.RECOVERING);
    return replicas.stream()
        .filter(
            replica -> !replica.isServing() || !replica.isVoter() || !replica.detail().isEmpty())
        .sorted(Comparator.comparing(ReplicaHealth::role).reversed())
        .map(replica -> createWarning(replica, hasQuorum, isRecoveryBlocked))
        .toList();
  }

  private static Warning createWarning(
      ReplicaHealth replica, boolean hasQuorum, boolean isRecoveryBlocked) {
    String subject = "Replica " + replica.index();
    if (replica.isServing() && !replica.detail().isEmpty()) {
      return new Warning(
          "replica_not_serving",
          subject + " confirms no writes, so the ledger tolerates fewer failures.",
          "It reports: " + replica.detail() + ".",
          null);
    }
    if (replica.isServing()) {
      return new Warning(
          "replica_not_serving",
          subject + " does not vote yet, so the ledger tolerates fewer failures.",
          "It votes once it has caught up; if this persists, check its disk and its network.",
          null);
    }
    if (replica.role() != ReplicaHealth.Role.UNREACHABLE) {
      String state = replica.role().name().toLowerCase(Locale.ROOT);
      return new Warning(
          "replica_not_serving",
          subject + " is not serving (" + state + ").",
          "It reports: " + replica.detail() + ".",
          null);
    }
    String nextStep = "Start or reconnect it, with an empty data directory if its disk is lost.";
    return isRecoveryBlocked && replica.isVoter()
        ? new Warning(
            "replica_blocks_recovery",
            subject + " is unreachable and blocks the recovery of the ledger.",
            nextStep,
            null)
        : new Warning(
            "replica_unreachable",
            subject + " is unreachable" + (hasQuorum ? "." : ", and the ledger has no quorum."),
            nextStep,
            null);
  }
}
