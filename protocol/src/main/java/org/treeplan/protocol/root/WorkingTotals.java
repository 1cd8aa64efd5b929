package org.treeplan.protocol.root;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.treeplan.core.cost.Cost;
import org.treeplan.core.optimize.Certificate;
import org.treeplan.core.plan.Aggregate;
import org.treeplan.core.search.StopReport;
import org.treeplan.protocol.message.ReplyLayout;
import org.treeplan.protocol.message.RoundProposal;
import org.treeplan.protocol.message.SealedContent;
import org.treeplan.protocol.run.RunSpec;

/** The total of each zone at the root. Immutable. */
final class WorkingTotals {
  /** {@code blinding} is the sum of the blinding values in the zone's tokens. */
  private record Zone(long[] total, long blinding) {}

  private final RunSpec spec;
  private final List<Zone> zones;

  private WorkingTotals(RunSpec spec, List<Zone> zones) {
    this.spec = spec;
    this.zones = zones;
  }

  static WorkingTotals createFromRound(RunSpec spec, RoundProposal round) {
    List<long[]> totals = round.listZoneTotals();
    long[] blindings =
        spec.getGrid().isEmpty() ? new long[] {round.blinding()} : round.zoneBlindings();
    return new WorkingTotals(
        spec,
        IntStream.range(0, totals.size())
            .mapToObj(zone -> new Zone(totals.get(zone), blindings[zone]))
            .toList());
  }

  static WorkingTotals createZero(RunSpec spec) {
    Zone zero = new Zone(new long[Aggregate.getWidth(spec.request().getSlotCount())], 0);
    return new WorkingTotals(spec, Collections.nCopies(spec.getGrid().getZoneCount(), zero));
  }

  /** Returns this object if {@code sums} is empty, so identity means the same tokens. */
  WorkingTotals addSums(List<SealedContent.Proposal> sums, IntUnaryOperator zonesByPool) {
    if (sums.isEmpty()) {
      return this;
    }
    List<Zone> next = new ArrayList<>(zones);
    for (SealedContent.Proposal sum : sums) {
      int index = zonesByPool.applyAsInt(sum.pools()[0]);
      Zone zone = next.get(index);
      next.set(
          index,
          new Zone(
              Aggregate.sum(List.of(zone.total(), ReplyLayout.getAggregate(sum.words()))),
              zone.blinding() + ReplyLayout.getBlindingChange(sum.words())));
    }
    return new WorkingTotals(spec, next);
  }

  /** Returns these totals, with those of {@code other} in the zones at {@code indexes}. */
  WorkingTotals replaceZones(WorkingTotals other, int... indexes) {
    List<Zone> next = new ArrayList<>(zones);
    Arrays.stream(indexes).forEach(index -> next.set(index, other.zones.get(index)));
    return new WorkingTotals(spec, next);
  }

  /** Returns each zone's total as the search sees it. */
  List<long[]> copyUnfrozenSlots() {
    return listTotals().stream()
        .map(total -> spec.request().search().objective().dropFrozenSlots(total).clone())
        .toList();
  }

  long computeUnfrozenPeakWatts() {
    return Aggregate.getPeakWatts(Aggregate.sum(copyUnfrozenSlots()));
  }

  boolean meetsLimits() {
    return spec.listShortfalls(listTotals()).isEmpty();
  }

  Cost computeCost() {
    List<long[]> totals = listTotals();
    return spec.getGrid()
        .computeCost(spec.request().search().objective(), Aggregate.sum(totals), totals);
  }

  RoundProposal createRound(
      int iterationCount,
      Optional<Certificate> certificate,
      byte[] checkpoint,
      Optional<StopReport> stopReport) {
    long[] blindings = zones.stream().mapToLong(Zone::blinding).toArray();
    return new RoundProposal(
        Aggregate.sum(listTotals()),
        Arrays.stream(blindings).sum(),
        iterationCount,
        certificate,
        checkpoint,
        spec.runGrid().packTotals(listTotals()),
        spec.getGrid().isEmpty() ? new long[0] : blindings,
        stopReport);
  }

  private List<long[]> listTotals() {
    return zones.stream().map(Zone::total).toList();
  }
}
