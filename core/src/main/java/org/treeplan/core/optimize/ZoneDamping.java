package org.treeplan.core.optimize;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.treeplan.core.grid.Grid;

/**
 * Each zone's factor on the city's damping. A zone often has a single proposal, so the root cannot
 * shorten its step by approving a part of it. Not checkpointed: a few iterations restore it.
 */
final class ZoneDamping {
  /** Multiplies the factor of a priced zone whose proposals were all rejected. */
  private static final double REJECTED_RATIO = 2;

  /** Multiplies the factor of a zone that had too few movers for a proposal. */
  private static final double UNOPENED_RATIO = 0.6;

  /** Moves the factor of any other zone toward 1. */
  private static final double RELAXATION_RATIO = 0.8;

  private static final double MIN_FACTOR = 1e-3;

  private final Grid grid;
  private final double[] factors;

  /** The policy regulates the movers of a single zone, and an amendment should have few. */
  private final boolean fillsUnpricedZones;

  ZoneDamping(Grid grid, Effort effort) {
    this.grid = grid;
    factors = Vectors.createVector(grid.getZoneCount(), zone -> 1);
    fillsUnpricedZones = factors.length > 1 && effort != Effort.INCREMENTAL;
  }

  double getFactor(int zone) {
    return factors[zone];
  }

  /** Learns from the answer to {@code sent}, which started from {@code previousTotals}. */
  void updateFactors(List<ZoneSignal> sent, List<long[]> previousTotals, IterationOutcome outcome) {
    BitSet openedZones = new BitSet();
    Arrays.stream(outcome.proposalZones()).forEach(openedZones::set);
    BitSet violatedNodes = new BitSet();
    grid.findViolations(outcome.zoneTotals(), 0)
        .forEach(violation -> violatedNodes.set(violation.nodeIndex()));
    for (int zone = 0; zone < factors.length; zone++) {
      boolean isPriced = sent.get(zone).prices().length > 0;
      double factor = factors[zone];
      if (!openedZones.get(zone)) {
        factor *= UNOPENED_RATIO;
      } else if (!isPriced) {
        factor = Math.min(1, factor / RELAXATION_RATIO);
      } else if (Arrays.equals(previousTotals.get(zone), outcome.zoneTotals().get(zone))) {
        factor *= REJECTED_RATIO;
      } else if (factor > 1) {
        factor = Math.max(1, factor * RELAXATION_RATIO);
      }
      boolean needsProposal =
          isPriced
              ? Arrays.stream(grid.findPath(zone)).anyMatch(violatedNodes::get)
              : fillsUnpricedZones;
      factors[zone] = Math.max(needsProposal ? MIN_FACTOR : 1, factor);
    }
  }
}
