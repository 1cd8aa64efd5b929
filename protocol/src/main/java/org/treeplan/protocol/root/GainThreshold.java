package org.treeplan.protocol.root;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.treeplan.core.cost.Cost;
import org.treeplan.core.cost.Limits;
import org.treeplan.core.cost.Objective;
import org.treeplan.core.grid.Grid;
import org.treeplan.core.optimize.IterationOutcome;
import org.treeplan.core.plan.Aggregate;
import org.treeplan.protocol.run.RunSpec;

/**
 * Makes an amendment move few homes. A home leaves its inherited plan only for a gain above this
 * threshold, which falls until enough homes move, so the most effective ones move first. See
 * journal/0206-few-moves.md.
 */
final class GainThreshold {
  /** The movers of one iteration that are aimed for, as a share of the replies. */
  private static final double MOVER_SHARE = 0.005;

  /** The least of that target, in multiples of {@code min_movers}. */
  private static final double MOVER_MARGIN = 1.5;

  /** The smallest factor by which one iteration multiplies the threshold. */
  private static final double MIN_RATIO = 0.6;

  /** Multiplies the threshold if the movers are spread over too many zones to be opened. */
  private static final double UNOPENED_RATIO = 0.8;

  /** Above this share of the initial threshold, a lack of movers is no fault of the prices. */
  private static final double RESTRICTIVE_SHARE = 0.01;

  /** Once the limits are met, the operator waits for every further iteration. */
  private static final int MAX_STALL_COUNT = 12;

  private final Objective objective;
  private final Grid grid;
  private final Limits limits;
  private final int minMovers;
  private final double initialWatts;

  /** Whether the purpose is to meet limits. The threshold then stops falling once they are met. */
  private final boolean seeksLimits;

  /** The global cost of the inherited result, or negative infinity if it is unknown. */
  private final double inheritedCost;

  private boolean hasMetLimits;
  private double watts;
  private Cost bestCost;
  private int stallCount;

  /**
   * No zone total has frozen slots. The result {@code isInherited} unless an earlier root has
   * improved it.
   */
  GainThreshold(RunSpec spec, List<long[]> zoneTotals, boolean isInherited) {
    objective = spec.request().getUnfrozenSearch().objective();
    limits = objective.limits();
    grid = spec.getGrid();
    long[] total = Aggregate.sum(zoneTotals);
    bestCost = grid.computeCost(objective, total, zoneTotals);
    minMovers = spec.request().tree().minMovers();
    initialWatts =
        Arrays.stream(Aggregate.getWatts(total)).asDoubleStream().map(Math::abs).sum()
            / spec.roster().getAgentCount();
    seeksLimits = !meetsLimits(zoneTotals) || (!isInherited && !limits.isEmpty());
    watts = initialWatts;
    inheritedCost =
        isInherited
            ? objective.computeGlobalCost(Aggregate.getWatts(total))
            : Double.NEGATIVE_INFINITY;
  }

  /** Returns whether too few movers have left the city, or a violated node, without a proposal. */
  private boolean lacksProposals(IterationOutcome outcome) {
    if (outcome.proposals().isEmpty()) {
      return outcome.moverCount() < minMovers * grid.getZoneCount();
    }
    BitSet openedNodes = new BitSet();
    Arrays.stream(outcome.proposalZones())
        .flatMap(zone -> Arrays.stream(grid.findPath(zone)))
        .forEach(openedNodes::set);
    return grid.findViolations(outcome.zoneTotals(), 0).stream()
        .anyMatch(violation -> !openedNodes.get(violation.nodeIndex()));
  }

  private boolean meetsLimits(List<long[]> zoneTotals) {
    return limits.computeViolationWatts(Aggregate.sum(zoneTotals)) == 0
        && grid.computeViolationWatts(zoneTotals, 0) == 0;
  }

  /** Returns whether the limits are met and the cost has stopped falling. */
  boolean isStalled() {
    return stallCount >= MAX_STALL_COUNT;
  }

  void resetStallCount() {
    stallCount = 0;
  }

  double getWatts() {
    return watts;
  }

  /** Adapts the threshold, and returns whether the search should learn from {@code outcome}. */
  boolean recordOutcome(IterationOutcome outcome) {
    hasMetLimits |= seeksLimits && meetsLimits(outcome.zoneTotals());
    if (hasMetLimits) {
      Cost cost = grid.computeCost(objective, outcome.total(), outcome.zoneTotals());
      stallCount++;
      if (cost.compareTo(bestCost) < 0) {
        bestCost = cost;
        stallCount = 0;
      }
      // Further moves would only improve on a cost that the operator had accepted.
      if (meetsLimits(outcome.zoneTotals())
          && objective.computeGlobalCost(Aggregate.getWatts(outcome.total())) <= inheritedCost) {
        stallCount = MAX_STALL_COUNT;
      }
      return true;
    }
    double targetCount = Math.max(MOVER_MARGIN * minMovers, MOVER_SHARE * outcome.replyCount());
    if (outcome.moverCount() < targetCount) {
      watts *= Math.max(MIN_RATIO, StrictMath.pow(outcome.moverCount() / targetCount, 0.3));
    } else if (lacksProposals(outcome)) {
      watts *= UNOPENED_RATIO;
    } else if (!seeksLimits) {
      // If the root approves most proposals, the result is far from the optimum.
      int proposalCount = outcome.proposals().size();
      watts *=
          StrictMath.exp(
              -Math.max(0, outcome.approvedCount() - proposalCount / 2.0) / (proposalCount + 1));
    }
    return !outcome.proposals().isEmpty() || watts <= RESTRICTIVE_SHARE * initialWatts;
  }
}
