package org.treeplan.testkit.simulation;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.function.IntToLongFunction;
import java.util.random.RandomGenerator;
import org.treeplan.cli.generate.HomeGenerator;
import org.treeplan.core.calendar.StandardProfile;
import org.treeplan.core.plan.PlanSet;
import org.treeplan.protocol.crypto.Cryptography;
import org.treeplan.protocol.ledger.LedgerState;
import org.treeplan.protocol.member.AgentIdentity;
import org.treeplan.protocol.registry.AgentTable;
import org.treeplan.protocol.registry.Fingerprints;
import org.treeplan.protocol.registry.Registry;
import org.treeplan.protocol.registry.RegistryCommand;

/**
 * The ground truth: every agent's secret and every plan set that it has submitted. An agent's
 * number equals its roster index.
 */
public final class Population {
  private final long seed;
  private final Set<Integer> privateSites = new HashSet<>();
  private final ClusterShape shape;
  private final List<IntFunction<AgentIdentity>> identityFactories = new ArrayList<>();
  private final Map<Integer, Integer> minMoversFloors = new HashMap<>();
  private final Map<Integer, Integer> powerLimitWatts = new HashMap<>();
  private final List<AgentTable.Row> enrollments = new ArrayList<>();
  private final PlanDisk submittedPlans = new PlanDisk();
  private final Set<List<Object>> optOuts = new HashSet<>();
  private final Registry.Snapshot registry;

  Population(
      ClusterShape shape,
      int spareHostCount,
      Optional<IntToLongFunction> declaredWattHours,
      Cryptography cryptography,
      RandomGenerator random) {
    this.shape = shape;
    seed = random.nextLong();
    for (int agent = 0; agent < shape.agentCount(); agent++) {
      byte[] secret = new byte[AgentIdentity.SECRET_BYTES];

      random.nextBytes(secret);

      int number = agent;
      identityFactories.add(
          floor ->
              new AgentIdentity(
                  number,
                  secret,
                  floor,
                  powerLimitWatts.getOrDefault(number, PlanSet.MAX_WATTS),
                  !privateSites.contains(number)));
      byte[] publicKey = getIdentity(agent).computePublicKey(cryptography);
      enrollments.add(
          new AgentTable.Row(
              formatAgentId(agent),
              publicKey,
              declaredWattHours.isPresent()
                  ? declaredWattHours.get().applyAsLong(agent)
                  : StandardProfile.estimateDailyWattHours(generatePlans(agent, 0).getWatts(0))));
    }
    Registry enrolled = new Registry();
    for (int host = 0; host < shape.hostCount() - spareHostCount; host++) {
      enrolled.apply(
          createHostCommand(host, shape.streamAgents(host).mapToObj(enrollments::get).toList()), 0);
    }
    registry = enrolled.createSnapshot();
  }

  public RegistryCommand createHostCommand(int host, List<AgentTable.Row> agents) {
    String name = "host-" + host;
    return new RegistryCommand.AddHost(
        name,
        shape.isBehindNat(host) ? Optional.empty() : Optional.of(name + ".invalid:7400"),
        Fingerprints.hashToken(name),
        AgentTable.of(agents).withFloor(1));
  }

  public static String formatAgentId(int agent) {
    return "agent-" + agent;
  }

  public AgentIdentity getIdentity(int agent) {
    return identityFactories.get(agent).apply(minMoversFloors.getOrDefault(agent, 1));
  }

  public AgentIdentity createIdentityWithWrongSecret(int agent) {
    return new AgentIdentity(
        agent, new byte[AgentIdentity.SECRET_BYTES], 1, PlanSet.MAX_WATTS, true);
  }

  /** Sets an agent's privacy floor, which applies from the next start of its host. */
  public void setMinMoversFloor(int agent, int floor) {
    minMoversFloors.put(agent, floor);
  }

  /** Sets the power limit that an agent announces from the next start of its host. */
  public void setPowerLimitWatts(int agent, int watts) {
    powerLimitWatts.put(agent, watts);
  }

  /** Makes {@code agent} withhold plans that are too large to hide, from its next start. */
  public void declineExposure(int agent) {
    privateSites.add(agent);
  }

  /** Returns whether {@code agent} may refuse a run with {@code minMovers}, or withhold plans. */
  public boolean mayRefuse(int agent, int minMovers) {
    return minMoversFloors.getOrDefault(agent, 1) > minMovers || privateSites.contains(agent);
  }

  public AgentTable.Row getEnrollment(int agent) {
    return enrollments.get(agent);
  }

  /** Returns all submissions, including those that a host's disk has lost. */
  public PlanDisk getSubmittedPlans() {
    return submittedPlans;
  }

  /**
   * Returns a synthetic home at the cluster's slot count. Each {@code revision} reorders its plans
   * and lowers them by 1 W.
   */
  public PlanSet generatePlans(int agent, int revision) {
    PlanSet home = HomeGenerator.generateHome(seed, agent);
    int[][] watts = new int[home.getPlanCount()][shape.slotCount()];
    long[] localCosts = new long[watts.length];
    for (int plan = 0; plan < watts.length; plan++) {
      int[] source = home.getWatts(plan);
      int index = (plan + revision) % watts.length;
      Arrays.setAll(
          watts[index], slot -> source[slot * source.length / shape.slotCount()] - revision);
      localCosts[index] = home.getLocalCost(plan);
    }
    return new PlanSet(watts, localCosts, revision % watts.length);
  }

  /** Returns whether {@code agent} has opted out of the ISO {@code date} at any time. */
  public boolean hasEverOptedOut(int agent, String date) {
    return optOuts.contains(List.of(agent, date));
  }

  void recordOptOut(int agent, String date) {
    optOuts.add(List.of(agent, date));
  }

  LedgerState createLedgerState() {
    return new LedgerState(new Registry(registry), shape.getFirstEnrolledHost());
  }
}
