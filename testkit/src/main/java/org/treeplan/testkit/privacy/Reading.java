package org.treeplan.testkit.privacy;

/**
 * A vector that is addressed to a role, described by the replies that it sums.
 *
 * @param peer the receiving host, or {@link #LEDGER_PEER}
 * @param replies ascending indexes into the replies of one {@link IterationTranscript}
 */
record Reading(int peer, Role role, Content content, int[] replies) {
  /** All replicas, since one operator usually runs them. */
  static final int LEDGER_PEER = -1;

  enum Role {
    RELAY,
    HOLDER,
    COLLECTOR,
    LEDGER
  }

  /** The terms of each reply that a vector contains: 0 and 1 are the masks, 2 is the delta. */
  enum Content {
    MASKED_DELTA(0, 3),
    FIRST_MASK(0, 1),
    SECOND_MASK(1, 2),
    DELTA(2, 3);

    final int firstTerm;
    final int endTerm;

    Content(int firstTerm, int endTerm) {
      this.firstTerm = firstTerm;
      this.endTerm = endTerm;
    }
  }
}
