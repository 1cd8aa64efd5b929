package org.treeplan.protocol.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class WriteOutcomesTest {
  @Test
  void evictsTheOldestOutcomeAfterASnapshot() {
    WriteOutcomes original = new WriteOutcomes();
    for (long id = WriteOutcomes.MAX_COUNT; id > 0; id--) {
      original.recordOutcome(id, id % 2 == 0);
    }
    WriteOutcomes loaded = new WriteOutcomes(original.createSnapshot());

    loaded.recordOutcome(0, true);

    assertThat(loaded.findOutcome(WriteOutcomes.MAX_COUNT)).isEmpty();
    assertThat(loaded.findOutcome(WriteOutcomes.MAX_COUNT - 1)).contains(false);
    assertThat(loaded.findOutcome(2)).contains(true);
  }
}
