package org.treeplan.protocol.registry;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.treeplan.protocol.runtime.Peers;
import org.treeplan.protocol.runtime.RefusedException.Reason;

/**
 * The replicas of the ledger, whether or not they vote at the moment.
 *
 * @param replicas in number order; empty until the first change, while every configuration file
 *     lists the same replicas
 * @param nextNumber exceeds the number of every replica that has ever been listed
 */
public record ReplicaSet(List<ReplicaRecord> replicas, int nextNumber) {
  public static final int MAX_REPLICA_COUNT = 9;

  static final ReplicaSet UNCHANGED = new ReplicaSet(List.of(), 0);

  public ReplicaSet {
    replicas = List.copyOf(replicas);
  }

  /**
   * Returns this set, or one of the {@code configured} replicas if there has been no change. Their
   * numbers count as used in either case, since a restore can drop them before any other change.
   */
  public ReplicaSet orElse(List<ReplicaRecord> configured) {
    return withReplicas(configured).withReplicas(replicas.isEmpty() ? configured : replicas);
  }

  ReplicaSet applyChange(RegistryCommand.ChangeReplicas change) {
    Reason.CONFLICT.require(!change.next().isEmpty(), "the last replica cannot be removed");
    if (change.next().equals(replicas)) {
      return this;
    }
    if (change.previous().isEmpty()) {
      return withReplicas(change.next());
    }
    ReplicaSet current = orElse(change.previous());
    Reason.CONFLICT.require(
        current.replicas.equals(change.previous())
            && change.next().stream()
                .allMatch(
                    replica ->
                        replica.number() >= current.nextNumber
                            || current.replicas.contains(replica)),
        "another request has changed the replicas; list them and try again");
    Reason.CONFLICT.require(
        change.next().size() <= Math.max(MAX_REPLICA_COUNT, change.previous().size()),
        "the limit of %d replicas is reached; remove one first",
        MAX_REPLICA_COUNT);
    Set<String> addresses = new HashSet<>();
    for (ReplicaRecord replica : change.next()) {
      Reason.CONFLICT.require(
          Peers.isReplica(-1 - replica.number()),
          "replica number %d exceeds the range of replica numbers",
          replica.number());
      for (String address :
          List.of(replica.apiAddress(), replica.transportAddress(), replica.raftAddress())) {
        Reason.CONFLICT.require(
            addresses.add(address), "address %s already belongs to a replica", address);
      }
    }
    return current.withReplicas(change.next());
  }

  private ReplicaSet withReplicas(List<ReplicaRecord> next) {
    return new ReplicaSet(
        next,
        next.stream().mapToInt(replica -> replica.number() + 1).reduce(nextNumber, Math::max));
  }
}
