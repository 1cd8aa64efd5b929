package org.treeplan.migration.frozen.format7;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.treeplan.protocol.runtime.RefusedException.Reason;

/** The standalone gateways. A gateway is removed by revoking its key, and keeps its number. */
final class GatewayStore {
  private static final int MAX_GATEWAY_COUNT = 256;

  private final List<GatewayRecord> gateways;
  private final Predicate<String> isRevoked;

  GatewayStore(List<GatewayRecord> gateways, Predicate<String> isRevoked) {
    this.gateways = new ArrayList<>(gateways);
    this.isRevoked = isRevoked;
  }

  void addGateway(RegistryCommand.AddGateway command) {
    Checks.requireName("name", command.name());
    List<GatewayRecord> active = listActive();
    for (GatewayRecord other : active) {
      Reason.CONFLICT.require(
          !other.name().equals(command.name()) && !other.address().equals(command.address()),
          "gateway '%s' already exists at %s",
          other.name(),
          other.address());
    }
    Reason.CONFLICT.require(
        active.size() < MAX_GATEWAY_COUNT,
        "the limit of %d gateways is reached; remove one first",
        MAX_GATEWAY_COUNT);
    gateways.add(
        new GatewayRecord(
            gateways.size(), command.name(), command.address(), command.keyFingerprint()));
  }

  boolean hasKey(String keyFingerprint) {
    return gateways.stream().anyMatch(gateway -> gateway.keyFingerprint().equals(keyFingerprint));
  }

  List<GatewayRecord> listActive() {
    return gateways.stream().filter(gateway -> !isRevoked.test(gateway.keyFingerprint())).toList();
  }

  List<GatewayRecord> listAll() {
    return List.copyOf(gateways);
  }
}
