package org.treeplan.protocol.message;

/** What the members are asked for. One iteration per lane can be in progress at a time. */
public enum IterationKind {
  /** Choose a plan. */
  MOVE(0, 1),
  /** Reply with a zero delta, which sets up keys, connections, token caches and compiled code. */
  WARM_UP(0, 0),
  /** Replace the standard profile with the default plan. */
  JOIN(1, 0),
  /**
   * Join, a private tenth of the members at a random plan. Used when a similar sum may have been
   * opened before, so that the difference of the two is not one agent's plan. Only members that
   * leave their default plan count as movers.
   */
  RANDOMIZED_JOIN(1, 0),
  /** Join, every member at a random plan. Used when a tenth is fewer than {@code min_movers}. */
  FULLY_RANDOMIZED_JOIN(1, 0),
  /** Reply with a zero delta, which tells an idle root that the member has returned. */
  PROBE(2, 0);

  public static final int LANE_COUNT = 3;
  public static final int RANDOMIZED_JOIN_ODDS = 10;

  private final int lane;

  private final int moveFactor;

  IterationKind(int lane, int moveFactor) {
    this.lane = lane;
    this.moveFactor = moveFactor;
  }

  public int getLane() {
    return lane;
  }

  public boolean isJoin() {
    return lane == JOIN.lane;
  }

  public boolean needsTokens() {
    return lane == MOVE.lane;
  }

  /** Returns 1 if a joined member's choice takes effect, and otherwise 0. */
  public int getMoveFactor() {
    return moveFactor;
  }
}
