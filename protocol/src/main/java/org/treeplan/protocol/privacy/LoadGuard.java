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
 */
public record LoadGuard(List<ZoneLoads> revealed, ZoneLoads committed) {
  public static final LoadGuard EMPTY = new LoadGuard(List.of(), ZoneLoads.ROUND_ZERO);

  /** They take 100 KB per zone, up to {@link PublicationGuard#MAX_SKETCH_COUNT} sketches. */
  private static final int MAX_TOTAL_COUNT = 256;

  public boolean permitsTotal(OpeningPolicy policy, ZoneLoads total) {
    return !policy.isPrivate()
        || IntStream.range(0, total.zones().size())
            .allMatch(zone -> permitsSketch(policy, zone, total.getZone(zone)));
  }

  private boolean permitsSketch(OpeningPolicy policy, int zone, LoadSketch sketch) {
    return streamSketches(zone)
            .noneMatch(other -> sketch.cancelsOffsetsSince(other, policy.minMovers()))
        || streamSketches(zone).anyMatch(sketch::hasLoadsOf);
  }

  /**
   * Returns whether the shifts of the delivery day equal those of a revealed total, or provably
   * differ from each in half of {@code minMovers} homes. That many homes prove no more.
   */
  public boolean hidesDay(OpeningPolicy policy, int zone, LoadSketch sketch) {
    int distance = streamSketches(zone).mapToInt(sketch::countMoveDifferences).min().orElseThrow();
    return distance == 0 || distance >= Math.min(policy.minMovers() / 2, LoadSketch.MAX_DISTANCE);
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
        committed);
  }

  /** A round is committed before the next total is revealed. */
  public LoadGuard commitLatest() {
    return new LoadGuard(revealed, getLatest());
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

  public LoadGuard mapZones(Map<Integer, Integer> zonesByBaseZone) {
    return new LoadGuard(
        revealed.stream().map(total -> total.mapZones(zonesByBaseZone)).toList(),
        committed.mapZones(zonesByBaseZone));
  }
}
