package org.treeplan.testkit.simulation.check;

import java.util.Arrays;
import java.util.Optional;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import org.treeplan.core.plan.Aggregate;
import org.treeplan.core.plan.PlanSet;

/**
 * The values at which a token counts a home: the sum of the deltas that led to that token. Compared
 * by identity; a reply without a change keeps the instance.
 */
public final class CountedPlan {
  /** Plan {@code index} of a submitted set. */
  public record Candidate(PlanSet plans, int index) {
    public int[] getWatts() {
      return plans.getWatts(index);
    }

    public long getLocalCost() {
      return plans.getLocalCost(index);
    }
  }

  private final int[] watts;
  private final @Nullable Candidate candidate;
  private final @Nullable CountedPlan previous;
  private final boolean isUpdate;
  private final long[] lookahead;

  private CountedPlan(
      int[] watts,
      long[] lookahead,
      @Nullable Candidate candidate,
      @Nullable CountedPlan previous,
      boolean isUpdate) {
    this.watts = watts;
    this.lookahead = lookahead;
    this.candidate = candidate;
    this.previous = previous;
    this.isUpdate = isUpdate;
  }

  static CountedPlan createProfile(int[] watts) {
    return new CountedPlan(watts, new long[0], null, null, false);
  }

  /** Returns the plan that an update or a move to {@code next} makes of this one. */
  CountedPlan createSuccessor(
      int[] nextWatts, long[] nextLookahead, Candidate next, boolean isUpdated) {
    return new CountedPlan(
        Arrays.equals(nextWatts, next.getWatts()) ? next.getWatts() : nextWatts,
        nextLookahead,
        next,
        this,
        isUpdated);
  }

  /** Returns this plan as a delivery run counts it: without the slots after midnight. */
  CountedPlan cropToDay(int daySlotCount) {
    return watts.length == daySlotCount
        ? this
        : new CountedPlan(Arrays.copyOf(watts, daySlotCount), new long[0], candidate, this, false);
  }

  /** Returns the backing array, with each slot of the run's horizon. */
  public int[] getWatts() {
    return watts;
  }

  /**
   * Returns the sum of all deltas in {@code slot} after midnight, less what the public extension of
   * a short plan would have given.
   */
  long getLookaheadWatts(int slot) {
    return slot < lookahead.length ? lookahead[slot] : 0;
  }

  /** Returns the candidate that the unfrozen slots came from; empty at the standard profile. */
  public Optional<Candidate> findCandidate() {
    return Optional.ofNullable(candidate);
  }

  public boolean isJoined() {
    return candidate != null;
  }

  /** Returns whether a slot after midnight is the home's own, and not the public extension. */
  public boolean isLong(int daySlotCount) {
    return candidate != null
        && Math.min(watts.length, candidate.plans().getSlotCount()) > daySlotCount;
  }

  /**
   * Returns the latest plan in this one's history to which an update has changed {@code energy}, or
   * else the standard profile.
   */
  @SuppressWarnings("ReferenceEquality")
  public CountedPlan findEnergyUpdate(ToLongFunction<int[]> energy) {
    CountedPlan plan = this;
    while (plan.previous != null
        && !(plan.isUpdate
            && (!plan.previous.isJoined()
                || energy.applyAsLong(plan.watts) != energy.applyAsLong(plan.previous.watts)))) {
      plan = plan.previous;
    }
    return plan;
  }

  /** Returns the plan in this one's history with which the home has left its standard profile. */
  CountedPlan findFirstPlan() {
    CountedPlan plan = this;
    while (plan.previous != null && plan.previous.isJoined()) {
      plan = plan.previous;
    }
    return plan;
  }

  /** Returns whether an update lies between {@code ancestor} and this plan. */
  @SuppressWarnings("ReferenceEquality")
  boolean isUpdatedSince(CountedPlan ancestor) {
    CountedPlan plan = this;
    while (plan != ancestor && plan.previous != null && !plan.isUpdate) {
      plan = plan.previous;
    }
    return plan != ancestor && plan.isUpdate;
  }

  /** Adds this plan to an {@link Aggregate} of as many slots. */
  public void addTo(long[] aggregate) {
    if (candidate == null) {
      Arrays.setAll(aggregate, word -> aggregate[word] + (word < watts.length ? watts[word] : 0));
    } else {
      candidate.plans().addTo(aggregate, candidate.index(), watts, 1);
    }
  }

  public long[] toAggregate() {
    long[] aggregate = new long[Aggregate.getWidth(watts.length)];
    addTo(aggregate);
    return aggregate;
  }
}
