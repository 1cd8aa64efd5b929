package org.treeplan.protocol.run;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.treeplan.core.cost.Objective;
import org.treeplan.core.optimize.Controller;
import org.treeplan.core.optimize.SearchSettings;
import org.treeplan.core.plan.Aggregate;

class RootCheckpointTest {
  @Test
  void decodesOnlyACheckpointForTheSlotCount() {
    var controller =
        new Controller(
            SearchSettings.create(Objective.of("peak")),
            2,
            2,
            new long[Aggregate.getWidth(2)],
            Optional.empty());
    byte[] bytes =
        new RootCheckpoint(controller.getCheckpoint(), 3, 4, new byte[2], new byte[2], 5).encode();

    assertThat(RootCheckpoint.tryDecode(bytes, 2).orElseThrow().encode()).isEqualTo(bytes);
    assertThat(RootCheckpoint.tryDecode(bytes, 3)).isEmpty();
  }

  @Test
  void ignoresEmptyAndMalformedBytes() {
    assertThat(RootCheckpoint.tryDecode(new byte[0], 2)).isEmpty();
    assertThat(RootCheckpoint.tryDecode(new byte[] {-1}, 2)).isEmpty();
  }
}
