package org.treeplan.testkit.simulation.check;

import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.treeplan.core.optimize.Certificate;
import org.treeplan.core.search.StopReason;
import org.treeplan.core.search.StopReport;
import org.treeplan.protocol.run.Round;
import org.treeplan.protocol.run.RunRequest;
import org.treeplan.protocol.runtime.AgentFaults;
import org.treeplan.testkit.benchmark.PeakBound;
import org.treeplan.testkit.simulation.Simulation;
import org.treeplan.testkit.simulation.Violation;

/**
 * Compares a final run's proofs, bound and {@code optimal} with the homes' real plan sets.
 * Unavailable and waiting homes are fixed.
 */
final class ClaimChecker {
  /** The central bound of a larger roster takes seconds. */
  private static final int MAX_AGENT_COUNT = 1000;

  /** The share of the peak by which {@link PeakBound} may miss the relaxation's optimum. */
  private static final double BOUND_TOLERANCE = 0.001;

  private ClaimChecker() {}

  /** Skips runs with a lookahead, in which a poll can forbid some moves. */
  static void checkFinal(Simulation simulation, RunTruth run, IntPredicate isAvailable) {
    RunRequest request = run.getRequest();
    Round round = run.getLatestRound();
    if (round.agentCount() > MAX_AGENT_COUNT
        || run.findSpec().isEmpty()
        || request.lookahead().isPresent()) {
      return;
    }
    SelectionSpace space =
        SelectionSpace.createForResult(run, request.getFrozenSlotCount(), isAvailable);
    StopReport report =
        simulation.getLog().getCommittedState().getRun(run.getId()).findStopReport().orElseThrow();
    requireClaim(
        run,
        report.proofs().isEmpty() || !space.canMeet(LimitChecker.listLimits(run)),
        "proves a limit infeasible that a central search meets");
    int waitingCount =
        (int)
            IntStream.range(0, round.agentCount())
                .filter(isAvailable)
                .filter(run::isWaiting)
                .count();
    requireClaim(
        run,
        report.reason() != StopReason.OPTIMAL || waitingCount == 0,
        "is optimal while " + waitingCount + " homes wait");
    int maxCoveredCount = round.agentCount() - waitingCount;
    requireClaim(
        run,
        round.certificate().stream().allMatch(bound -> bound.coveredAgentCount() <= maxCoveredCount)
            && report.proofs().stream()
                .allMatch(proof -> proof.coveredAgentCount() <= maxCoveredCount),
        "has a bound or a proof that covers some of its " + waitingCount + " waiting homes");
    if (request.search().objective().isPlainPeak() && run.getGrid().grid().isEmpty()) {
      List<int[][]> unfrozen =
          space.options().stream()
              .map(
                  options ->
                      Arrays.stream(options)
                          .map(
                              watts ->
                                  Arrays.copyOfRange(
                                      watts, request.getFrozenSlotCount(), watts.length))
                          .toArray(int[][]::new))
              .toList();
      int offlineCount =
          (int)
              IntStream.range(0, round.agentCount())
                  .filter(
                      agent ->
                          simulation.getAgentFaults().getDelayNanos(agent) == AgentFaults.OFFLINE)
                  .count();
      checkPeak(run, report.reason(), waitingCount, offlineCount, PeakBound.computeBound(unfrozen));
    }
  }

  private static void checkPeak(
      RunTruth run, StopReason reason, int waitingCount, int offlineCount, double boundWatts) {
    Round round = run.getLatestRound();
    long peakWatts = computePeakWatts(run, round);
    double maxBoundWatts = boundWatts + BOUND_TOLERANCE * Math.abs(peakWatts) + 1;
    round
        .certificate()
        .filter(
            bound ->
                bound.coveredAgentCount() + Math.min(bound.waitingCount(), waitingCount)
                    >= round.agentCount() - offlineCount)
        .map(Certificate::lowerBoundWatts)
        .ifPresent(
            watts ->
                requireClaim(
                    run,
                    watts <= maxBoundWatts,
                    "has a bound of %s W, but the central one is %s W"
                        .formatted(watts, boundWatts)));
    double savingWatts = computePeakWatts(run, run.getRounds().get(0).round()) - boundWatts;
    requireClaim(
        run,
        reason != StopReason.OPTIMAL
            || peakWatts
                <= maxBoundWatts + Math.max(0.0015 * savingWatts, 0.001 * Math.abs(peakWatts)),
        "is optimal at %s W, but the central bound is %s W".formatted(peakWatts, boundWatts));
  }

  private static long computePeakWatts(RunTruth run, Round round) {
    return Arrays.stream(
            round.total(), run.getRequest().getFrozenSlotCount(), run.getRequest().getSlotCount())
        .max()
        .orElseThrow();
  }

  private static void requireClaim(RunTruth run, boolean isTrue, String description) {
    Violation.require(
        isTrue, Violation.Invariant.CLAIMED, () -> "run " + run.getId() + " " + description);
  }
}
