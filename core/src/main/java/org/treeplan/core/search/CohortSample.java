package org.treeplan.core.search;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/**
 * The cohorts that an iteration polls: the first ones of each zone, and at least one. A cohort is a
 * random draw from its zone, so they are a stratified sample. A smaller sample is a subset of a
 * larger one. Immutable.
 *
 * @param share of all cohorts, before it is rounded in each zone
 */
record CohortSample(int[] zoneCohortCounts, double share) {
  /** Returns a sample of about {@code cohortCount} cohorts, or all if there are no more. */
  CohortSample resize(double cohortCount) {
    return new CohortSample(
        zoneCohortCounts, Math.min(1, cohortCount / Arrays.stream(zoneCohortCounts).sum()));
  }

  CohortSample selectAll() {
    return new CohortSample(zoneCohortCounts, 1);
  }

  /** Returns the size that {@link #resize} was given, which may be fractional. */
  double getNominalSize() {
    return share * Arrays.stream(zoneCohortCounts).sum();
  }

  boolean isComplete() {
    return findSkippedCohorts().isEmpty();
  }

  /** Returns the share of the cohorts of {@code zone} that are polled. */
  double getZoneShare(int zone) {
    return (double) countPolled(zone) / zoneCohortCounts[zone];
  }

  /** Returns the share of all cohorts that are polled. */
  double computePolledShare() {
    return 1 - computeShare(findSkippedCohorts());
  }

  /** Returns the share of all cohorts that {@code cohorts} are. */
  double computeShare(BitSet cohorts) {
    return (double) cohorts.cardinality() / Arrays.stream(zoneCohortCounts).sum();
  }

  /** Returns the polled cohorts that are in none of {@code proposals}. */
  BitSet findMissedCohorts(List<IterationOutcome.Proposal> proposals) {
    BitSet missed = findOtherCohorts(findSkippedCohorts());
    proposals.forEach(proposal -> missed.andNot(proposal.cohorts()));
    return missed;
  }

  /** Returns all cohorts but {@code cohorts}. */
  BitSet findOtherCohorts(BitSet cohorts) {
    BitSet others = (BitSet) cohorts.clone();
    others.flip(0, Arrays.stream(zoneCohortCounts).sum());
    return others;
  }

  BitSet findSkippedCohorts() {
    BitSet skipped = new BitSet();
    int first = 0;
    for (int zone = 0; zone < zoneCohortCounts.length; zone++) {
      skipped.set(first + countPolled(zone), first + zoneCohortCounts[zone]);
      first += zoneCohortCounts[zone];
    }
    return skipped;
  }

  private int countPolled(int zone) {
    return (int) Math.max(1, Math.round(share * zoneCohortCounts[zone]));
  }
}
