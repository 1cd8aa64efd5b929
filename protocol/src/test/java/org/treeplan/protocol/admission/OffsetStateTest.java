package org.treeplan.protocol.admission;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.treeplan.protocol.token.Token;

class OffsetStateTest {
  private static final Token BEFORE_BATCH = new Token(1, (byte) 0, 7, 0);
  private static final Token AFTER_BATCH = BEFORE_BATCH.withAnchor(8, 0);

  private final OffsetState offsets = new OffsetState(1);

  @BeforeEach
  void addBatch() {
    offsets.recordOffset(0, true);
    offsets.recordAnchor(0, AFTER_BATCH.getAnchorDigest());
    offsets.recordAnswer(0, AFTER_BATCH, false);
  }

  @Test
  void reportsASilentMemberOfALostBatchAsAnEstimate() {
    assertThat(offsets.isEstimated(0, BEFORE_BATCH, BEFORE_BATCH)).isTrue();
    assertThat(offsets.isEstimated(0, AFTER_BATCH, AFTER_BATCH)).isFalse();
  }

  @Test
  void reportsNoEstimateOnceThatMemberAnswersWithoutAnOffer() {
    offsets.recordAnswer(0, BEFORE_BATCH, false);

    assertThat(offsets.isEstimated(0, BEFORE_BATCH, BEFORE_BATCH)).isFalse();
  }
}
