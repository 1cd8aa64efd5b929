package org.treeplan.migration.frozen.ledger;

import org.treeplan.migration.frozen.run.RosterIndex;
import org.treeplan.migration.frozen.run.Token;
import org.treeplan.migration.frozen.run.TokenTable;

/**
 * One zone's batch that was opened but did not fit. An amendment can add its sum again without its
 * members, which reveals nothing new. See journal/0741-stored-sum-of-a-subtracted-batch.md.
 *
 * @param offers by agent number; the two arrays of digests have the same rows
 * @param sum an aggregate, without the standard profiles that the offsets replace
 * @param frozenSlotCount the leading slots that {@code sum} lacks
 */
public record SubtractedBatch(
    OfferTable offers, long[] previousAnchors, long[] anchors, long[] sum, int frozenSlotCount) {
  /** Returns whether every member still has the anchor to which its offset applies. */
  public boolean appliesTo(RosterIndex roster, TokenTable tokens) {
    return offers
        .streamRows()
        .allMatch(
            row -> {
              int index = roster.findIndex(offers.agents()[row]);
              return index >= 0 && tokens.get(index).getAnchorDigest() == previousAnchors[row];
            });
  }

  /** Returns a copy of the untagged {@code tokens} with the members' new anchors. */
  public TokenTable replaceAnchors(RosterIndex roster, TokenTable tokens) {
    TokenTable next = tokens.copy();
    for (int row = 0; row < anchors.length; row++) {
      int index = roster.findIndex(offers.agents()[row]);
      Token shift =
          tokens.isJoined(index) ? tokens.get(index) : new Token(0, (byte) 0, anchors[row], 0);
      next.set(index, shift.withAnchor(anchors[row], 0).withoutTag());
    }
    return next;
  }
}
