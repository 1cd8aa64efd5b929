package org.treeplan.testkit.simulation.check;

import java.util.BitSet;
import java.util.Map;
import java.util.TreeMap;
import org.treeplan.protocol.message.Message;
import org.treeplan.testkit.simulation.Observer;
import org.treeplan.testkit.simulation.Simulation;
import org.treeplan.testkit.simulation.Violation;

/** Checks that a run names the devices that malfunction, and no other home. */
public final class ContainmentChecker implements Observer {
  private final Simulation simulation;
  private final BitSet namedAgents = new BitSet();
  private final Map<Integer, String> expectedFaults = new TreeMap<>();

  ContainmentChecker(Simulation simulation) {
    this.simulation = simulation;
  }

  @Override
  public void onSend(int from, int to, Message message, byte[] bytes) {
    if (message instanceof Message.Heartbeat heartbeat) {
      for (int agent : heartbeat.health().faultyAgents()) {
        Violation.require(
            simulation.getDeviceFaults().isFaulty(agent),
            Violation.Invariant.CONTAINED,
            () -> "healthy agent " + agent + " is named as faulty");
        namedAgents.set(agent);
      }
    }
  }

  /** Requires that {@code agent} is named before the simulation ends. */
  public void expectNamed(int agent, String fault) {
    expectedFaults.put(agent, fault);
  }

  void checkNamed() {
    expectedFaults.forEach(
        (agent, fault) ->
            Violation.require(
                namedAgents.get(agent),
                Violation.Invariant.CONTAINED,
                () -> "agent " + agent + " is not named despite " + fault));
  }
}
