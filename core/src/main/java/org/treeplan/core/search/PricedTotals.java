package org.treeplan.core.search;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import org.treeplan.core.optimize.Vectors;

/**
 * The totals of one zone that a refinement's prices have followed. Prices show the difference of
 * two such totals up to the dither, which a charger exceeds. So a total that seems to differ from
 * an earlier one by few homes is priced as that one.
 *
 * <p>The root does not know who is in a sum. It estimates the homes in a difference by comparing
 * its steps between adjacent slots, or else its squared norm, with those per mover of the latest
 * proposals. See journal/2000-priced-totals.md. Not thread-safe.
 */
final class PricedTotals {
  /**
   * A difference must seem to have this many homes, and this share of {@code min_movers}. The
   * disclosure rule asks for 2 and a quarter; the remainder is for the error of the estimate.
   */
  private static final double MIN_HOME_COUNT = 3.5;

  private static final double MIN_HOME_SHARE = 0.35;

  /** It needs this many fewer than {@code min_movers}, so that a single sum is always priced. */
  private static final double SUM_MARGIN = 1.5;

  /** A smaller change between adjacent slots is no step. */
  private static final double MIN_STEP_WATTS = 50;

  /** With a step in this share of the slots, steps coincide too often to be counted. */
  private static final double DENSE_STEP_SHARE = 0.5;

  /** The totals that all zones together keep, in 8 MB at 96 slots, and the least for one zone. */
  private static final int SHARED_CAPACITY = 20_000;

  private static final int MIN_CAPACITY = 16;
  private static final int MAX_CAPACITY = 500;

  private record Entry(float[] watts, float[] pricedWatts) {}

  private final double minHomeCount;
  private final int capacity;
  private final Deque<Entry> entries = new ArrayDeque<>();

  /** The least of any proposal of the last iteration that had one; 0 before that. */
  private double stepsPerMover;

  private double squaredWattsPerMover;

  PricedTotals(int minMovers, int zoneCount) {
    minHomeCount =
        Math.min(minMovers - SUM_MARGIN, Math.max(MIN_HOME_COUNT, MIN_HOME_SHARE * minMovers));
    capacity = Math.max(MIN_CAPACITY, Math.min(MAX_CAPACITY, SHARED_CAPACITY / zoneCount));
  }

  /** Takes the zone's proposals of one iteration, of which there is at least one. */
  void recordProposals(List<IterationOutcome.Proposal> proposals) {
    stepsPerMover = Double.POSITIVE_INFINITY;
    squaredWattsPerMover = Double.POSITIVE_INFINITY;
    for (IterationOutcome.Proposal proposal : proposals) {
      double[] watts = Vectors.convertWatts(proposal.delta());
      double moverCount = Math.max(1, proposal.moverCount());
      stepsPerMover = Math.min(stepsPerMover, countSteps(watts) / moverCount);
      squaredWattsPerMover =
          Math.min(squaredWattsPerMover, Vectors.computeDot(watts, watts) / moverCount);
    }
  }

  /** Returns the total that prices may follow in place of {@code watts}, and remembers it. */
  double[] selectTotal(double[] watts) {
    float[] rounded = Vectors.toFloats(watts);
    float[] pricedWatts = rounded;
    double leastHomeCount = minHomeCount;
    double[] difference = new double[watts.length];
    for (Iterator<Entry> older = entries.descendingIterator(); older.hasNext(); ) {
      Entry entry = older.next();
      if (Arrays.equals(rounded, entry.watts())) {
        older.remove();
        pricedWatts = entry.pricedWatts();
        break;
      }
      for (int slot = 0; slot < watts.length; slot++) {
        difference[slot] = rounded[slot] - entry.watts()[slot];
      }
      double homeCount = estimateHomeCount(difference);
      if (homeCount < leastHomeCount) {
        leastHomeCount = homeCount;
        pricedWatts = entry.pricedWatts();
      }
    }
    entries.addLast(new Entry(rounded, pricedWatts));
    if (entries.size() > capacity) {
      entries.removeFirst();
    }
    return Vectors.expandVector(pricedWatts, watts.length);
  }

  private double estimateHomeCount(double[] difference) {
    // A difference without a step may be any number of constant loads.
    double stepCount = Math.max(1, countSteps(difference));
    return stepCount < DENSE_STEP_SHARE * difference.length
        ? stepCount / stepsPerMover
        : Vectors.computeDot(difference, difference) / squaredWattsPerMover;
  }

  private static int countSteps(double[] watts) {
    int count = 0;
    for (int slot = 1; slot < watts.length; slot++) {
      count += Math.abs(watts[slot] - watts[slot - 1]) >= MIN_STEP_WATTS ? 1 : 0;
    }
    return count;
  }
}
