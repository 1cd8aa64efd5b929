package org.treeplan.protocol.ledger;

import static org.treeplan.protocol.runtime.RefusedException.Reason.CONFLICT;

import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.treeplan.core.grid.Grid;
import org.treeplan.protocol.run.Assessment;
import org.treeplan.protocol.run.Assessor;
import org.treeplan.protocol.run.NodeCap;
import org.treeplan.protocol.run.RunGrid;
import org.treeplan.protocol.run.RunRequest;
import org.treeplan.protocol.run.RunSpec;
import org.treeplan.protocol.run.RunTerms;
import org.treeplan.protocol.topology.Roster;

/**
 * The load that a reduction's node has in the amended result. It is that of the zones which the
 * node supplies in the amendment, since a zone may have left or joined it after the result.
 */
final class ReducedNode {
  private ReducedNode() {}

  /**
   * Returns the cap of the node's reduction in {@code request}. Every later root gets the limits,
   * so those of a small node do not give its exact total.
   */
  static NodeCap createCap(RunAdmission admission, RunRequest request) {
    RunTerms terms = request.terms();
    RunTerms.Reduction reduction = terms.reduction().orElseThrow();
    String id = reduction.nodeId().orElseThrow();
    RunRecord base = admission.findBase(request).orElseThrow();
    RunGrid baseGrid = base.getSpec().runGrid();
    int baseNode = baseGrid.findExactNode(id);
    CONFLICT.require(
        baseNode >= 0,
        "run %s does not enforce node %s; 'treeplan grid show' lists the nodes",
        base.getSpec().id(),
        id);
    // The admission refuses a request whose result cannot be mapped.
    Optional<Inheritance> inheritance =
        findInheritance(admission, base, request)
            .filter(found -> terms.findReducedNode(found.grid().grid()) != Grid.NO_NODE);
    CONFLICT.require(
        inheritance.stream().allMatch(found -> found.grid().findExactNode(id) >= 0),
        "homes have moved into or out of node %s since run %s, so no total has its present load; reduce at a node above it, or, before the date begins, plan it again with 'treeplan run --date %s --fresh'",
        id,
        base.getSpec().id(),
        request.date());
    long[] watts =
        inheritance.map(ReducedNode::mapTotals).orElseGet(() -> getTotals(base)).selectWatts(terms);
    boolean isRestricted =
        Stream.concat(Stream.of(baseGrid), inheritance.map(Inheritance::grid).stream())
            .anyMatch(
                grid -> grid.coverage().restrictedNodes().get(terms.findReducedNode(grid.grid())));
    long stepWatts = isRestricted ? Assessment.STEP_WATTS : 1;
    return new NodeCap(
        id,
        reduction.firstSlot(),
        IntStream.range(reduction.firstSlot(), reduction.endSlot())
            .mapToLong(
                slot -> Math.floorDiv(watts[slot] - reduction.watts(), stepWatts) * stepWatts)
            .toArray());
  }

  /** Returns whether {@code cap} is the reduction of {@code request} under the present grid. */
  static boolean isRequestedCap(RunAdmission admission, RunRequest request, NodeCap cap) {
    if (!request
        .terms()
        .reduction()
        .flatMap(RunTerms.Reduction::nodeId)
        .equals(Optional.of(cap.nodeId()))) {
      return false;
    }
    NodeCap expected = createCap(admission, request);
    return expected.implies(cap) && cap.implies(expected);
  }

  /**
   * Returns the totals of {@code base} with which those of its amendment {@code run} are compared.
   * Empty if the zones differ, and those of their agents are past retention.
   */
  static Optional<Assessor.Totals> findAmendedTotals(RunRecord base, RunRecord run) {
    RunSpec spec = run.getSpec();
    if (spec.request().terms().findReducedNode(spec.getGrid()) == Grid.NO_NODE) {
      return Optional.of(getTotals(base));
    }
    if (base.hasSelections() && run.hasSelections()) {
      return Optional.of(mapTotals(Inheritance.create(base, spec.roster(), spec.runGrid())));
    }
    return Optional.of(getTotals(base))
        .filter(
            unused -> countReducedAgents(base.getSpec(), spec) == countReducedAgents(spec, spec));
  }

  private static int countReducedAgents(RunSpec spec, RunSpec amendment) {
    return spec.runGrid()
        .countNodeAgents()[amendment.request().terms().findReducedNode(spec.getGrid())];
  }

  private static Optional<Inheritance> findInheritance(
      RunAdmission admission, RunRecord base, RunRequest request) {
    if (!base.hasSelections()) {
      return Optional.empty();
    }
    admission.grid().inputs().requireSlotsOf(request);
    RunRequest floored = admission.inheritFloors(request);
    Roster roster = admission.createRoster(floored);
    return Optional.of(
        Inheritance.create(base, roster, admission.planGrid(floored, roster, Optional.of(base))));
  }

  private static Assessor.Totals mapTotals(Inheritance inheritance) {
    return new Assessor.Totals(inheritance.grid().grid(), inheritance.mapTotals());
  }

  private static Assessor.Totals getTotals(RunRecord base) {
    return new Assessor.Totals(base.getSpec().getGrid(), base.getLatestTotals());
  }
}
