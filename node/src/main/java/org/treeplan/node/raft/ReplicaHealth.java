package org.treeplan.node.raft;

/**
 * One replica's state, for monitoring only.
 *
 * @param detail why the replica is not serving or syncing, and what the operator should do;
 *     otherwise empty
 */
public record ReplicaHealth(
    int index,
    String address,
    Role role,
    long term,
    long appliedIndex,
    String detail,
    boolean isVoter) {
  /** {@code CANDIDATE} means that Raft is running and the replica knows no leader. */
  public enum Role {
    LEADER,
    FOLLOWER,
    CANDIDATE,
    RECOVERING,
    FAILED,
    UNREACHABLE
  }

  /** Describes a voter. */
  public ReplicaHealth(
      int index, String address, Role role, long term, long appliedIndex, String detail) {
    this(index, address, role, term, appliedIndex, detail, true);
  }

  ReplicaHealth withVoter(boolean votes) {
    return new ReplicaHealth(index, address, role, term, appliedIndex, detail, votes);
  }

  public boolean isServing() {
    return role == Role.LEADER || role == Role.FOLLOWER;
  }

  public boolean isRunningRaft() {
    return isServing() || role == Role.CANDIDATE;
  }
}
