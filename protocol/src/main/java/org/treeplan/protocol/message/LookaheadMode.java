package org.treeplan.protocol.message;

import org.treeplan.protocol.privacy.Change;
import org.treeplan.protocol.privacy.Part;

/** How the members of one zone treat their load after midnight. */
public enum LookaheadMode {
  FREE,

  /** No move in answer to this poll may change it. */
  FIXED,

  /**
   * Too few of the zone's plans went past midnight at round 0, so each counts as if it ended there.
   */
  DAY_ONLY,
  /** No move in answer to this poll may change the delivery day. */
  DAY_FIXED,

  /** Like {@link #FIXED}, but a longer plan may change its morning. */
  NIGHT_FIXED;

  /** Returns the parts that no move may change, as a bit mask of {@link Change}. */
  public int getFixedParts() {
    return switch (this) {
      case FIXED -> Change.getBit(Part.LOOKAHEAD);
      case DAY_FIXED -> Change.getBit(Part.LOAD);
      case NIGHT_FIXED -> Change.getBit(Part.NIGHT);
      case FREE, DAY_ONLY -> 0;
    };
  }

  public boolean permitsLookaheadMoves() {
    return this == FREE || this == DAY_FIXED || this == NIGHT_FIXED;
  }
}
