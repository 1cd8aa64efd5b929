package org.treeplan.core.search;

import java.util.BitSet;
import java.util.List;
import org.treeplan.core.optimize.Signal;
import org.treeplan.core.optimize.ZoneSignal;

/**
 * What one iteration sends, and to whom.
 *
 * @param polledShare of the homes; 1 only if no cohort is skipped
 */
record Poll(
    Signal signal, List<ZoneSignal> zoneSignals, BitSet skippedCohorts, double polledShare) {
  static Poll createFull(Signal signal, List<ZoneSignal> zoneSignals) {
    return new Poll(signal, zoneSignals, new BitSet(), 1);
  }
}
