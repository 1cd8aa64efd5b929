package org.treeplan.core.optimize;

import java.util.List;
import java.util.Optional;

/**
 * The decisions of every role under one {@link SearchSettings.Method}. {@link Controller}, {@link
 * Approver} and {@link PlanChooser} delegate to it, and document the parameters. Thread-safe.
 */
interface SearchStrategy {
  static SearchStrategy create(SearchSettings settings) {
    return switch (settings.method()) {
      case PRIVATE -> new PriceStrategy(settings.objective());
      case CLASSIC -> new ClassicStrategy(settings.objective(), /* reshuffles= */ false);
      case CLASSIC_RESHUFFLED -> new ClassicStrategy(settings.objective(), /* reshuffles= */ true);
    };
  }

  SignalPolicy createPolicy(
      SearchContext context,
      Progress progress,
      long[] total,
      Optional<Controller.Checkpoint> checkpoint);

  Optional<Signal> createJoinSignal(int slotCount);

  Signal createPublicSignal(Signal signal);

  MemberSignal createMemberSignal(
      Signal signal, ZoneSignal zone, long[] subtreeDelta, int cohort, long randomSeed);

  List<int[]> approve(
      Signal signal, GridPenalty penalty, List<long[]> deltas, int[] zones, double rosterShare);

  MemberChooser.UnboundChooser createChooser();
}
