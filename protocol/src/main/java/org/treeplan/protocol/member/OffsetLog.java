package org.treeplan.protocol.member;

/**
 * A host's own record of the offsets of one date, which outlasts a restore of the ledger. The
 * defaults record nothing.
 */
public interface OffsetLog {
  OffsetLog NONE = new OffsetLog() {};

  /** Does not block. */
  default void recordOffset(SentOffset offset) {}

  /**
   * Returns whether a run that the ledger has lost got an offset from the agent and anchor of
   * {@code next}.
   */
  default boolean isLost(SentOffset next) {
    return false;
  }

  /**
   * Returns whether {@code next} follows the agent's first run after the loss, and has an energy
   * that neither that run nor a lost one was offered.
   */
  default boolean isNewRevision(SentOffset next) {
    return false;
  }
}
