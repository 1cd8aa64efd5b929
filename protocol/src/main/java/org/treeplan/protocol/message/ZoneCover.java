package org.treeplan.protocol.message;

import org.treeplan.core.optimize.PersistentCover;

/**
 * What a poll asks of one zone's members so that the zone's sum can be opened.
 *
 * @param share in a join, the share of the members that should make a change as cover
 * @param lookaheadFactor 0 forbids any change to the lookahead. Otherwise a member with plans past
 *     midnight multiplies {@code share} by it
 */
public record ZoneCover(double share, double lookaheadFactor, PersistentCover persistent) {
  public static final ZoneCover NONE = new ZoneCover(0, 1, PersistentCover.NONE);
}
