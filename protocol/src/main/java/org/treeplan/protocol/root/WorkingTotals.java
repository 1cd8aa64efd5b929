package org.treeplan.protocol.root;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.treeplan.core.cost.Cost;
import org.treeplan.core.optimize.Certificate;
import org.treeplan.core.plan.Aggregate;
import org.treeplan.core.search.StopReport;
import org.treeplan.protocol.message.ReplyLayout;
import org.treeplan.protocol.message.RoundProposal;
import org.treeplan.protocol.privacy.DifferenceCounts;
import org.treeplan.protocol.privacy.DifferenceLayout;
import org.treeplan.protocol.privacy.LoadSketch;
import org.treeplan.protocol.privacy.LookaheadGuard;
import org.treeplan.protocol.privacy.OpeningPolicy;
import org.treeplan.protocol.privacy.PublicationGuard;
import org.treeplan.protocol.privacy.SelectionSketch;
import org.treeplan.protocol.privacy.ZoneLoads;
import org.treeplan.protocol.run.PartHasher;
import org.treeplan.protocol.run.RunSpec;

/**
 * The total of each zone at the root. Offsets commute with shifts, so the batches can be exchanged
 * at any time. Immutable.
 *
 * @param batches those that have been added since the baseline, oldest first
 */
record WorkingTotals(RunSpec spec, List<Zone> zones, List<Sums> batches, Origin origin) {
  /** The zones' totals at the baseline, and the hashes of the changes that lead to known parts. */
  record Origin(List<long[]> totals, PartHasher hasher, long[] knownPartHashes) {}

  WorkingTotals(RunSpec spec, List<Zone> zones, List<Sums> batches) {
    this(
        spec,
        zones,
        batches,
        new Origin(
            zones.stream().map(Zone::total).toList(),
            PartHasher.create(spec.request()),
            new long[0]));
  }

  /**
   * One zone's sums.
   *
   * @param blinding the sum of the blinding values in the zone's tokens
   * @param previousSketch that before the last iteration that has changed {@code sketch}
   */
  record Zone(
      long[] total,
      long blinding,
      long[] sketch,
      long[] previousSketch,
      DifferenceCounts differences,
      LoadSketch loads) {
    Zone(long[] total, long blinding, long[] sketch, long[] previousSketch) {
      this(total, blinding, sketch, previousSketch, DifferenceCounts.NONE, LoadSketch.ZERO);
    }

    private Zone addDelta(long[] words, boolean isBatch) {
      long[] loadWords = ReplyLayout.getLoadSketch(words);
      long[] nextSketch = Aggregate.sum(List.of(sketch, ReplyLayout.getSketch(words)));
      return new Zone(
          Aggregate.sum(List.of(total, ReplyLayout.getAggregate(words))),
          blinding + ReplyLayout.getBlindingChange(words),
          nextSketch,
          Arrays.equals(nextSketch, sketch) ? previousSketch : sketch,
          differences.addMoves(ReplyLayout.getDifferenceCounts(words)),
          isBatch ? loads.addOffsets(loadWords) : loads.addMoves(loadWords));
    }

    private Zone recordReplies(long[] words) {
      return new Zone(
          total,
          blinding,
          sketch,
          previousSketch,
          differences.recordReplies(ReplyLayout.getDifferenceCounts(words)),
          loads);
    }
  }

  /** The approved sums of one iteration, as delta sections in the {@link ReplyLayout}. */
  record Sums(Map<Integer, long[]> wordsByZone) {}

  /** {@code sketches} are taken as 0 unless there is one for each zone. */
  static WorkingTotals createFromRound(
      RunSpec spec, RoundProposal round, long[] sketches, ZoneLoads loads) {
    List<long[]> totals = round.listZoneTotals();
    long[] blindings =
        spec.getGrid().isEmpty() ? new long[] {round.blinding()} : round.zoneBlindings();
    int wordCount = totals.size() * SelectionSketch.WIDTH;
    long[] words = sketches.length == wordCount ? sketches : new long[wordCount];
    List<Zone> zones = new ArrayList<>();
    for (int zone = 0; zone < totals.size(); zone++) {
      long[] sketch = SelectionSketch.copySketch(words, zone);
      zones.add(
          new Zone(
              totals.get(zone),
              blindings[zone],
              sketch,
              sketch,
              DifferenceCounts.create(spec.createDifferenceLayout()),
              loads.getZone(zone)));
    }
    return new WorkingTotals(spec, zones, List.of());
  }

  static WorkingTotals createZero(RunSpec spec) {
    long[] sketch = new long[SelectionSketch.WIDTH];
    Zone zero =
        new Zone(new long[Aggregate.getWidth(spec.request().getSlotCount())], 0, sketch, sketch);
    return new WorkingTotals(
        spec, Collections.nCopies(spec.getGrid().getZoneCount(), zero), List.of());
  }

  WorkingTotals withKnownParts(long[] hashes) {
    return new WorkingTotals(
        spec, zones, batches, new Origin(origin.totals(), origin.hasher(), hashes));
  }

  WorkingTotals addSums(Sums sums) {
    return addSums(sums, 1, batches);
  }

  /** Takes the {@link DifferenceCounts} of all sums that answer a poll of these totals. */
  WorkingTotals recordReplies(Sums received) {
    List<Zone> next = new ArrayList<>(zones);
    received
        .wordsByZone()
        .forEach((zone, words) -> next.set(zone, zones.get(zone).recordReplies(words)));
    return new WorkingTotals(spec, next, batches, origin);
  }

  WorkingTotals addBatch(Sums offsets) {
    return addSums(offsets, 1, Stream.concat(batches.stream(), Stream.of(offsets)).toList());
  }

  /** Returns these shifts with the batches of {@code other}. One list is a prefix of the other. */
  WorkingTotals withBatchesOf(WorkingTotals other) {
    int count = batches.size();
    if (count == other.batches.size()) {
      return this;
    }
    WorkingTotals next =
        count < other.batches.size()
            ? addBatch(other.batches.get(count))
            : addSums(batches.get(count - 1), -1, batches.subList(0, count - 1));
    return next.withBatchesOf(other);
  }

  /** Returns each zone's total as the search sees it. */
  List<long[]> copyUnfrozenSlots() {
    return listTotals().stream()
        .map(total -> spec.request().search().objective().dropFrozenSlots(total).clone())
        .toList();
  }

  long[] sumUnfrozenSlots() {
    return Aggregate.sum(copyUnfrozenSlots());
  }

  boolean hasTotalsOf(WorkingTotals other) {
    return Arrays.deepEquals(listTotals().toArray(), other.listTotals().toArray());
  }

  Cost computeCost() {
    List<long[]> totals = listTotals();
    return spec.getGrid()
        .computeCost(spec.request().search().objective(), Aggregate.sum(totals), totals);
  }

  long[] concatSketches() {
    return zones.stream().flatMapToLong(zone -> Arrays.stream(zone.sketch())).toArray();
  }

  long[] concatLookaheadSketches() {
    return zones.stream()
        .flatMapToLong(zone -> Arrays.stream(zone.differences().lookaheadSketch()))
        .toArray();
  }

  ZoneLoads listLoads() {
    return new ZoneLoads(zones.stream().map(Zone::loads).toList());
  }

  boolean isPermittedBy(PublicationGuard guard, LookaheadGuard lookaheads) {
    return IntStream.range(0, zones.size())
        .allMatch(index -> isZonePermittedBy(guard, lookaheads, index));
  }

  private boolean isZonePermittedBy(PublicationGuard guard, LookaheadGuard lookaheads, int index) {
    OpeningPolicy policy = spec.request().tree().toOpeningPolicy();
    Zone zone = zones.get(index);
    if (guard.hasSketch(index, zone.sketch())) {
      return true;
    }
    // The shifts of a result of ledger format 4 are in no sketch, but in this count.
    long movedCount = Aggregate.getMovedCount(zone.total());
    return (movedCount <= 0 || movedCount >= policy.minMovers())
        && hidesLookahead(index, lookaheads)
        && hidesPart(index, DifferenceLayout.Part.UNFROZEN_SLOTS)
        && guard.permitsSketch(policy, index, zone.sketch(), zone.previousSketch())
        // Under other costs the homes choose at random, so no earlier totals predict this one.
        && (!spec.request().search().objective().isSeparable()
            || guard.permitsCombinations(policy, index, zone.sketch(), zone.previousSketch()));
  }

  boolean hidesLookahead(int zone, LookaheadGuard guard) {
    return hidesPart(zone, DifferenceLayout.Part.LOOKAHEAD)
        && guard.permitsLookahead(
            spec.request().tree().toOpeningPolicy(), zone, zones.get(zone).differences());
  }

  private boolean hidesPart(int zone, DifferenceLayout.Part part) {
    return zones.get(zone).differences().hidesPart(part, spec.request().tree().toOpeningPolicy())
        || repeatsKnownPart(zone, part);
  }

  private boolean repeatsKnownPart(int zone, DifferenceLayout.Part part) {
    long[] unmoved = origin.totals().get(zone).clone();
    batches.stream()
        .flatMap(batch -> Stream.ofNullable(batch.wordsByZone().get(zone)))
        .forEach(words -> Aggregate.add(unmoved, ReplyLayout.getAggregate(words)));
    long shiftHash = hashChange(zone, part, unmoved);
    long totalHash = PartHasher.toTotalHash(hashChange(zone, part, origin.totals().get(zone)));
    return Arrays.stream(origin.knownPartHashes())
        .anyMatch(known -> known == shiftHash || known == totalHash);
  }

  private long hashChange(int zone, DifferenceLayout.Part part, long[] start) {
    return origin
        .hasher()
        .hashZonePart(zone, part, slot -> zones.get(zone).total()[slot] - start[slot]);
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

  private WorkingTotals addSums(Sums sums, int sign, List<Sums> nextBatches) {
    List<Zone> next = new ArrayList<>(zones);
    sums.wordsByZone()
        .forEach(
            (zone, words) ->
                next.set(
                    zone,
                    next.get(zone)
                        .addDelta(
                            Arrays.stream(words).map(word -> sign * word).toArray(),
                            nextBatches.size() != batches.size())));
    return new WorkingTotals(spec, next, nextBatches, origin);
  }
}
