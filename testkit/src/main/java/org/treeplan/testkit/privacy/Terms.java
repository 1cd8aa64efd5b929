package org.treeplan.testkit.privacy;

import java.util.Objects;

/** Numbers the unknowns of a run: one per mask of each reply, and above all those one per delta. */
final class Terms {
  private static final int FIRST_DELTA_TERM = 1 << 30;
  private static final int MAX_SIDE_COUNT = 8;

  private Terms() {}

  static int getMaskTerm(int replyIndex, int side) {
    return replyIndex * MAX_SIDE_COUNT + Objects.checkIndex(side, MAX_SIDE_COUNT);
  }

  /** Returns the pad that hides a forwarded list, which is named by its first reply. */
  static int getPadTerm(int replyIndex) {
    return getMaskTerm(replyIndex, MAX_SIDE_COUNT - 1);
  }

  static int getDeltaTerm(int replyIndex) {
    return FIRST_DELTA_TERM + replyIndex;
  }

  static boolean isDelta(int term) {
    return term >= FIRST_DELTA_TERM;
  }

  static int getReplyIndex(int term) {
    return isDelta(term) ? term - FIRST_DELTA_TERM : term / MAX_SIDE_COUNT;
  }

  static int getSide(int maskTerm) {
    return maskTerm % MAX_SIDE_COUNT;
  }
}
