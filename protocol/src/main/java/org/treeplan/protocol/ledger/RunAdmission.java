package org.treeplan.protocol.ledger;

import static org.treeplan.protocol.runtime.RefusedException.Reason.CONFLICT;
import static org.treeplan.protocol.runtime.RefusedException.Reason.INVALID;

import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.treeplan.core.grid.Grid;
import org.treeplan.protocol.grid.GridDefinition;
import org.treeplan.protocol.grid.GridPlanner;
import org.treeplan.protocol.privacy.RosterPolicy;
import org.treeplan.protocol.registry.Registry;
import org.treeplan.protocol.run.NodeCap;
import org.treeplan.protocol.run.RunGrid;
import org.treeplan.protocol.run.RunKind;
import org.treeplan.protocol.run.RunPhase;
import org.treeplan.protocol.run.RunRequest;
import org.treeplan.protocol.run.RunSpec;
import org.treeplan.protocol.run.TreeSettings;
import org.treeplan.protocol.runtime.RefusedException;
import org.treeplan.protocol.topology.Roster;
import org.treeplan.protocol.topology.RosterIndex;

/** Decides whether a request may open a run, and which result and roster that run continues. */
record RunAdmission(
    RunCatalog runs,
    Registry registry,
    int firstEnrolledHost,
    GridDefinition grid,
    long nowMillis) {
  /** Each conditional run tells whether an unseen total meets limits of the operator's choice. */
  static final int MAX_CANCELLED_RUN_COUNT = 100;

  /** What the heap of a home holds as the root: 8,680 nodes with 36 hours of 15-minute slots. */
  static final long MAX_NODE_SLOT_COUNT = 1_250_000;

  RunAdmission withGrid(GridDefinition other) {
    return new RunAdmission(runs, registry, firstEnrolledHost, other, nowMillis);
  }

  DateOrder getDateOrder() {
    return new DateOrder(runs, firstEnrolledHost);
  }

  /** Throws {@link RefusedException} unless {@code requested} may open a run. */
  void validateRequest(RunRequest requested) {
    RunRequest request = inheritFloors(requested);
    Optional<RunRecord> replaced = runs.findByNonce(request.nonce());
    CONFLICT.require(
        replaced.filter(run -> run.getPhase() != RunPhase.JOINING).isEmpty(),
        "the run for %s has started",
        request.date());
    // Its plans are no longer novel, so another run would leave those homes waiting.
    CONFLICT.require(
        replaced.flatMap(RunRecord::findDeposit).isEmpty(),
        "the run for %s is committing its first round; repeat the request in a few seconds",
        request.date());
    CONFLICT.require(
        runs.streamByDate(request.date(), RunKind.DELIVERY)
            .noneMatch(run -> run.getPhase().isActive() && run.findDeposit().isPresent()),
        "a delivery run of %s is committing readings; repeat the request in a few seconds",
        request.date());
    INVALID.require(
        request.cutoffMillis() > nowMillis,
        "cutoff %s is not after the ledger's time, %s",
        Instant.ofEpochMilli(request.cutoffMillis()),
        Instant.ofEpochMilli(nowMillis));
    CONFLICT.require(
        replaced.isPresent()
            || runs.countUnfinished(RunKind.PLANNING) < RunCatalog.MAX_UNFINISHED_RUNS,
        "%d runs are unfinished, which is the limit; wait until one is final",
        RunCatalog.MAX_UNFINISHED_RUNS);
    try {
      request.search().objective().validate(request.getSlotCount());
    } catch (IllegalArgumentException e) {
      throw new RefusedException(INVALID, String.valueOf(e.getMessage()));
    }
    Optional<RunRecord> base = findBase(request);
    if (base.isPresent()) {
      validateAmendment(base.get(), request);
    } else {
      findEnrolledResult(request.date()).ifPresent(result -> validateReplacement(result, request));
    }
    requireNoOtherRun(request);
    // Only a run that is certain to become the result may end a delivery run.
    CONFLICT.require(
        !request.terms().isConditional()
            || runs.streamByDate(request.date(), RunKind.DELIVERY)
                .noneMatch(run -> run.getPhase().isActive()),
        "a delivery run of %s is unfinished; repeat the request once it is final",
        request.date());
    CONFLICT.require(
        !request.terms().isConditional() || base.isPresent(),
        "dry_run and only_if_met need a result of %s to amend, and cannot be fresh; run the date first",
        request.date());
    CONFLICT.require(
        !request.terms().isConditional()
            || runs.streamByDate(request.date()).filter(RunRecord::isCancelled).count()
                < MAX_CANCELLED_RUN_COUNT,
        "%s has had %d dry or rejected runs, which is the limit",
        request.date(),
        MAX_CANCELLED_RUN_COUNT);
    grid.inputs().requireSlotsOf(request);
    createPolicy(createRoster(request), request.tree()).validate();
    requireCappedNodes(request, base, cap -> ReducedNode.isRequestedCap(this, request, cap));
    requireSearchableGrid(request, base);
    INVALID.require(
        !request.search().isClassic() || grid.nodes().isEmpty(),
        "the grid has %d nodes, but classic mode cannot enforce their limits; use the private search",
        grid.nodes().size());
  }

  /** Every home that became the root of a larger run would exhaust its heap. */
  private void requireSearchableGrid(RunRequest request, Optional<RunRecord> base) {
    long slotCount = request.withLookaheadIncluded(true).getSlotCount();
    if (grid.nodes().size() * slotCount <= MAX_NODE_SLOT_COUNT || !includesEnrolledHomes(request)) {
      return;
    }
    int nodeCount = planGrid(request, createRoster(request, base), base).grid().nodes().size();
    CONFLICT.require(
        nodeCount * slotCount <= MAX_NODE_SLOT_COUNT,
        "the run would enforce %d nodes, but with %d slots a home can lead the search for at most %d; remove uncongested nodes from the grid, or raise min_node_movers",
        nodeCount,
        slotCount,
        MAX_NODE_SLOT_COUNT / slotCount);
  }

  /** Throws {@link RefusedException} if amendments could not keep a current run's caps. */
  void validateGrid() {
    runs.streamByKind(RunKind.PLANNING)
        .filter(run -> !run.getRequest().terms().nodeCaps().isEmpty() && run.hasSelections())
        .filter(
            run ->
                run.getPhase().isActive()
                    || runs.findResult(run.getRequest().date()).equals(Optional.of(run)))
        .forEach(run -> requireCappedNodes(run.getRequest(), Optional.of(run), cap -> false));
  }

  /**
   * A run has no total for a node that it does not enforce, so it would ignore its cap. A cap is
   * about the homes that the node has in {@code base}, unless {@code isForPresentGrid}.
   */
  private void requireCappedNodes(
      RunRequest request, Optional<RunRecord> base, Predicate<NodeCap> isForPresentGrid) {
    List<NodeCap> caps =
        request.terms().nodeCaps().stream()
            .filter(cap -> request.getSlotStartMillis(cap.getEndSlot()) > nowMillis)
            .toList();
    if (caps.isEmpty()) {
      return;
    }
    Roster roster = createRoster(request, base);
    RunGrid planned = planGrid(request, roster, base);
    Set<String> regroupedIds =
        base.map(result -> Inheritance.create(result, roster, planned).findRegroupedNodeIds())
            .orElse(Set.of());
    Set<String> enforcedIds =
        planned.grid().nodes().stream().map(Grid.Node::id).collect(Collectors.toSet());
    for (NodeCap cap : caps) {
      CONFLICT.require(
          enforcedIds.contains(cap.nodeId()),
          "with this grid and min_movers, an amendment cannot enforce node %s, which a reduction caps until %s; keep the node and the size of its zone until then, or first lift all caps with 'treeplan run --date %s --no-limits'",
          cap.nodeId(),
          Instant.ofEpochMilli(request.getSlotStartMillis(cap.getEndSlot())),
          request.date());
      CONFLICT.require(
          !regroupedIds.contains(cap.nodeId()) || isForPresentGrid.test(cap),
          "with this grid, node %s has other nodes below it than in the result, so its cap would apply to other homes; repeat a new reduction, and before 'grid set', lift the caps with 'treeplan run --date %s --no-limits'",
          cap.nodeId(),
          request.date());
    }
  }

  /** Only runs of stand-ins that start from nothing may overlap, each with its own seen totals. */
  private void requireNoOtherRun(RunRequest request) {
    boolean isExclusive =
        (request.amendment().isPresent() && runs.findResult(request.date()).isPresent())
            || request.getFrozenSlotCount() > 0
            || includesEnrolledHomes(request);
    runs.streamByDate(request.date())
        .filter(run -> run.getPhase().isActive() && run.getRequest().nonce() != request.nonce())
        .forEach(
            other ->
                CONFLICT.require(
                    !isExclusive && !includesEnrolledHomes(other.getSpec()),
                    "run %s is unfinished; amend its result once it is final",
                    other.getResidentSpec().id()));
  }

  private void validateAmendment(RunRecord base, RunRequest request) {
    RunSpec spec = base.getSpec();
    int slotCount =
        request.withLookaheadIncluded(spec.request().includesLookahead()).getSlotCount();
    CONFLICT.require(
        base.hasSelections(),
        "run %s cannot be continued: its selections are past retention; set fresh to replace its result",
        spec.id());
    CONFLICT.require(
        spec.request().getSlotCount() == slotCount,
        "run %s cannot be continued: it has %d slots including its lookahead_hours, not %d; set fresh to replace its result",
        spec.id(),
        spec.request().getSlotCount(),
        slotCount);
  }

  /** A new round 0 changes every slot of {@code result}, which enrolled homes follow. */
  private void validateReplacement(RunRecord result, RunRequest request) {
    String id = result.getResidentSpec().id();
    CONFLICT.require(
        request.amendment().isEmpty(),
        "run %s cannot be continued: an earlier release has stored it; set fresh to replace its result",
        id);
    boolean isInForce = nowMillis < result.getEndMillis();
    String remedy = isInForce && !result.isConverted() ? "; amend it instead" : "";
    CONFLICT.require(
        includesEnrolledHomes(request),
        "a fresh run that leaves out the enrolled homes cannot replace run %s, which counts their plans%s",
        id,
        remedy);
    String message =
        "a fresh run cannot replace run %s, because it would change the enrolled homes' %s"
            + remedy;
    RunRequest replaced = result.getRequest();
    CONFLICT.require(
        !isInForce || request.cutoffMillis() <= replaced.dayStartMillis(),
        message,
        id,
        "slots that begin before its cutoff");
    CONFLICT.require(replaced.getFrozenSlotCount() == 0, message, id, "frozen slots");
    CONFLICT.require(
        !(isInForce
            && replaced.includesLookahead()
            && getDateOrder().isLookaheadFrozen(request.date())),
        message,
        id,
        "load after midnight, which the next day's run counts");
  }

  /**
   * Returns {@code request} with the frozen slots of the result that it follows, and with that
   * result's {@code minMovers} if it is higher. Homes whose floor is above a lower value would be
   * the only ones that do not move again.
   */
  RunRequest inheritFloors(RunRequest request) {
    RunRequest floored =
        runs.findResult(request.date())
            .filter(result -> request.amendment().isPresent())
            .map(result -> result.getRequest().getFrozenSlotCount())
            .filter(count -> count > request.getFrozenSlotCount() && count < request.getSlotCount())
            .map(request::withFrozenSlotCount)
            .orElse(request);
    return findEnrolledTree(request.date())
        .filter(unused -> request.amendment().isPresent() || includesEnrolledHomes(request))
        .filter(tree -> tree.minMovers() > request.tree().minMovers())
        .map(floored::withTree)
        .orElse(floored);
  }

  /** Returns the result that {@code request} amends. */
  Optional<RunRecord> findBase(RunRequest request) {
    return runs.findResult(request.date())
        .filter(
            run ->
                request.amendment().isPresent() && !run.isConverted() && !hasUndecidedHorizon(run));
  }

  /** Returns the result of {@code date}, if it counts plans of enrolled homes. */
  Optional<RunRecord> findEnrolledResult(String date) {
    return runs.findResult(date)
        .filter(result -> result.countsPlans() && findEnrolledTree(date).isPresent());
  }

  /** Returns the strictest tree under which a final run of {@code date} counts enrolled homes. */
  private Optional<TreeSettings> findEnrolledTree(String date) {
    return runs.streamByDate(date)
        .filter(run -> run.getPhase() == RunPhase.FINAL && run.countsPlans())
        .map(RunRecord::getResidentSpec)
        .filter(this::includesEnrolledHomes)
        .map(spec -> spec.request().tree())
        .max(Comparator.comparingInt(TreeSettings::minMovers));
  }

  /** The first plans of a date decide whether it has a lookahead, which an amendment cannot add. */
  private static boolean hasUndecidedHorizon(RunRecord result) {
    RunRequest request = result.getRequest();
    return !result.countsPlans()
        && request.withLookaheadIncluded(true).getSlotCount() > request.getSlotCount();
  }

  Roster createRoster(RunRequest request) {
    return createRoster(request, findBase(request));
  }

  private Roster createRoster(RunRequest request, Optional<RunRecord> base) {
    return base.map(result -> ContinuedRoster.create(result, request, registry))
        .orElseGet(registry::createRoster);
  }

  /** Returns the grid of a run that continues {@code base}, or of a first run. */
  RunGrid planGrid(RunRequest request, Roster roster, Optional<RunRecord> base) {
    if (grid.nodes().isEmpty()) {
      return RunGrid.NONE;
    }
    GridPlanner planner = createGridPlanner(roster, request.tree(), Optional.of(request));
    return base.map(result -> planner.planContinuation(result.getSpec(), registry::isRemoved))
        .orElseGet(planner::planRun)
        .addCaps(request.terms().nodeCaps());
  }

  GridPlanner createGridPlanner(Roster roster, TreeSettings tree, Optional<RunRequest> request) {
    return new GridPlanner(
        request.map(grid::resolveInputs).orElse(grid),
        createPolicy(roster, tree),
        new RegisteredHomes(registry, request));
  }

  boolean includesEnrolledHomes(RunSpec spec) {
    return createPolicy(spec.roster(), spec.request().tree()).includesEnrolledHomes();
  }

  private boolean includesEnrolledHomes(RunRequest request) {
    return createPolicy(registry.createRoster(), request.tree()).includesEnrolledHomes();
  }

  private RosterPolicy createPolicy(Roster roster, TreeSettings tree) {
    return new RosterPolicy(new RosterIndex(roster, firstEnrolledHost), tree);
  }
}
