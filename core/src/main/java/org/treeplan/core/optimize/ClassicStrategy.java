package org.treeplan.core.optimize;

import java.util.List;
import java.util.Optional;
import org.treeplan.core.cost.Objective;
import org.treeplan.core.plan.Aggregate;

/** Plain I-EPOS: members see the total, and every collector approves its best subset. */
record ClassicStrategy(Objective objective, boolean reshuffles) implements SearchStrategy {
  @Override
  public SignalPolicy createPolicy(
      SearchContext context,
      Progress progress,
      long[] total,
      Optional<Controller.Checkpoint> checkpoint) {
    return new ClassicPolicy(objective, reshuffles, progress, total, checkpoint);
  }

  /** The join is the first iteration, from an empty total. */
  @Override
  public Optional<Signal> createJoinSignal(int slotCount) {
    return Optional.of(Signal.createUnpriced(new long[Aggregate.getWidth(slotCount)]));
  }

  @Override
  public Signal createPublicSignal(Signal signal) {
    return signal;
  }

  @Override
  public MemberSignal createMemberSignal(
      Signal signal, ZoneSignal zone, long[] subtreeDelta, int cohort, long randomSeed) {
    return new MemberSignal(
        new int[0],
        0,
        0,
        0,
        new int[0],
        0,
        Aggregate.sum(List.of(signal.total(), subtreeDelta)),
        0);
  }

  @Override
  public List<int[]> approve(
      Signal signal, GridPenalty penalty, List<long[]> deltas, int[] zones, double rosterShare) {
    int[] subset =
        ExactSubsetSearch.findSubset(ApproximateCost.of(objective), signal.total(), deltas);
    return subset.length == 0 ? List.of() : List.of(subset);
  }

  @Override
  public MemberChooser.UnboundChooser createChooser() {
    return ClassicChooser.createUnbound(objective);
  }
}
