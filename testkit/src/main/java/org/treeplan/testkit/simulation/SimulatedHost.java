package org.treeplan.testkit.simulation;

import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.treeplan.protocol.host.HostEnvironment;
import org.treeplan.protocol.host.HostNode;
import org.treeplan.protocol.host.Instruction;
import org.treeplan.protocol.host.InstructionFinder;
import org.treeplan.protocol.host.KnownRounds;
import org.treeplan.protocol.member.AgentIdentity;
import org.treeplan.protocol.member.ServedPlan;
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

  public Optional<Instruction> findInstruction(AgentIdentity identity, String date) {
    KnownRounds rounds = disk.getRounds(date);
    return new InstructionFinder(identity, disk, date, rounds, ServedPlan.NONE)
        .findInstruction(rounds.findInForce(simulation.getWallClockMillis()));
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

  void notifyPlans(int agent, String date) {
    if (node != null) {
      node.notifyPlans(agent, date);
    }
  }
}
