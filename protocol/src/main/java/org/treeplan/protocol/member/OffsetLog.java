package org.treeplan.protocol.member;

import java.util.List;

/**
 * A host's own record of the offsets of one date, which outlasts a restore of the ledger. The
 * defaults record nothing.
 */
public interface OffsetLog {
  OffsetLog NONE = new OffsetLog() {};

  /** Does not block. */
  default void recordOffset(SentOffset offset) {}

  /** Returns what the agent of {@code next} has sent in runs whose batches the ledger has lost. */
  default List<SentOffset> listLostOffsets(SentOffset next) {
    return List.of();
  }
}
