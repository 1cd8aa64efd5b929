package org.treeplan.testkit.simulation;

import java.util.Arrays;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.treeplan.protocol.host.HostEnvironment;
import org.treeplan.protocol.host.HostNode;
import org.treeplan.protocol.host.Instruction;
import org.treeplan.protocol.host.KnownRound;
import org.treeplan.protocol.host.RoundReader;
import org.treeplan.protocol.member.AgentIdentity;
import org.treeplan.protocol.member.Candidates;
import org.treeplan.protocol.member.FollowRule;
import org.treeplan.protocol.member.MeterReadings;
import org.treeplan.protocol.message.Message;

/** A machine that runs the real {@link HostNode}. */
public final class SimulatedHost extends Machine {
  private final PlanDisk disk = new PlanDisk();
  private @Nullable HostNode node;

  SimulatedHost(Simulation simulation, int host) {
    super(simulation, host);
  }

  public PlanDisk getDisk() {
    return disk;
  }

  public HostNode getNode() {
    return Objects.requireNonNull(node);
  }

  /** Returns empty if the host knows no round of {@code date}, or has no plan. */
  public Optional<Instruction> findInstruction(AgentIdentity identity, String date) {
    return findRoundInForce(date)
        .flatMap(
            round -> new RoundReader(round, disk.getRounds(date), disk).findInstruction(identity));
  }

  /** Returns the plan that {@code agent} follows. It must have plans. */
  public int[] getFollowedWatts(int agent, String date) {
    return findInstruction(simulation.getPopulation().getIdentity(agent), date)
        .map(instruction -> instruction.plan().watts())
        .orElseGet(
            () -> {
              Candidates candidates = disk.findCandidates(agent, date).orElseThrow();
              return candidates.plans().getWatts(FollowRule.findStartIndex(candidates));
            });
  }

  public Optional<KnownRound> findRoundInForce(String date) {
    return disk.getRounds(date).findInForce(simulation.getWallClockMillis());
  }

  /**
   * Lets the first {@code slotCount} slots of {@code date} elapse under the present instructions.
   */
  public void recordElapsedSlots(String date, int slotCount) {
    for (int agent : streamAgents().toArray()) {
      int[] served = disk.getServedWatts(agent, date);
      if (served.length < slotCount && !disk.getVersions(agent, date).isEmpty()) {
        int[] watts = Arrays.copyOf(getFollowedWatts(agent, date), slotCount);
        System.arraycopy(served, 0, watts, 0, served.length);
        disk.setServedWatts(agent, date, watts);
      }
    }
  }

  public IntStream streamAgents() {
    return simulation.getShape().streamAgents(getPeer());
  }

  @Override
  boolean hasStarted() {
    return node != null;
  }

  @Override
  void startNode() {
    HostEnvironment environment =
        new HostEnvironment(
            getProcess(),
            simulation.getNetwork().createEndpoint(this),
            simulation.getRandom().split(),
            simulation.getCryptography(),
            disk,
            disk::findReadings,
            disk,
            simulation.getAgentFaults(),
            simulation.getDrops());
    node =
        new HostNode(environment, getPeer(), streamAgents().mapToObj(this::getIdentity).toList());
    node.start();
  }

  @Override
  void receive(int from, Message message) {
    getNode().receive(from, message);
  }

  @Override
  void onDisconnected(int peer) {
    if (node != null) {
      node.onDisconnected(peer);
    }
  }

  private AgentIdentity getIdentity(int agent) {
    return simulation.getDeviceFaults().hasWrongSecret(agent)
        ? simulation.getPopulation().createIdentityWithWrongSecret(agent)
        : simulation.getPopulation().getIdentity(agent);
  }

  /** Stores {@code readings}, and tells a running host. */
  public void submitReadings(int agent, String date, MeterReadings readings) {
    disk.storeReadings(agent, date, readings);
    if (node != null) {
      node.notifyReadings(agent, date);
    }
  }

  void notifyPlans(int agent, String date) {
    if (node != null) {
      node.notifyPlans(agent, date);
    }
  }
}
