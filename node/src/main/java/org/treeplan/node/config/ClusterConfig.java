package org.treeplan.node.config;

import java.time.ZoneId;
import java.util.List;
import org.treeplan.core.validation.Arguments;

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
    Arguments.requirePresent("time_zone", timeZone);
    Arguments.requirePresent("replicas", replicas);
    Arguments.requirePositive("the number of replicas", replicas.size());
    Arguments.requirePositive("slot_seconds", slotSeconds);
  }

  public List<Endpoint> listApiAddresses() {
    return replicas.stream().map(Replica::apiAddress).toList();
  }

  /**
   * Returns the name of {@code address} for a certificate, or none if its holder could pose as a
   * replica with it.
   */
  public List<String> listCertifiableNames(Endpoint address) {
    return listApiAddresses().stream()
            .map(Endpoint::host)
            .anyMatch(address.host()::equalsIgnoreCase)
        ? List.of()
        : List.of(address.host());
  }
}
