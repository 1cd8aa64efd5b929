package org.treeplan.core.search;

import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalDouble;

/** Sets the signals of one run, and approves their answers. Not thread-safe. */
interface SignalPolicy {
  /** One iteration's signals, which answer the totals from which they were created. */
  interface Step {
    Poll getPoll();

    BitSet approveProposals(List<IterationOutcome.Proposal> proposals);

    /**
     * Learns from the answers. Returns an estimated lower bound on the cost, without the regret, if
     * the signal had weights for one.
     */
    OptionalDouble recordOutcome(IterationOutcome outcome);

    default SlowHomeRule getSlowHomeRule() {
      return SlowHomeRule.ACCEPT_LATE;
    }

    /** Returns how far an annealing has come with this iteration, or whether one could begin. */
    default AnnealingStatus getAnnealingStatus() {
      return AnnealingStatus.UNUSABLE;
    }
  }

  enum AnnealingStatus {
    /** The proposals are too few, or a limit binds, for which an annealing has no prices. */
    UNUSABLE,
    /** Some homes do not yet follow the final temperature. */
    COOLING,
    /** The temperature is final, and the steps are still long. */
    COLD,
    /** The steps are short, and the sample is the smallest. */
    CONVERGING
  }

  /** Notes that homes have returned, whose cohorts a sample may lack. */
  default void recordReturns() {}

  /** Notes that the search tries again to meet a limit. */
  default void recordLimitRetry() {}

  /** Notes that an update has changed the totals. */
  default void recordUpdate() {}

  /** Makes the next step poll all cohorts, if it would have skipped some. */
  default void requireFullPoll() {}

  default void setSlowShare(double share) {}

  Step createStep(List<long[]> zoneTotals, Schedule schedule, Progress progress);

  default Optional<PriceState> getState() {
    return Optional.empty();
  }

  default boolean needsReshuffle() {
    return false;
  }
}
