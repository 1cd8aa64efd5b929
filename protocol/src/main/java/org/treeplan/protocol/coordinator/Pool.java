package org.treeplan.protocol.coordinator;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.treeplan.protocol.message.Party;
import org.treeplan.protocol.message.Sealed;

/**
 * Cohorts that are opened as one sum. The holders of the first add up the masks of all.
 *
 * @param node the cohort whose collector opens it
 * @param opensDelta whether its holders have released the masks of the delta
 * @param masks the pads of forwarded lists, and one per side once they are released
 * @param remainders per side, the released masks less its pad
 * @param lookaheadMoverCount as its holders have counted it at the release
 * @param nightMoverCount those of them that change their night
 */
record Pool(
    List<CheckedSum> cohorts,
    int node,
    Party collector,
    boolean opensDelta,
    List<Sealed> masks,
    List<long[]> remainders,
    int lookaheadMoverCount,
    int nightMoverCount) {
  IntStream streamAgents() {
    return cohorts.stream().flatMapToInt(checked -> Arrays.stream(checked.sum().agents()));
  }

  int getNumber() {
    return cohorts.get(0).sum().cohort();
  }
}
