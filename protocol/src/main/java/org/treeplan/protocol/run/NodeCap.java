package org.treeplan.protocol.run;

import java.util.Arrays;
import java.util.stream.IntStream;
import org.treeplan.core.grid.Grid;
import org.treeplan.core.grid.SlotLimits;

/**
 * An upper limit on the total of a grid node's homes, in addition to the node's own limits.
 *
 * @param upperWatts from {@code firstSlot} on
 */
public record NodeCap(String nodeId, int firstSlot, long[] upperWatts) {
  public int getEndSlot() {
    return firstSlot + upperWatts.length;
  }

  /** Returns whether every total that meets this cap also meets {@code other}. */
  public boolean implies(NodeCap other) {
    return nodeId.equals(other.nodeId)
        && firstSlot <= other.firstSlot
        && getEndSlot() >= other.getEndSlot()
        && IntStream.range(other.firstSlot, other.getEndSlot())
            .allMatch(
                slot -> upperWatts[slot - firstSlot] <= other.upperWatts[slot - other.firstSlot]);
  }

  /** Returns only the slots of this cap, which waiting homes keep their load out of. */
  NodeCap toPeriod() {
    return new NodeCap("", firstSlot, new long[upperWatts.length]);
  }

  /** Returns {@code node}, with lower import limits if it is the capped one. */
  public Grid.Node applyTo(Grid.Node node) {
    if (!node.id().equals(nodeId)) {
      return node;
    }
    SlotLimits slots = node.slots();
    long[] importWatts = new long[Math.max(getEndSlot(), slots.importWatts().length)];
    Arrays.setAll(importWatts, node::getImportLimitWatts);
    for (int slot = firstSlot; slot < getEndSlot(); slot++) {
      long cappedWatts = upperWatts[slot - firstSlot] + node.getOtherLoadWatts(slot);
      importWatts[slot] = Math.min(importWatts[slot], cappedWatts);
    }
    return node.withSlots(slots.withImportWatts(importWatts));
  }
}
