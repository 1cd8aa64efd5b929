package org.treeplan.node.hostapi;

import java.util.Arrays;
import java.util.Comparator;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import org.treeplan.core.optimize.RecommendationChooser;
import org.treeplan.core.plan.PlanSet;
import org.treeplan.node.plans.Eligibility;
import org.treeplan.node.plans.PlanCurve;
import org.treeplan.node.plans.PlanVersion;
import org.treeplan.protocol.host.Instruction;
import org.treeplan.protocol.host.KnownRound;
import org.treeplan.protocol.member.Candidates;
import org.treeplan.protocol.member.Selection;

/**
 * Narrows a home's eligible candidates by its opt-out and by a frozen night. The protocol's rule
 * chooses among the rest.
 *
 * @param rule gives the instruction for some candidates under the round in force
 * @param nextRound the next date's round, which freezes the night
 * @param nightSeed private to the home and the date
 */
record CandidateChooser(
    Eligibility eligibility,
    Function<Candidates, Instruction> rule,
    Optional<KnownRound> round,
    Optional<KnownRound> nextRound,
    LongSupplier nightSeed) {
  /** The mean weight of a plan's distance from the instructed one, against its price. */
  private static final double DISTANCE_WEIGHT = 0.3;

  /**
   * Returns the instruction among {@code eligible}.
   *
   * @param followedIndex the candidate of this version that the home has followed, or -1
   * @param served what the home was last told, by any version
   * @param isUnchanged whether no request or round has arrived since then
   */
  Instruction chooseInstruction(
      int[] eligible, int followedIndex, Optional<PlanCurve> served, boolean isUnchanged) {
    if (eligibility.version().isOptedOut()) {
      return applyRule(
          eligibility
              .findDefault(eligible)
              .orElse(followedIndex >= 0 ? followedIndex : eligible[0]));
    }
    Instruction free = applyRule(eligible);
    Instruction narrowed = free;
    Optional<Integer> kept = findKeptIndex(eligible);
    if (isUnchanged && followedIndex >= 0 && followedIndex != free.plan().planIndex()) {
      narrowed = applyRule(followedIndex);
    } else if (kept.isPresent() && (free.countedAs() != Selection.Kind.PLAN || followsRound())) {
      narrowed = applyRule(kept.get());
    } else if (nextRound.isPresent() && served.isPresent() && eligible.length > 1) {
      // The next date takes over the night of a generated revision as it is.
      PlanCurve night =
          kept.filter(unused -> followedIndex < 0).map(this::getCurve).orElse(served.get());
      narrowed = applyRule(selectNight(eligible, night, nextRound.get()));
    }
    // A round that has moved the night was committed before the freeze.
    return !free.isWaiting() && narrowed.isWaiting() ? free : narrowed;
  }

  Instruction applyRule(int... indexes) {
    PlanVersion version = eligibility.version();
    return rule.apply(
        createCandidates(version, indexes, version.isOptedOut() && indexes.length == 1));
  }

  /** Only a run knows the limits, so no price moves the devices that the host plans. */
  static Candidates createCandidates(PlanVersion version, int[] indexes, boolean isOptedOut) {
    PlanSet plans = version.getPlans();
    return new Candidates(
        plans,
        indexes,
        isOptedOut,
        version.isGenerated()
            ? OptionalInt.of(version.getSubmitted().findKeptIndex().orElse(plans.getDefaultIndex()))
            : OptionalInt.empty());
  }

  /** Returns whether the version was generated under the round in force, and so continues it. */
  private boolean followsRound() {
    long acceptedMillis = eligibility.version().getTerms().continuation().acceptedMillis();
    return round.filter(known -> known.confirmation().timeMillis() <= acceptedMillis).isPresent();
  }

  /** Empty also if no round has shaped the instruction, since the default plan then applies. */
  private Optional<Integer> findKeptIndex(int[] eligible) {
    return eligibility.version().getSubmitted().findKeptIndex().stream()
        .filter(index -> round.isPresent() || nextRound.isPresent())
        .filter(index -> Arrays.binarySearch(eligible, index) >= 0)
        .boxed()
        .findFirst();
  }

  /**
   * Returns the candidates that keep the night of {@code served}. If a submitted revision has none,
   * it returns those with the night of the plan x that adds the least load under caps, and then has
   * the least {@code p.x + w |x - served|}. Each date's prices p have a mean of 0 and a norm of 1.
   * The weight w is private noise, so that homes do not herd.
   */
  private int[] selectNight(int[] eligible, PlanCurve served, KnownRound next) {
    int[] sharing = eligibility.selectSharingNight(eligible, served);
    if (sharing.length > 0) {
      return sharing;
    }
    int slotSeconds = eligibility.slotSeconds();
    int daySlotCount = eligibility.dates().day().getSlotCount();
    double[] dayPrices = round.map(CandidateChooser::computeCenteredPrices).orElse(new double[0]);
    double[] prices =
        DoubleStream.concat(
                Arrays.stream(Arrays.copyOf(dayPrices, daySlotCount)),
                Arrays.stream(computeCenteredPrices(next)))
            .toArray();
    int[] current = served.power().computeSlotMeans(slotSeconds);
    double weight =
        DISTANCE_WEIGHT * (0.5 + new SplittableRandom(nightSeed.getAsLong()).nextDouble());
    int best =
        Arrays.stream(eligible)
            .boxed()
            .min(
                Comparator.<Integer>comparingLong(index -> sumCappedExcess(index, current, next))
                    .thenComparingDouble(
                        index -> {
                          int[] watts = eligibility.version().getPlans().getWatts(index);
                          double cost = 0;
                          double squares = 0;
                          for (int slot = 0; slot < watts.length; slot++) {
                            double change =
                                watts[slot] - (slot < current.length ? current[slot] : 0.0);
                            cost += slot < prices.length ? prices[slot] * change : 0;
                            squares += change * change;
                          }
                          return cost + weight * Math.sqrt(squares);
                        }))
            .orElseThrow();
    return eligibility.selectSharingNight(
        eligible, eligibility.version().getCurve(best, slotSeconds));
  }

  /** Returns prices with a mean of 0 and a norm of 1, or none if they are flat or unknown. */
  private static double[] computeCenteredPrices(KnownRound round) {
    if (round.totalWatts().length != round.request().getSlotCount()) {
      return new double[0];
    }
    double[] prices =
        RecommendationChooser.computeRelativePrices(
            round.request().search().objective(), round.totalWatts());
    double mean = Arrays.stream(prices).average().orElseThrow();
    double norm = Math.sqrt(Arrays.stream(prices).map(price -> Math.pow(price - mean, 2)).sum());
    return IntStream.range(0, norm < 1e-6 ? 0 : prices.length)
        .mapToDouble(slot -> (prices[slot] - mean) / norm)
        .toArray();
  }

  /** Returns the load of a candidate above {@code servedWatts} in the slots that have a cap. */
  private long sumCappedExcess(int index, int[] servedWatts, KnownRound next) {
    int[] watts = eligibility.version().getPlans().getWatts(index);
    int daySlotCount = eligibility.dates().day().getSlotCount();
    long sum = 0;
    for (int slot = 0; slot < watts.length; slot++) {
      long rise = (long) watts[slot] - (slot < servedWatts.length ? servedWatts[slot] : 0);
      int nextSlot = slot - daySlotCount;
      boolean isCapped =
          nextSlot < 0
              ? round.isPresent() && round.get().isCapped(slot, rise)
              : next.isCapped(nextSlot, rise);
      sum += rise > 0 && isCapped ? rise : 0;
    }
    return sum;
  }

  private PlanCurve getCurve(int index) {
    return eligibility.version().getCurve(index, eligibility.slotSeconds());
  }
}
