package org.treeplan.protocol.coordinator;

import java.util.List;
import org.treeplan.protocol.message.Party;
import org.treeplan.protocol.message.Sealed;

/**
 * Batches that are opened as one sum. The holders of the first add up the masks of all.
 *
 * @param node the cohort whose collector opens it
 * @param opensDelta before the release, whether the delta is to be opened if it has enough movers
 * @param masks one per side once they are released
 */
record Pool(
    List<Batch> batches, int node, Party collector, boolean opensDelta, List<Sealed> masks) {
  int getNumber() {
    return batches.get(0).sum().cohort();
  }
}
