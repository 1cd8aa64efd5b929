package org.treeplan.protocol.root;

import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.treeplan.core.cost.Cost;
import org.treeplan.core.optimize.Certificate;
import org.treeplan.core.plan.Aggregate;
import org.treeplan.core.search.StopReport;
import org.treeplan.protocol.message.ReplyLayout;
import org.treeplan.protocol.message.RoundProposal;
import org.treeplan.protocol.run.RunSpec;

/** The total of each zone at the root, and the sum of the blinding values in the zone's tokens. */
final class WorkingTotals {
  private final RunSpec spec;
  private final List<long[]> totals;
  private final long[] blindings;

  /** Creates totals of 0. */
  WorkingTotals(RunSpec spec) {
    this.spec = spec;
    blindings = new long[spec.getGrid().getZoneCount()];
    int width = Aggregate.getWidth(spec.request().getSlotCount());
    totals = Stream.generate(() -> new long[width]).limit(blindings.length).toList();
  }

  WorkingTotals(RunSpec spec, RoundProposal round) {
    this.spec = spec;
    totals = round.listZoneTotals();
    blindings =
        spec.getGrid().isEmpty() ? new long[] {round.blinding()} : round.zoneBlindings().clone();
  }

  /** Adds a delta section in the {@link ReplyLayout}. */
  void addDelta(int zone, long[] words) {
    Aggregate.add(totals.get(zone), ReplyLayout.getAggregate(words));
    blindings[zone] += ReplyLayout.getBlindingChange(words);
  }

  /** Returns each zone's total as the search sees it. */
  List<long[]> copyUnfrozenSlots() {
    return totals.stream()
        .map(total -> spec.request().search().objective().dropFrozenSlots(total).clone())
        .toList();
  }

  long[] sumUnfrozenSlots() {
    return Aggregate.sum(copyUnfrozenSlots());
  }

  boolean hasTotalsOf(RoundProposal round) {
    return Arrays.deepEquals(totals.toArray(), round.listZoneTotals().toArray());
  }

  Cost computeCost() {
    return spec.getGrid()
        .computeCost(spec.request().search().objective(), Aggregate.sum(totals), totals);
  }

  RoundProposal createRound(
      int iterationCount,
      Optional<Certificate> certificate,
      byte[] checkpoint,
      Optional<StopReport> stopReport) {
    return new RoundProposal(
        Aggregate.sum(totals),
        Arrays.stream(blindings).sum(),
        iterationCount,
        certificate,
        checkpoint,
        spec.runGrid().packTotals(totals),
        spec.getGrid().isEmpty() ? new long[0] : blindings.clone(),
        stopReport);
  }
}
