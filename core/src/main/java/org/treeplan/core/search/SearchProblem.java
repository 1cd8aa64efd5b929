package org.treeplan.core.search;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.Stream;
import org.treeplan.core.cost.CostFunction;
import org.treeplan.core.cost.Limits;
import org.treeplan.core.cost.Objective;
import org.treeplan.core.grid.Grid;
import org.treeplan.core.optimize.ApproximateCost;
import org.treeplan.core.optimize.SearchSettings;
import org.treeplan.core.plan.Aggregate;

/**
 * The constants of one run's search. Neither the objective nor any total has frozen slots.
 *
 * @param isAmendment whether the search starts from an earlier result, and should move few homes
 * @param frozenLookaheadCount how many of the last slots are frozen, and so have no node limits
 */
public record SearchProblem(
    SearchSettings settings,
    Grid grid,
    int[] zoneSizes,
    int[] zoneCohortCounts,
    int[] zoneMinMovers,
    boolean isAmendment,
    int frozenLookaheadCount) {
  /** With fewer cohorts, the proposals are too few to estimate a Hessian. */
  private static final int MIN_ANNEALED_COHORT_COUNT = 24;

  /** With fewer homes, the noise of the last corrections exceeds the gap of a refinement. */
  private static final int MIN_ANNEALED_AGENT_COUNT = 12_000;

  /** With fewer proposals to combine, a descent gains little. */
  private static final int MIN_DESCENT_COHORT_COUNT = 8;

  /** With more cohorts, annealing a sample reaches a good total sooner than a descent. */
  private static final int MAX_DESCENT_COHORT_COUNT = 160;

  /** The Hessian has the square of this many entries. */
  private static final int MAX_ANNEALED_SLOT_COUNT = 400;

  /** Returns this problem under the limits of {@code objective} and {@code otherGrid}. */
  public SearchProblem withLimits(Objective objective, Grid otherGrid) {
    return new SearchProblem(
        settings.withObjective(objective),
        otherGrid,
        zoneSizes,
        zoneCohortCounts,
        zoneMinMovers,
        isAmendment,
        frozenLookaheadCount);
  }

  int countAgents() {
    return getObjective().weights().agentCount();
  }

  int countAgents(BitSet zones) {
    return zones.stream().map(zone -> zoneSizes[zone]).sum();
  }

  CostFunction getCostFunction() {
    return getObjective().getCostFunction();
  }

  /** Returns whether a descent is faster than a refinement, given that the limits are met. */
  boolean canDescend() {
    return getObjective().weights().isZero()
        && !isAmendment
        && countCohorts() >= MIN_DESCENT_COHORT_COUNT;
  }

  int findHighestMinMovers() {
    return Arrays.stream(zoneMinMovers).max().orElseThrow();
  }

  int countCohorts() {
    return Arrays.stream(zoneCohortCounts).sum();
  }

  /** Returns whether the {@link Annealer} can search totals of {@code slotCount} slots. */
  boolean canAnneal(int slotCount) {
    return getObjective().getCostFunction().isPeak()
        && getObjective().weights().isZero()
        && !settings.isClassic()
        && !isAmendment
        && hasLargeRoster()
        && slotCount <= MAX_ANNEALED_SLOT_COUNT
        && countCohorts() - zoneCohortCounts.length >= MIN_ANNEALED_COHORT_COUNT;
  }

  boolean hasLargeRoster() {
    return countAgents() >= MIN_ANNEALED_AGENT_COUNT;
  }

  /** Returns whether the search begins with the annealing. */
  boolean skipsDescent() {
    return countCohorts() > MAX_DESCENT_COHORT_COUNT;
  }

  /** Returns the cost of the totals of all zones. */
  public ApproximateCost computeCost(List<long[]> zoneTotals) {
    ApproximateCost cost =
        ApproximateCost.createFunction(getObjective()).apply(Aggregate.sum(zoneTotals));
    return new ApproximateCost(
        grid.computeViolationWatts(
            zoneTotals, 0, Aggregate.getSlotCount(zoneTotals.get(0)) - frozenLookaheadCount),
        cost.limitViolationWatts(),
        cost.value());
  }

  Objective getObjective() {
    return settings.objective();
  }

  /** Returns whether each home's best plan is independent of the other homes' plans. */
  boolean isSeparable() {
    return getObjective().isSeparable() && grid.isEmpty();
  }

  /** Returns the grid's nodes, and then the objective's limits as a node above all zones. */
  List<NodeLimit> listLimits(List<long[]> zoneTotals) {
    int slotCount = Aggregate.getSlotCount(zoneTotals.get(0));
    List<NodeLimit> limits = new ArrayList<>();
    List<BitSet> nodeZones = Stream.generate(BitSet::new).limit(grid.nodes().size()).toList();
    for (int zone = 0; zone < grid.getZoneCount(); zone++) {
      for (int node : grid.findPath(zone)) {
        nodeZones.get(node).set(zone);
      }
    }
    for (int index = 0; index < grid.nodes().size(); index++) {
      Grid.Node node = grid.nodes().get(index);
      long[] lowerWatts = new long[slotCount];
      long[] upperWatts = new long[slotCount];
      Arrays.setAll(lowerWatts, node::getLowerWatts);
      Arrays.setAll(upperWatts, node::getUpperWatts);
      Arrays.fill(
          lowerWatts, slotCount - frozenLookaheadCount, slotCount, -Objective.MAX_CURVE_VALUE);
      Arrays.fill(
          upperWatts, slotCount - frozenLookaheadCount, slotCount, Objective.MAX_CURVE_VALUE);
      limits.add(
          new NodeLimit(
              index,
              nodeZones.get(index),
              new Limits(lowerWatts, upperWatts),
              zoneTotals,
              isAmendment));
    }
    if (!getObjective().limits().isEmpty()) {
      limits.add(
          new NodeLimit(
              Grid.NO_NODE, listAllZones(), getObjective().limits(), zoneTotals, isAmendment));
    }
    return limits;
  }

  BitSet listAllZones() {
    BitSet zones = new BitSet();
    zones.set(0, grid.getZoneCount());
    return zones;
  }
}
