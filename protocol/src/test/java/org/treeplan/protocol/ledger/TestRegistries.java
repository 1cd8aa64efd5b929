package org.treeplan.protocol.ledger;

import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.treeplan.protocol.member.AgentIdentity;
import org.treeplan.protocol.registry.AgentTable;
import org.treeplan.protocol.registry.Registry;
import org.treeplan.protocol.registry.RegistryCommand;

/** Registries in which host {@code h} has the agents from {@code home<30 h>} on. */
final class TestRegistries {
  private TestRegistries() {}

  /** Returns three hosts of 30 agents each. */
  static Registry createRegistry(long dailyWattHours) {
    Registry registry = new Registry();
    for (int host = 0; host < 3; host++) {
      registry.apply(createHost(host, 30, dailyWattHours), 0);
    }
    return registry;
  }

  static RegistryCommand createHost(int host, int agentCount, long dailyWattHours) {
    List<AgentTable.Row> rows =
        IntStream.range(30 * host, 30 * host + agentCount)
            .mapToObj(
                agent ->
                    new AgentTable.Row(
                        "home" + agent,
                        AgentIdentity.derivePublicKey(new byte[] {(byte) agent}),
                        dailyWattHours))
            .toList();
    return new RegistryCommand.AddHost(
        "host" + host, Optional.of("localhost:700" + host), "key" + host, AgentTable.of(rows));
  }
}
