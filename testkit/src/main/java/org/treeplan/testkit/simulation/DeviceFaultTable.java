package org.treeplan.testkit.simulation;

import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.function.UnaryOperator;
import org.treeplan.protocol.message.Call;
import org.treeplan.protocol.message.Message;
import org.treeplan.protocol.runtime.Peers;

/** The devices that malfunction. Observers see a device's output before it is damaged. */
public final class DeviceFaultTable {
  private final BitSet faultyAgents = new BitSet();
  private final BitSet wrongSecretAgents = new BitSet();
  private final Map<Integer, UnaryOperator<Message>> damagesByAgent = new HashMap<>();

  DeviceFaultTable() {}

  /** Returns the agent that has computed {@code message}, which a host sends. */
  public static OptionalInt findSender(Message message) {
    if (message instanceof Message.MemberAnswer answer) {
      return OptionalInt.of(answer.member().agent());
    }
    return message instanceof Message.Forwarded forwarded
            && forwarded.call() instanceof Call.RoleResponse response
        ? OptionalInt.of(response.sender().agent())
        : OptionalInt.empty();
  }

  /** Permits the run to name and exclude {@code agent}. */
  public void markFaulty(int agent) {
    faultyAgents.set(agent);
  }

  public boolean isFaulty(int agent) {
    return faultyAgents.get(agent);
  }

  /** Applies from the next start of the agent's host. */
  public void replaceSecret(int agent) {
    markFaulty(agent);
    wrongSecretAgents.set(agent);
  }

  /** Passes every answer and role response of {@code agent} through {@code damage}. */
  public void damageOutput(int agent, UnaryOperator<Message> damage) {
    markFaulty(agent);
    damagesByAgent.put(agent, damage);
  }

  boolean hasWrongSecret(int agent) {
    return wrongSecretAgents.get(agent);
  }

  /** Returns what leaves {@code peer} instead of {@code message}, if its sender is damaged. */
  Optional<Message> applyDamage(int peer, Message message) {
    if (damagesByAgent.isEmpty() || !Peers.isHost(peer)) {
      return Optional.empty();
    }
    return Optional.ofNullable(damagesByAgent.get(findSender(message).orElse(-1)))
        .map(damage -> damage.apply(message));
  }
}
