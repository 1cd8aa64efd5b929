package org.treeplan.protocol.privacy;

import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Like {@link PublicationGuard}, for totals in which moves undo offsets. Immutable.
 *
 * @param revealed the totals of one date, from the latest to the oldest
 * @param committed the total from which a new root continues
 * @param subtracted the batches that this run has opened and subtracted, from the latest to the
 *     oldest. The operator knows their sums, and can add each to any total
 */
public record LoadGuard(List<ZoneLoads> revealed, ZoneLoads committed, List<ZoneLoads> subtracted) {
  public static final LoadGuard EMPTY = new LoadGuard(List.of(), ZoneLoads.ROUND_ZERO, List.of());

  private static final int MAX_SUBTRACTED_COUNT = 16;

  /** They take 100 KB per zone, up to {@link PublicationGuard#MAX_SKETCH_COUNT} sketches. */
  private static final int MAX_TOTAL_COUNT = 256;

  public boolean permitsTotal(OpeningPolicy policy, ZoneLoads total) {
    return !policy.isPrivate()
        || IntStream.range(0, total.zones().size())
            .allMatch(zone -> permitsZone(policy, zone, total.getZone(zone)));
  }

  private boolean permitsZone(OpeningPolicy policy, int zone, LoadSketch sketch) {
    Stream<LoadSketch> withBatches =
        subtracted.stream()
            .map(batch -> batch.getZone(zone).offsets())
            .filter(offsets -> offsets.length > 0)
            .map(sketch::addOffsets);
    return Stream.concat(Stream.of(sketch), withBatches)
            .allMatch(known -> permitsSketch(policy, zone, known))
        || streamSketches(zone).anyMatch(sketch::hasLoadsOf);
  }

  private boolean permitsSketch(OpeningPolicy policy, int zone, LoadSketch sketch) {
    return streamSketches(zone)
            .noneMatch(other -> sketch.cancelsOffsetsSince(other, policy.minMovers()))
        || streamSketches(zone).anyMatch(sketch::hasLoadsOf);
  }

  private Stream<LoadSketch> streamSketches(int zone) {
    return Stream.concat(revealed.stream(), Stream.of(committed, ZoneLoads.ROUND_ZERO))
        .map(total -> total.getZone(zone));
  }

  public ZoneLoads getLatest() {
    return revealed.isEmpty() ? ZoneLoads.ROUND_ZERO : revealed.get(0);
  }

  public LoadGuard revealTotal(ZoneLoads total) {
    if (total.hasSketchesOf(getLatest())) {
      return this;
    }
    int maxCount = PublicationGuard.MAX_SKETCH_COUNT / Math.max(1, total.zones().size());
    return new LoadGuard(
        Stream.concat(Stream.of(total), revealed.stream().filter(old -> !old.hasSketchesOf(total)))
            .limit(Math.max(1, Math.min(MAX_TOTAL_COUNT, maxCount)))
            .toList(),
        committed,
        subtracted);
  }

  /** Each of {@code batches} has only the offsets of one batch. */
  public LoadGuard addSubtractedBatches(List<ZoneLoads> batches) {
    Stream<ZoneLoads> others =
        subtracted.stream().filter(old -> batches.stream().noneMatch(old::hasSketchesOf));
    return new LoadGuard(
        revealed,
        committed,
        Stream.concat(batches.stream(), others).limit(MAX_SUBTRACTED_COUNT).toList());
  }

  /** A round is committed before the next total is revealed. */
  public LoadGuard commitLatest() {
    return new LoadGuard(revealed, getLatest(), subtracted);
  }

  /** Commits a total with a stored batch, whose sketch is {@code words}. */
  public LoadGuard addBatch(int zone, long[] words) {
    return revealTotal(committed.updateZone(zone, sketch -> sketch.addOffsets(words)))
        .commitLatest();
  }

  /** Commits the total from which a fresh run starts. */
  public LoadGuard dropShifts() {
    return revealTotal(committed.dropShifts()).commitLatest();
  }

  /** Returns the guard of an amendment, which begins by adding the waiting offsets. */
  public LoadGuard mapZones(Map<Integer, Integer> zonesByBaseZone) {
    return new LoadGuard(
        revealed.stream().map(total -> total.mapZones(zonesByBaseZone)).toList(),
        committed.mapZones(zonesByBaseZone),
        List.of());
  }
}
