package org.treeplan.protocol.registry;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ReplicaSetTest {
  private final Registry registry = new Registry();

  @Test
  void repeatedChangeHasNoEffectAndNumbersAreNotReused() {
    changeReplicas(createReplicas(0), createReplicas(0, 1));
    changeReplicas(createReplicas(0), createReplicas(0, 1));
    changeReplicas(createReplicas(0, 1), createReplicas(0));
    assertThatThrownBy(() -> changeReplicas(createReplicas(0), createReplicas(0, 1)))
        .hasMessageContaining("another request");
    assertThat(new Registry(registry.createSnapshot()).getReplicaSet())
        .isEqualTo(new ReplicaSet(createReplicas(0), 2));
  }

  @Test
  void invalidChangesAreRefused() {
    changeReplicas(createReplicas(0), createReplicas(0, 1));
    List<ReplicaRecord> current = createReplicas(0, 1);
    assertThatThrownBy(() -> changeReplicas(createReplicas(0), createReplicas(0, 2)))
        .hasMessageContaining("another request");
    assertThatThrownBy(() -> changeReplicas(current, List.of()))
        .hasMessageContaining("last replica");
    assertThatThrownBy(
            () -> changeReplicas(current, createReplicas(IntStream.range(0, 10).toArray())))
        .hasMessageContaining("limit of 9");
    assertThatThrownBy(() -> changeReplicas(current, createReplicas(0, 1000)))
        .hasMessageContaining("replica number 1000");
    assertThatThrownBy(
            () ->
                changeReplicas(
                    current, List.of(current.get(0), new ReplicaRecord(2, "a:1", "a:2", "r0:3"))))
        .hasMessageContaining("r0:3 already belongs");
    assertThat(registry.getReplicaSet().replicas()).isEqualTo(current);
  }

  @Test
  void restoreReplacesAnyReplicas() {
    changeReplicas(createReplicas(0, 1), createReplicas(0, 1, 2));
    changeReplicas(List.of(), createReplicas(1));
    assertThat(registry.getReplicaSet()).isEqualTo(new ReplicaSet(createReplicas(1), 3));
  }

  @Test
  void numbersThatARestoreDropsAreNotReused() {
    changeReplicas(List.of(), createReplicas(0));

    assertThat(registry.getReplicaSet().orElse(createReplicas(0, 1, 2)))
        .isEqualTo(new ReplicaSet(createReplicas(0), 3));
  }

  private void changeReplicas(List<ReplicaRecord> previous, List<ReplicaRecord> next) {
    registry.apply(new RegistryCommand.ChangeReplicas(previous, next), 0);
  }

  private static List<ReplicaRecord> createReplicas(int... numbers) {
    return IntStream.of(numbers)
        .mapToObj(
            number ->
                new ReplicaRecord(
                    number, "r" + number + ":1", "r" + number + ":2", "r" + number + ":3"))
        .toList();
  }
}
