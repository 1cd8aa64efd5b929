package org.treeplan.node.config;

import java.time.ZoneId;
import java.util.List;

/**
 * The settings that every process of a cluster shares.
 *
 * @param replicas in replica index order
 * @param timeZone defines the delivery days
 */
public record ClusterConfig(List<Replica> replicas, ZoneId timeZone, int slotSeconds) {
  /** The three addresses of a ledger replica: HTTPS, hosts' connections and replication. */
  public record Replica(Endpoint apiAddress, Endpoint transportAddress, Endpoint raftAddress) {}

  public ClusterConfig {
    ConfigFiles.requireField("time_zone", timeZone);
    ConfigFiles.requireField("replicas", replicas);
    ConfigFiles.requirePositive("the number of replicas", replicas.size());
    ConfigFiles.requirePositive("slot_seconds", slotSeconds);
  }

  public List<Endpoint> listApiAddresses() {
    return replicas.stream().map(Replica::apiAddress).toList();
  }
}
