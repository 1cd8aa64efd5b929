package org.treeplan.protocol.privacy;

import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.treeplan.core.plan.Aggregate;

/**
 * Keeps the root from publishing a zone's total that differs from an earlier one in only a few
 * homes. Every opened sum has {@code minMovers} movers, but later sums can undo their moves.
 * Immutable.
 */
public record PublicationGuard(List<Zone> zones) {
  /** The published sketches of all zones together, which limits a checkpoint to 16 KB. */
  private static final int MAX_SKETCH_COUNT = 256;

  /**
   * The {@link SelectionSketch}es of one zone.
   *
   * @param published concatenated, from the latest to the oldest
   * @param unpublishedCount the iterations that have changed {@code working} since the latest
   */
  public record Zone(long[] published, long[] working, int unpublishedCount) {
    public Zone {
      if (working.length != SelectionSketch.WIDTH) {
        throw new IllegalArgumentException(
            "working has " + working.length + " words, expected " + SelectionSketch.WIDTH);
      }
    }

    /** The sums of one iteration are disjoint, so they need no proof against the latest total. */
    private boolean canPublish(int minDistance) {
      return unpublishedCount == 0
          || IntStream.range(unpublishedCount == 1 ? 1 : 0, published.length / working.length)
              .allMatch(age -> isolatesNobody(age, minDistance));
    }

    /** Equal shifts, as after all homes have withdrawn theirs, differ in no home. */
    private boolean isolatesNobody(int age, int minDistance) {
      long[] difference = new long[working.length];
      Arrays.setAll(difference, index -> working[index] - published[age * working.length + index]);
      return Arrays.stream(difference).allMatch(word -> word == 0)
          || SelectionSketch.computeMinDistance(difference) >= minDistance;
    }

    private Zone addIteration(List<long[]> changes) {
      return changes.isEmpty()
          ? this
          : new Zone(
              published,
              Aggregate.sum(List.of(working, Aggregate.sum(changes))),
              unpublishedCount + 1);
    }

    private Zone addPublication(long maxSketchCount) {
      return unpublishedCount == 0
          ? this
          : new Zone(
              LongStream.concat(Arrays.stream(working), Arrays.stream(published))
                  .limit(maxSketchCount * working.length)
                  .toArray(),
              working,
              0);
    }
  }

  /** No home returns to an inherited plan, so a total that {@code isInherited} needs no guard. */
  public static PublicationGuard create(int zoneCount, boolean isInherited) {
    long[] working = new long[SelectionSketch.WIDTH];
    return new PublicationGuard(
        Collections.nCopies(zoneCount, new Zone(isInherited ? new long[0] : working, working, 0)));
  }

  /** Returns the guard of a fresh run, whose totals start as those of the date's round 0 did. */
  public PublicationGuard withoutShifts() {
    return new PublicationGuard(
        zones.stream()
            .map(
                zone ->
                    new Zone(zone.published(), new long[SelectionSketch.WIDTH], 1)
                        .addPublication(MAX_SKETCH_COUNT))
            .toList());
  }

  public boolean canPublish(OpeningPolicy policy) {
    int minDistance = Math.min(policy.minMovers(), SelectionSketch.MAX_DISTANCE);
    return !policy.isPrivate() || zones.stream().allMatch(zone -> zone.canPublish(minDistance));
  }

  /** Returns the guard after an iteration, given the sketches of its approved sums. */
  public PublicationGuard addIteration(Map<Integer, List<long[]>> changesByZone) {
    return new PublicationGuard(
        IntStream.range(0, zones.size())
            .mapToObj(
                zone -> zones.get(zone).addIteration(changesByZone.getOrDefault(zone, List.of())))
            .toList());
  }

  /** Returns the guard after the working totals are published. */
  public PublicationGuard addPublication() {
    int maxSketchCount = Math.max(1, MAX_SKETCH_COUNT / zones.size());
    return new PublicationGuard(
        zones.stream().map(zone -> zone.addPublication(maxSketchCount)).toList());
  }
}
