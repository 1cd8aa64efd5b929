package org.treeplan.node.ledgerapi;

import java.math.BigInteger;
import java.time.Instant;
import java.time.LocalDate;
import java.time.OffsetDateTime;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.treeplan.core.cost.Limits;
import org.treeplan.core.cost.Objective;
import org.treeplan.core.grid.Grid;
import org.treeplan.core.optimize.Certificate;
import org.treeplan.core.plan.Aggregate;
import org.treeplan.protocol.attendance.AgentStatus;
import org.treeplan.protocol.attendance.RunAttendance;
import org.treeplan.protocol.ledger.LedgerState;
import org.treeplan.protocol.registry.Registry;
import org.treeplan.protocol.run.Assessment;
import org.treeplan.protocol.run.Round;
import org.treeplan.protocol.run.RunPhase;
import org.treeplan.protocol.run.RunRequest;
import org.treeplan.protocol.run.RunStatus;
import org.treeplan.protocol.run.RunTerms;
import org.treeplan.protocol.run.TreeHealth;

/** Converts the ledger's runs and rounds to their JSON types. */
final class RunViews {
  private RunViews() {}

  static RoundView createRoundView(RunStatus run, Round round, NodeAccess access) {
    Grid grid = run.runGrid().grid();
    List<long[]> totals = grid.computeNodeTotals(round.listZoneTotals());
    return createRoundView(
        run,
        round,
        run.runGrid().findExactNodes().stream()
            .filter(node -> access.canReadTotal(run.runGrid(), node))
            .mapToObj(
                node ->
                    RoundView.NodeTotal.create(
                        grid.nodes().get(node), totals.get(node), run.request(), access))
            .toList(),
        access);
  }

  static RoundView createRoundView(
      RunStatus run, Round round, List<RoundView.NodeTotal> nodes, NodeAccess access) {
    long[] total = round.total();

    int planCount = round.agentCount() - round.standardProfileCount();
    return new RoundView(
        round.runId(),
        round.number(),
        round.iteration(),
        round.isFinal(),
        round.elapsedMillis(),
        Arrays.copyOf(total, run.request().getDaySlotCount()),
        access.selectLookahead(run.request(), total),
        run.request().computeDayPeakWatts(total),
        listCostTerms(run, round, access),
        run.request().search().objective().computeGlobalCost(Aggregate.getWatts(total)),
        round.certificate().map(Certificate::lowerBoundWatts).orElse(null),
        round.certificate().map(Certificate::coveredAgentCount).orElse(null),
        findBoundWaitingCount(run, round).orElse(null),
        round.agentCount(),
        round.standardProfileCount(),
        (double) Aggregate.getLocalCost(total)
            / Aggregate.LOCAL_COST_SCALE
            / Math.max(1, planCount),
        // The stored count of a converted run can be negative.
        Math.max(0, Aggregate.getMovedCount(total)),
        run.request().search().objective().limits().findViolations(total),
        nodes);
  }

  /** With one exceeded node and its limit, the exact shortfall would give that node's total. */
  private static List<String> listCostTerms(RunStatus run, Round round, NodeAccess access) {
    Grid grid = run.runGrid().grid();
    List<BigInteger> terms =
        new ArrayList<>(
            grid.computeCost(
                    run.request().search().objective(), round.total(), round.listZoneTotals())
                .terms());
    boolean readsAllNodes =
        IntStream.range(0, grid.nodes().size())
            .allMatch(node -> access.canReadTotal(run.runGrid(), node));
    if (!readsAllNodes && terms.get(0).signum() > 0) {
      terms.set(0, BigInteger.valueOf(Objective.MAX_CURVE_VALUE - round.number()));
    }
    return terms.stream().map(BigInteger::toString).toList();
  }

  static RunView createRunView(RunStatus run, LedgerState state, NodeAccess access) {
    RunRequest request = run.request();
    ZoneId zone = ZoneId.of(request.timeZone());
    Optional<Round> latest = run.latestRound();
    Optional<Round> baseline =
        state.getRounds(run.id()).stream().filter(round -> round.number() == 0).findFirst();
    Long baselinePeak = baseline.map(Round::total).map(request::computeDayPeakWatts).orElse(null);
    Long peak = latest.map(Round::total).map(request::computeDayPeakWatts).orElse(null);
    Long bound = latest.flatMap(Round::certificate).map(Certificate::lowerBoundWatts).orElse(null);
    Limits limits = request.search().objective().limits();
    RunAttendance attendance = state.getAttendance(run.id());
    // A cancelled run has never been in force.
    Optional<String> replacement =
        state.findReplacement(run.id()).filter(unused -> !state.isCancelled(run.id()));
    int[] zoneWaitingCounts =
        latest.isPresent()
            ? attendance.countWaitingAgents(run.runGrid())
            : new int[run.runGrid().grid().getZoneCount()];
    int offsetCount = Arrays.stream(zoneWaitingCounts).sum();
    List<NodeView> nodes = NodeView.listNodes(run, zoneWaitingCounts, access);
    Optional<RunStatus> amended = state.findBase(run);
    RunTerms terms = request.terms();
    boolean isCancelled = state.isCancelled(run.id());
    Optional<Assessment> assessment = state.findAssessment(run.id());
    Optional<BaselineView> defaults =
        latest.map(round -> new Baselines(state, access).createTotalBaseline(run));
    return new RunView(
        run.id(),
        state.computeRunRevision(run.id()),
        isCancelled && terms.isConditional()
            ? "discarded"
            : run.phase().name().toLowerCase(Locale.ROOT),
        terms.openedBy().isEmpty() ? null : terms.openedBy(),
        terms.isDryRun(),
        terms.condition() == RunTerms.Condition.LIMITS_MET,
        terms.isRolling(),
        terms
            .reduction()
            .filter(asked -> asked.nodeId().stream().allMatch(access::canList))
            .map(asked -> describeReduction(request, asked))
            .orElse(null),
        AssessmentView.findFigures(state, run)
            .flatMap(figures -> AssessmentView.create(run, figures, access))
            .orElse(null),
        LocalDate.parse(request.date()),
        zone,
        toDateTime(request.dayStartMillis(), zone),
        request.slotSeconds(),
        request.getDaySlotCount(),
        request.search().objective().frozenSlotCount(),
        amended.map(RunStatus::id).orElse(null),
        amended.flatMap(base -> latest.map(round -> computeChange(base, round))).orElse(null),
        amended.map(base -> listLiftedLimitSlots(base.request(), request)).orElse(List.of()),
        toDateTime(request.startAtMillis(), zone),
        run.isConverted() ? null : toDateTime(run.gateClosureMillis(), zone),
        toDateTime(request.cutoffMillis(), zone),
        request.finalizeWhenConverged()
            ? OpenRunBody.Finalization.CONVERGED
            : OpenRunBody.Finalization.CUTOFF,
        latest.isPresent() ? toDateTime(run.startedAtMillis(), zone) : null,
        run.phase() == RunPhase.FINAL ? toDateTime(state.getFinalAtMillis(run.id()), zone) : null,
        request.search().objective().name(),
        request.search().burdenWeight(),
        run.agentCount(),
        run.joinedCount(),
        run.waitingCount(),
        offsetCount,
        Arrays.stream(state.countRevisedAgents(run.id())).sum(),
        latest.map(Round::number).orElse(null),
        baselinePeak,
        defaults.map(BaselineView::peakWatts).orElse(null),
        peak,
        latest
            .flatMap(
                round ->
                    Arrays.stream(access.selectLookahead(request, round.total()))
                        .boxed()
                        .max(Long::compare))
            .orElse(null),
        bound,
        latest
            .flatMap(Round::certificate)
            .map(proven -> run.agentCount() - proven.coveredAgentCount())
            .orElse(null),
        latest.flatMap(round -> findBoundWaitingCount(run, round)).orElse(null),
        request.findBase().isPresent()
            ? null
            : computeGap(
                // Round 0 of an earlier release's conditional first run is optimized already.
                assessment.map(Assessment::peakBeforeWatts).orElse(computeCost(request, baseline)),
                computeCost(request, latest),
                bound),
        run.listTotalViolations(/* isFrozen= */ false),
        run.findStopReport()
            .map(report -> report.reason().name().toLowerCase(Locale.ROOT))
            .orElse(null),
        listInfeasibleLimits(run, access),
        request.tree(),
        state.readRegistry(registry -> createTreeView(run, attendance, registry, access)),
        listLimits(limits.lowerWatts()),
        listLimits(limits.upperWatts()),
        replacement.orElse(null),
        countStatuses(attendance),
        isCancelled
            ? RunWarnings.listCancellations(run, assessment, amended)
            : RunWarnings.listWarnings(
                run,
                attendance,
                replacement,
                Stream.concat(
                        Caps.listWarnings(state, run, access).stream(),
                        listPeakWarnings(run, defaults, state).stream())
                    .toList(),
                nodes.stream().filter(node -> access.canList(node.nodeId())).toList(),
                offsetCount,
                state.getOmittedHomeCount(run.id()),
                access),
        NodeView.filterExactNodes(run.runGrid(), nodes, access),
        run.runGrid().coverage().estimatedHomeCount(),
        run.runGrid().coverage().foreignHomeCount(),
        access.filterNodeIds(run.runGrid().omittedNodeIds()),
        access.filterNodeIds(run.runGrid().listUncheckedNodeIds()));
  }

  private static OpenRunBody.Reduction describeReduction(
      RunRequest request, RunTerms.Reduction reduction) {
    ZoneId zone = ZoneId.of(request.timeZone());
    return new OpenRunBody.Reduction(
        reduction.watts(),
        toDateTime(request.getSlotStartMillis(reduction.firstSlot()), zone).toLocalTime(),
        toDateTime(request.getSlotStartMillis(reduction.endSlot()), zone).toLocalTime(),
        reduction.nodeId().orElse(null));
  }

  /** In the lookahead, round 0 of the date's first run stands for the default plans. */
  private static List<Warning> listPeakWarnings(
      RunStatus run, Optional<BaselineView> defaults, LedgerState state) {
    if (defaults.isEmpty()) {
      return List.of();
    }
    long[] latestTotal = run.latestRound().orElseThrow().total();
    int slotCount = run.request().getSlotCount();
    long[] before = Arrays.copyOf(state.getFirstTotal(defaults.get().run()), slotCount);
    System.arraycopy(defaults.get().totalWatts(), 0, before, 0, run.request().getDaySlotCount());
    return PeakWarnings.listWarnings(
        before, Arrays.copyOf(latestTotal, slotCount), run.request().search().objective().limits());
  }

  private static List<RunView.InfeasibleLimit> listInfeasibleLimits(
      RunStatus run, NodeAccess access) {
    List<Grid.Node> nodes = run.runGrid().grid().nodes();
    return run.findStopReport().stream()
        .flatMap(report -> report.proofs().stream())
        .filter(
            proof ->
                proof.nodeIndex() == Grid.NO_NODE
                    || access.canReadTotal(run.runGrid(), proof.nodeIndex()))
        .map(
            proof ->
                new RunView.InfeasibleLimit(
                    proof.nodeIndex() == Grid.NO_NODE ? null : nodes.get(proof.nodeIndex()).id(),
                    proof.minShortfallWatts(),
                    run.isConverted() ? null : run.agentCount() - proof.coveredAgentCount(),
                    run.isConverted() ? null : proof.waitingCount()))
        .toList();
  }

  private static Optional<Integer> findBoundWaitingCount(RunStatus run, Round round) {
    return round.certificate().filter(unused -> !run.isConverted()).map(Certificate::waitingCount);
  }

  private static List<Integer> listLiftedLimitSlots(RunRequest base, RunRequest request) {
    Limits before = base.search().objective().limits();
    Limits after = request.search().objective().limits();
    return IntStream.range(request.getFrozenSlotCount(), request.getSlotCount())
        .filter(
            slot ->
                getLimit(before.upperWatts(), slot, 1) < getLimit(after.upperWatts(), slot, 1)
                    || getLimit(before.lowerWatts(), slot, -1)
                        > getLimit(after.lowerWatts(), slot, -1))
        .boxed()
        .toList();
  }

  /** {@code sign} is 1 for an upper limit, and -1 for a lower one. */
  private static long getLimit(long[] limitWatts, int slot, int sign) {
    return slot < limitWatts.length ? limitWatts[slot] : sign * Objective.MAX_CURVE_VALUE;
  }

  private static LoadChange computeChange(RunStatus base, Round round) {
    return LoadChange.compute(
        base.latestTotal().orElseThrow(),
        round.total(),
        base.request().getSlotCount(),
        base.request().slotSeconds());
  }

  private static List<@Nullable Long> listLimits(long[] limitWatts) {
    List<@Nullable Long> limits = new ArrayList<>();
    for (long watts : limitWatts) {
      limits.add(Math.abs(watts) < Objective.MAX_CURVE_VALUE ? watts : null);
    }
    return limits;
  }

  private static Map<String, Integer> countStatuses(RunAttendance attendance) {
    Map<String, Integer> counts = new LinkedHashMap<>();
    if (attendance.getSize() > 0) {
      for (AgentStatus status : AgentStatus.values()) {
        counts.put(status.getName(), attendance.countAgents(status));
      }
    }
    return counts;
  }

  private static RunView.Tree createTreeView(
      RunStatus run, RunAttendance attendance, Registry registry, NodeAccess access) {
    TreeHealth health = run.health();
    boolean hasIds = access.canReadHomeIds();
    return new RunView.Tree(
        run.epoch(),
        health.rootAgent() < 0 || !hasIds ? null : registry.getAgent(health.rootAgent()).id(),
        hasIds ? listAgentIds(health.rootChildAgents(), registry) : List.of(),
        health.cohortCount(),
        health.failedCohortCount(),
        health.replyCount(),
        attendance.countUnreachableAgents(),
        health.waitingCount(),
        health.latencyMicros(),
        health.iterationCount(),
        health.converged(),
        hasIds ? listAgentIds(health.faultyAgents(), registry) : List.of());
  }

  static List<String> listAgentIds(int[] agentNumbers, Registry registry) {
    return Arrays.stream(agentNumbers).mapToObj(agent -> registry.getAgent(agent).id()).toList();
  }

  private static @Nullable Double computeGap(
      @Nullable Long baselinePeak, @Nullable Long peak, @Nullable Long bound) {
    if (baselinePeak == null || peak == null || bound == null) {
      return null;
    }
    return peak <= bound ? 0 : (double) (peak - bound) / (Math.max(baselinePeak, peak) - bound);
  }

  /** Returns the global cost. It is in watts in every run that has a bound. */
  private static @Nullable Long computeCost(RunRequest request, Optional<Round> round) {
    return round
        .map(
            present ->
                request
                    .search()
                    .objective()
                    .dropFrozenSlots()
                    .getCostFunction()
                    .computeExact(
                        request
                            .search()
                            .objective()
                            .dropFrozenSlots(Aggregate.getWatts(present.total())))
                    .longValue())
        .orElse(null);
  }

  private static OffsetDateTime toDateTime(long epochMillis, ZoneId zone) {
    return OffsetDateTime.ofInstant(Instant.ofEpochMilli(epochMillis), zone);
  }
}
