package org.treeplan.node.hostapi;

import java.util.Arrays;
import java.util.Comparator;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import org.treeplan.core.optimize.RecommendationChooser;
import org.treeplan.node.plans.Eligibility;
import org.treeplan.node.plans.PlanCurve;
import org.treeplan.node.plans.PlanVersion;
import org.treeplan.protocol.host.Instruction;
import org.treeplan.protocol.host.KnownRound;
import org.treeplan.protocol.member.Candidates;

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
    if (isUnchanged && followedIndex >= 0 && followedIndex != free.plan().planIndex()) {
      narrowed = applyRule(followedIndex);
    } else if (nextRound.isPresent() && served.isPresent() && eligible.length > 1) {
      narrowed = applyRule(selectNight(eligible, served.get(), nextRound.get()));
    }
    // A round that has moved the night was committed before the freeze.
    return !free.isWaiting() && narrowed.isWaiting() ? free : narrowed;
  }

  Instruction applyRule(int... indexes) {
    PlanVersion version = eligibility.version();
    return rule.apply(
        new Candidates(version.getPlans(), indexes, version.isOptedOut() && indexes.length == 1));
  }

  /**
   * Returns the candidates that keep the night of {@code served}. If a revision has none, it
   * returns those with the night of the plan x that has the least {@code p.x + w |x - served|}.
   * Each date's prices p have a mean of 0 and a norm of 1. The weight w is private noise, so that
   * homes do not herd.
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
                Comparator.comparingDouble(
                    index -> {
                      int[] watts = eligibility.version().getPlans().getWatts(index);
                      double cost = 0;
                      double squares = 0;
                      for (int slot = 0; slot < watts.length; slot++) {
                        double change = watts[slot] - (slot < current.length ? current[slot] : 0.0);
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
}
