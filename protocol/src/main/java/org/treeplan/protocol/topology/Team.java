package org.treeplan.protocol.topology;

/** The roster indexes of a cohort's collector and two mask holders, which are on three hosts. */
public record Team(int collector, int firstHolder, int secondHolder) {
  public static final int SIDE_COUNT = 2;

  public int getHolder(int side) {
    return side == 0 ? firstHolder : secondHolder;
  }

  /** Returns 0 or 1 for a holder, and -1 for any other agent. */
  public int findSide(int agent) {
    return agent == firstHolder ? 0 : agent == secondHolder ? 1 : -1;
  }
}
