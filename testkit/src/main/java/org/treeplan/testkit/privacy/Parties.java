package org.treeplan.testkit.privacy;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.IntStream;
import org.treeplan.protocol.runtime.Peers;
import org.treeplan.testkit.simulation.ClusterShape;
import org.treeplan.testkit.simulation.Population;
import org.treeplan.testkit.simulation.Simulation;
import org.treeplan.testkit.simulation.check.RunTruth;

/**
 * Maps machines and keys to the parties that control them. The operator has all replicas and
 * gateways. Beside enrolled homes it also has the stand-ins, with their secrets and plans. Without
 * enrolled homes, each stand-in host is audited as a party.
 */
final class Parties {
  static final int OPERATOR = -1;

  /** The specified RMS above which a site may be opened alone, kept apart from the product's. */
  private static final double MAX_PROTECTED_RMS_WATTS = 25_000;

  private final ClusterShape shape;
  private final Population population;
  private final Map<ByteBuffer, Integer> partiesByKey = new HashMap<>();

  Parties(Simulation simulation) {
    shape = simulation.getShape();
    population = simulation.getPopulation();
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

  /** Returns whether {@code agent} has submitted a plan for that run's date that no sum hides. */
  boolean isExposed(int agent, RunTruth run) {
    return isEnrolled(agent)
        && population.getSubmittedPlans().getVersions(agent, run.getRequest().date()).stream()
            .flatMap(plans -> IntStream.range(0, plans.getPlanCount()).mapToObj(plans::getWatts))
            .anyMatch(
                watts ->
                    Arrays.stream(watts).asDoubleStream().map(value -> value * value).sum()
                        > MAX_PROTECTED_RMS_WATTS * MAX_PROTECTED_RMS_WATTS * watts.length);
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
