package org.treeplan.core.optimize;

import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;

/** The decisions of a collector. Stateless and thread-safe. */
public final class Approver {
  private static final double LOG_DAMPING_SPREAD = 2;
  private static final int MAX_SWEEP_COUNT = 8;

  private final SearchSettings settings;

  public Approver(SearchSettings settings) {
    this.settings = settings;
  }

  /**
   * Returns the signal for one cohort's members.
   *
   * @param subtreeDelta the approved change of the cohort's subtree; zeros if it is not awaited
   * @param randomSeed differs between iterations
   */
  public MemberSignal createMemberSignal(
      Signal signal, long[] subtreeDelta, int cohort, long randomSeed) {
    Surrogate surrogate = new Surrogate(settings.objective(), signal);
    surrogate.addDelta(subtreeDelta, 1);
    SplittableRandom random =
        new SplittableRandom(new SplittableRandom(randomSeed).nextLong() + cohort);
    double factor = StrictMath.exp(random.nextDouble(-LOG_DAMPING_SPREAD, LOG_DAMPING_SPREAD));
    return new MemberSignal(
        surrogate.computePrices(), (float) (signal.damping() * factor), (float) signal.meanSize());
  }

  /**
   * Returns disjoint groups of indexes into {@code deltas}. Each group is summed and goes up as one
   * proposal; the root applies all of them.
   *
   * @param rosterShare the share of the roster in this collector's subtree; 1 at the root
   */
  public List<int[]> approve(Signal signal, List<long[]> deltas, double rosterShare) {
    Surrogate surrogate = new Surrogate(settings.objective(), signal);
    BitSet approved = new BitSet();
    double best = surrogate.computeValue();
    boolean improved = true;
    for (int sweep = 0; improved && sweep < MAX_SWEEP_COUNT; sweep++) {
      improved = false;
      for (int i = 0; i < deltas.size(); i++) {
        int sign = approved.get(i) ? -1 : 1;
        surrogate.addDelta(deltas.get(i), sign);
        double value = surrogate.computeValue();
        if (value < best) {
          best = value;
          approved.flip(i);
          improved = true;
        } else {
          surrogate.addDelta(deltas.get(i), -sign);
        }
      }
    }
    return approved.isEmpty() ? List.of() : List.of(approved.stream().toArray());
  }
}
