package org.treeplan.protocol.registry;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;

class GatewayStoreTest {
  private static final RegistryCommand ADD =
      new RegistryCommand.AddGateway("north", "a.example:7420", "key-1");

  private final Registry registry = new Registry();

  @Test
  void aRemovedGatewayStaysRemovedAfterASnapshotAndKeepsItsNumber() {
    registry.apply(ADD, 0);
    registry.apply(new RegistryCommand.RevokeKey("key-1"), 0);

    Registry restored = new Registry(registry.createSnapshot());
    restored.apply(ADD, 0);
    restored.apply(new RegistryCommand.AddGateway("north", "a.example:7420", "key-2"), 0);

    assertThat(restored.listGateways())
        .containsExactly(new GatewayRecord(1, "north", "a.example:7420", "key-2"));
    assertThat(restored.getRevocationHash()).isEqualTo(1);
  }

  @Test
  void refusesAnAddressThatIsInUse() {
    registry.apply(ADD, 0);
    assertThatThrownBy(
            () ->
                registry.apply(
                    new RegistryCommand.AddGateway("south", "a.example:7420", "key-2"), 0))
        .hasMessage("gateway 'north' already exists at a.example:7420");
  }
}
