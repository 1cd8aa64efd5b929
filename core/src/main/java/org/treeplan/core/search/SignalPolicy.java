package org.treeplan.core.search;

import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalDouble;
import org.treeplan.core.optimize.Signal;
import org.treeplan.core.optimize.ZoneSignal;

/** Sets the signals of one run, and approves their answers. Not thread-safe. */
interface SignalPolicy {
  /** One iteration's signals, which answer the totals from which they were created. */
  interface Step {
    Signal getSignal();

    List<ZoneSignal> getZoneSignals();

    BitSet approveProposals(List<IterationOutcome.Proposal> proposals);

    /**
     * Learns from the answers. Returns an estimated lower bound on the cost, without the regret, if
     * the signal had weights for one.
     */
    OptionalDouble recordOutcome(IterationOutcome outcome);
  }

  Step createStep(List<long[]> zoneTotals, Schedule schedule, Progress progress);

  default Optional<PriceState> getState() {
    return Optional.empty();
  }

  default boolean needsReshuffle() {
    return false;
  }
}
