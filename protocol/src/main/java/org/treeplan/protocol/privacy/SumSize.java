package org.treeplan.protocol.privacy;

/**
 * What a masked sum consists of.
 *
 * @param moverCount the members whose delta hides the others'
 * @param joinCount the members that join or revise their plans
 * @param lookaheadMoverCount the members whose delta in the lookahead does not follow from their
 *     delta in the delivery day
 * @param lateCount those of {@code memberCount} whose reply answers an earlier poll
 */
public record SumSize(
    int memberCount, int moverCount, int joinCount, int lookaheadMoverCount, int lateCount) {
  public static final SumSize EMPTY = new SumSize(0, 0, 0);

  public SumSize(int memberCount, int moverCount, int joinCount) {
    this(memberCount, moverCount, joinCount, 0, 0);
  }

  public SumSize add(SumSize other) {
    return new SumSize(
        memberCount + other.memberCount,
        moverCount + other.moverCount,
        joinCount + other.joinCount,
        lookaheadMoverCount + other.lookaheadMoverCount,
        lateCount + other.lateCount);
  }
}
