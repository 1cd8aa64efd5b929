package org.treeplan.testkit.privacy;

import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import org.treeplan.protocol.runtime.Peers;
import org.treeplan.testkit.simulation.ClusterShape;

/**
 * Maps machines and keys to the parties that control them. The operator has all replicas and
 * gateways. Beside enrolled homes it also has the stand-ins, with their secrets and plans. Without
 * enrolled homes, each stand-in host is audited as a party.
 */
final class Parties {
  static final int OPERATOR = -1;

  private final ClusterShape shape;
  private final Map<ByteBuffer, Integer> partiesByKey = new HashMap<>();

  Parties(ClusterShape shape) {
    this.shape = shape;
  }

  static String describeParty(int party) {
    return party == OPERATOR ? "the operator" : "host " + party;
  }

  int getParty(int peer) {
    return !Peers.isHost(peer) || (shape.enrolledCount() > 0 && peer < shape.getFirstEnrolledHost())
        ? OPERATOR
        : peer;
  }

  boolean isEnrolled(int agent) {
    return shape.getHost(agent) >= shape.getFirstEnrolledHost();
  }

  boolean isKnownToOperator(int agent) {
    return getParty(shape.getHost(agent)) == OPERATOR;
  }

  void recordKey(int host, byte[] publicKey) {
    partiesByKey.putIfAbsent(ByteBuffer.wrap(publicKey), getParty(host));
  }

  /** A key that no host has announced can only come from the operator. */
  int getKeyOwner(byte[] publicKey) {
    return partiesByKey.getOrDefault(ByteBuffer.wrap(publicKey), OPERATOR);
  }
}
