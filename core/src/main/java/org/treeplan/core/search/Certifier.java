package org.treeplan.core.search;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.treeplan.core.optimize.Certificate;
import org.treeplan.core.optimize.PlanChooser;
import org.treeplan.core.optimize.Vectors;
import org.treeplan.core.plan.Aggregate;

/**
 * Turns the members' regrets into proofs. For weights {@code w >= 0}, every reachable total has
 *
 * <pre>
 * peak >= (w . total + slack term - sum of regrets) / sum(w)
 * </pre>
 *
 * <p>A limit has weights {@code v} of its own, which its members add to {@code w}. The slack term
 * sums {@code v . (node total - limit)} over the slots within the limit, and the bound then holds
 * for every total that meets the limits. With weights on one limit alone, and the sum over all
 * slots, a positive numerator proves that no total meets that limit.
 *
 * <p>Offline and waiting members are fixed at their working plans. All arithmetic is in integers,
 * and regrets are rounded up. Not thread-safe.
 */
final class Certifier {
  /**
   * @param bestPrices of each term, at the best estimate of the lower bound
   */
  record State(
      List<TermPrices> bestPrices, Optional<Certificate> certificate, List<LimitProof> proofs) {
    static final State INITIAL = new State(List.of(), Optional.empty(), List.of());
  }

  private final SearchProblem problem;
  private final List<NodeLimit> limits;
  private final int slotCount;
  private final boolean hasPeak;
  private final List<LimitProof> proofs;
  private double[][] bestPrices;
  private double[][] sentPrices = {};
  private int[][] sentWeights = {};
  private double weightsPerPrice;
  private Optional<NodeLimit> testedLimit = Optional.empty();

  /** The limits whose proof has failed since the last cycle. */
  private final List<NodeLimit> unprovableLimits = new ArrayList<>();

  /** The most nearly met first, since those are the likeliest to be feasible. */
  private List<NodeLimit> violatedLimits = List.of();

  private Optional<Certificate> certificate;
  private boolean hasHeardAll;

  /** Whether every connected home has answered {@code bestPrices}, with its present plans. */
  private boolean hasCompleteRegret;

  private boolean hasWaitingHomes;

  Certifier(SearchProblem problem, List<NodeLimit> limits, int slotCount, State state) {
    this.problem = problem;
    this.limits = limits;
    this.slotCount = slotCount;
    hasPeak = problem.getObjective().getCostFunction().isPeak() && !problem.settings().isClassic();
    certificate = state.certificate();
    proofs = new ArrayList<>(state.proofs());
    bestPrices = TermPrices.expandAll(state.bestPrices(), slotCount);
    limits.forEach(limit -> limit.setConceded(isProven(limit)));
  }

  State getState() {
    return new State(TermPrices.compactAll(bestPrices), certificate, getProofs());
  }

  Optional<Certificate> getCertificate() {
    return certificate;
  }

  List<LimitProof> getProofs() {
    return List.copyOf(proofs);
  }

  /** Forgets all proofs, because they have taken homes as fixed that can move now. */
  void discardProofs() {
    certificate = Optional.empty();
    discardCoverage();
  }

  /** Keeps only the bound, which states how many homes it covers. */
  void discardCoverage() {
    hasHeardAll = false;
    hasCompleteRegret = false;
    proofs.clear();
    unprovableLimits.clear();
  }

  void setHasWaitingHomes(boolean newValue) {
    hasWaitingHomes = newValue;
  }

  boolean hasCompleteRegret() {
    return hasCompleteRegret;
  }

  /** Returns whether {@link Progress#lowerBound} holds for the plans of all connected homes. */
  boolean coversAllHomes() {
    return hasCompleteRegret && !hasWaitingHomes;
  }

  /** Returns whether an iteration that awaits every home would give one a turn, or a bound. */
  boolean needsAllReplies() {
    return !hasHeardAll
        || !(hasCompleteRegret || problem.settings().isClassic())
        || (hasPeak && certificate.isEmpty());
  }

  /** Records the totals of the best cost, whose violations need proofs. */
  void setBestTotals(List<long[]> zoneTotals) {
    Map<NodeLimit, Double> shares = new LinkedHashMap<>();
    for (NodeLimit limit : limits) {
      double share = limit.computeShortfallShare(zoneTotals);
      if (share > 0) {
        shares.put(limit, share);
      } else {
        limit.setConceded(false);
      }
    }
    violatedLimits = shares.keySet().stream().sorted(Comparator.comparing(shares::get)).toList();
  }

  /** Takes every violated limit as infeasible, unless its proof has failed or until it does. */
  void concedeLimits() {
    violatedLimits.stream()
        .filter(limit -> !unprovableLimits.contains(limit))
        .forEach(limit -> limit.setConceded(true));
  }

  /** Returns whether homes can still move for a violated limit. */
  boolean needsRepair() {
    return !violatedLimits.stream().allMatch(NodeLimit::isHeld);
  }

  boolean hasOpenViolation() {
    return !violatedLimits.stream().allMatch(NodeLimit::isConceded);
  }

  /** Keeps every violated limit at its shortfall, until its proof fails. */
  void holdLimits() {
    violatedLimits.forEach(NodeLimit::hold);
  }

  int countProofs() {
    return proofs.size();
  }

  boolean provesAllViolations() {
    return !violatedLimits.isEmpty() && violatedLimits.stream().allMatch(this::isProven);
  }

  boolean provesAnyViolation() {
    return violatedLimits.stream().anyMatch(this::isProven);
  }

  int countViolatedLimits() {
    return violatedLimits.size();
  }

  boolean hasUntestedLimit() {
    return findUntestedLimit().isPresent();
  }

  /** Keeps the prices of the last weights, which have given the best estimate. */
  void retainPrices() {
    bestPrices = sentPrices;
    hasCompleteRegret = hasHeardAll;
  }

  /** Returns the weights of each term for an iteration of {@code schedule}. */
  int[][] selectWeights(Schedule schedule, double[][] averagePrices) {
    if (schedule.isSearching()) {
      unprovableLimits.clear();
    }
    testedLimit = findUntestedLimit().filter(unused -> schedule.phase() == Schedule.Phase.PROOF);
    // The prices at the end of a cycle level single slots, and give a weaker bound.
    sentPrices = schedule.isSearching() || bestPrices.length == 0 ? averagePrices : bestPrices;
    if (testedLimit.isPresent()) {
      int term = 1 + limits.indexOf(testedLimit.get());
      sentPrices = new double[averagePrices.length][slotCount];
      sentPrices[term] = averagePrices[term];
    }
    // A difference of plans is below 2^31 W, so the regrets of all members fit a long.
    int agentCount = problem.getObjective().weights().agentCount();
    double maxWeightSum = Math.min(0x1p30, 0x1p32 * PlanChooser.REGRET_UNIT / agentCount);
    double priceSum = Arrays.stream(sentPrices).mapToDouble(Vectors::sumMagnitudes).sum();
    weightsPerPrice = priceSum > 0 ? maxWeightSum / priceSum : 1;
    sentWeights = new int[sentPrices.length][slotCount];
    for (int term = 0; term < sentWeights.length; term++) {
      for (int slot = 0; slot < slotCount; slot++) {
        sentWeights[term][slot] = (int) (sentPrices[term][slot] * weightsPerPrice);
      }
    }
    return sentWeights;
  }

  /** Returns the prices that the last weights stand for, unless they test a limit. */
  Optional<double[][]> findBoundPrices() {
    return testedLimit.isPresent() ? Optional.empty() : Optional.of(sentPrices);
  }

  /** Returns the slack term of the last weights, in the unit of the cost. */
  double computeSlackTerm(List<long[]> zoneTotals) {
    return sumSlack(zoneTotals).doubleValue() / weightsPerPrice;
  }

  /** Returns the members' summed regret in the unit of the cost. */
  double computeRegret(IterationOutcome outcome) {
    return (double) outcome.statistics()[0] * PlanChooser.REGRET_UNIT / weightsPerPrice;
  }

  /** Records the answer to the last weights, which the members gave at {@code zoneTotals}. */
  void recordRegrets(List<long[]> zoneTotals, IterationOutcome outcome, boolean isLastAttempt) {
    if (testedLimit.isPresent()) {
      recordProof(testedLimit.get(), zoneTotals, sumRegrets(outcome), outcome);
    } else if (outcome.isComplete() || isLastAttempt) {
      findBound(zoneTotals, outcome)
          .ifPresent(bound -> addCertificate(bound, outcome.activeAgentCount()));
    }
    hasHeardAll = outcome.isComplete();
  }

  /** Returns the bound of an answer to the last weights, in which the silent homes are fixed. */
  Optional<Certificate> findBound(List<long[]> zoneTotals, IterationOutcome outcome) {
    if (!hasPeak
        || testedLimit.isPresent()
        || outcome.replyCount() == 0
        || outcome.hasLateReplies()) {
      return Optional.empty();
    }
    return computeBound(zoneTotals, sumRegrets(outcome))
        .map(watts -> new Certificate(watts, outcome.countCoveredAgents(), outcome.waitingCount()));
  }

  private static BigInteger sumRegrets(IterationOutcome outcome) {
    return multiply(outcome.statistics()[0], PlanChooser.REGRET_UNIT);
  }

  /** Discards a bound above the peak of {@code zoneTotals}: it has fixed homes that have moved. */
  void recordTotals(List<long[]> zoneTotals) {
    if (limits.stream().noneMatch(limit -> limit.isViolated(zoneTotals))) {
      long peakWatts = Aggregate.getPeakWatts(Aggregate.sum(zoneTotals));
      certificate = certificate.filter(bound -> bound.lowerBoundWatts() <= peakWatts);
    }
  }

  /** Coverage counts only up to {@code activeCount}, since a home that has left cannot move. */
  private void addCertificate(Certificate latest, int activeCount) {
    certificate =
        Stream.concat(certificate.stream(), Stream.of(latest))
            .max(
                Comparator.<Certificate>comparingInt(
                        bound -> Math.min(activeCount, bound.coveredAgentCount()))
                    .thenComparingLong(Certificate::lowerBoundWatts));
  }

  private Optional<Long> computeBound(List<long[]> zoneTotals, BigInteger regret) {
    long[] total = Aggregate.sum(zoneTotals);
    BigInteger sum = regret.negate();
    for (int slot = 0; slot < slotCount; slot++) {
      sum = sum.add(multiply(total[slot], sentWeights[0][slot]));
    }
    return divideUp(sum.add(sumSlack(zoneTotals)), sentWeights[0]);
  }

  private BigInteger sumSlack(List<long[]> zoneTotals) {
    return IntStream.range(0, limits.size())
        .filter(index -> Arrays.stream(sentWeights[1 + index]).anyMatch(weight -> weight != 0))
        .boxed()
        .flatMap(index -> streamExcesses(limits.get(index), sentWeights[1 + index], zoneTotals))
        .filter(excess -> excess.signum() < 0)
        .reduce(BigInteger.ZERO, BigInteger::add);
  }

  private void recordProof(
      NodeLimit limit, List<long[]> zoneTotals, BigInteger regret, IterationOutcome outcome) {
    Optional<Long> shortfallWatts =
        divideUp(
                streamExcesses(limit, getWeights(limit), zoneTotals)
                    .reduce(regret.negate(), BigInteger::add),
                getWeights(limit))
            .filter(watts -> watts > 0);
    if (shortfallWatts.isPresent() && outcome.isComplete()) {
      proofs.add(
          new LimitProof(
              limit.getNodeIndex(),
              shortfallWatts.get(),
              outcome.countCoveredAgents(),
              outcome.waitingCount()));
    }
    if (shortfallWatts.isEmpty()) {
      unprovableLimits.add(limit);
      limit.recordFailedProof();
    }
  }

  /**
   * Returns each weight times the distance beyond its limit, which is negative within the limit.
   */
  private Stream<BigInteger> streamExcesses(
      NodeLimit limit, int[] weights, List<long[]> zoneTotals) {
    long[] total = limit.sumTotals(zoneTotals);
    return IntStream.range(0, slotCount)
        .filter(slot -> weights[slot] != 0)
        .mapToObj(
            slot ->
                multiply(total[slot], weights[slot])
                    .subtract(multiply(limit.getPricedWatts(slot, weights[slot]), weights[slot])));
  }

  private int[] getWeights(NodeLimit limit) {
    return sentWeights[1 + limits.indexOf(limit)];
  }

  private Optional<NodeLimit> findUntestedLimit() {
    return violatedLimits.stream()
        .filter(limit -> !isProven(limit) && !unprovableLimits.contains(limit))
        .findFirst();
  }

  private boolean isProven(NodeLimit limit) {
    return proofs.stream().anyMatch(proof -> proof.nodeIndex() == limit.getNodeIndex());
  }

  /** A total is an integer, so a bound on it may be rounded up. */
  private static Optional<Long> divideUp(BigInteger sum, int[] weights) {
    long weightSum = Arrays.stream(weights).asLongStream().map(Math::abs).sum();
    return weightSum == 0
        ? Optional.empty()
        : Optional.of(
            new BigDecimal(sum)
                .divide(BigDecimal.valueOf(weightSum), 0, RoundingMode.CEILING)
                .max(BigDecimal.valueOf(Long.MIN_VALUE))
                .longValueExact());
  }

  private static BigInteger multiply(long left, long right) {
    return BigInteger.valueOf(left).multiply(BigInteger.valueOf(right));
  }
}
