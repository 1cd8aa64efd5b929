package org.treeplan.node.config;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.time.ZoneId;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.treeplan.core.validation.Arguments;
import org.treeplan.protocol.registry.ReplicaRecord;

/**
 * The settings that every process of a cluster shares.
 *
 * @param replicas in number order; one without a number has its index as the number
 * @param timeZone defines the delivery days
 */
public record ClusterConfig(List<Replica> replicas, ZoneId timeZone, int slotSeconds) {
  /** The three addresses of a ledger replica: HTTPS, hosts' connections and replication. */
  public record Replica(
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Integer number,
      Endpoint apiAddress,
      Endpoint transportAddress,
      Endpoint raftAddress) {
    public static final int DEFAULT_PORT = 7400;

    public Replica {
      Arguments.requirePresent("api_address", apiAddress);
      Arguments.requirePresent("transport_address", transportAddress);
      Arguments.requirePresent("raft_address", raftAddress);
    }

    public Replica(Endpoint apiAddress, Endpoint transportAddress, Endpoint raftAddress) {
      this(null, apiAddress, transportAddress, raftAddress);
    }

    /** Returns a replica with three consecutive ports from {@code host[:port]}. */
    public static Replica parse(String text) {
      List<Endpoint> endpoints = Endpoint.parseRange(text, DEFAULT_PORT, 3);
      var replica = new Replica(endpoints.get(0), endpoints.get(1), endpoints.get(2));
      replica.requireDialableHosts();
      return replica;
    }

    /** Throws unless HTTPS clients and Ratis accept the hosts. */
    public void requireDialableHosts() {
      for (Endpoint address : List.of(apiAddress, raftAddress)) {
        address.requireUrlHost();
        if (address.host().contains(":")) {
          throw new IllegalArgumentException(
              "a replica has the IPv6 address "
                  + address
                  + ", expected a DNS name or an IPv4 address");
        }
      }
    }

    public static Replica of(ReplicaRecord replica) {
      return new Replica(
          replica.number(),
          Endpoint.parse(replica.apiAddress()),
          Endpoint.parse(replica.transportAddress()),
          Endpoint.parse(replica.raftAddress()));
    }

    public ReplicaRecord toRecord(int defaultNumber) {
      return new ReplicaRecord(
          Objects.requireNonNullElse(number, defaultNumber),
          apiAddress.toString(),
          transportAddress.toString(),
          raftAddress.toString());
    }
  }

  public ClusterConfig {
    Arguments.requirePresent("time_zone", timeZone);
    Arguments.requirePresent("replicas", replicas);
    Arguments.requirePositive("the number of replicas", replicas.size());
    Arguments.requirePositive("slot_seconds", slotSeconds);
  }

  public List<ReplicaRecord> listReplicaRecords() {
    return IntStream.range(0, replicas.size())
        .mapToObj(index -> replicas.get(index).toRecord(index))
        .toList();
  }

  /** Returns these settings with the {@code current} replicas, if that list is not empty. */
  public ClusterConfig withReplicas(List<ReplicaRecord> current) {
    return current.isEmpty()
        ? this
        : new ClusterConfig(current.stream().map(Replica::of).toList(), timeZone, slotSeconds);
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
