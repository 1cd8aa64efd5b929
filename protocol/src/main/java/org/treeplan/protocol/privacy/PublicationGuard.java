package org.treeplan.protocol.privacy;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The {@link SelectionSketch}es of the totals that the operator has seen on one date. It keeps the
 * root from revealing a zone's total that differs from one of them in only a few homes. Every
 * opened sum has {@code minMovers} movers, but later sums can undo their moves. Immutable.
 */
public record PublicationGuard(List<Zone> zones) {
  public static final PublicationGuard EMPTY = new PublicationGuard(List.of());

  /** The sketches of all zones together, which limits a guard to 72 KB. */
  public static final int MAX_SKETCH_COUNT = 1024;

  /** Distinct sketches, concatenated from the latest to the oldest. */
  public record Zone(long[] sketches) {}

  /**
   * Returns whether a total with {@code sketch} may be revealed. The sums of one iteration are
   * disjoint, so it needs no proof against {@code previousSketch}, that before its last change.
   */
  public boolean permitsSketch(
      OpeningPolicy policy, int zone, long[] sketch, long[] previousSketch) {
    if (!policy.isPrivate()) {
      return true;
    }
    int minDistance = getMinDistance(policy);
    return hasSketch(zone, sketch)
        || listKnownSketches(zone).stream()
            .filter(other -> !Arrays.equals(other, previousSketch))
            .allMatch(other -> SelectionSketch.computeMinDistance(sketch, other) >= minDistance);
  }

  /** Like {@link #permitsSketch}, for the {@link SketchCombinations} of the latest totals. */
  public boolean permitsCombinations(
      OpeningPolicy policy, int zone, long[] sketch, long[] previousSketch) {
    return !policy.isPrivate()
        || hasSketch(zone, sketch)
        || new SketchCombinations(
                streamSketches(zone).limit(SketchCombinations.MAX_SKETCH_COUNT).toList(),
                sketch,
                previousSketch,
                getMinDistance(policy))
            .areDistant();
  }

  private static int getMinDistance(OpeningPolicy policy) {
    return Math.min(policy.minMovers(), SelectionSketch.MAX_DISTANCE);
  }

  /** Returns the guard after a total is revealed, given the concatenated sketches of its zones. */
  public PublicationGuard addSketches(long[] sketches) {
    List<long[]> added = splitSketches(sketches).toList();
    return new PublicationGuard(
        IntStream.range(0, added.size())
            .mapToObj(
                zone ->
                    Stream.concat(
                            Stream.of(added.get(zone)),
                            streamSketches(zone)
                                .filter(old -> !Arrays.equals(old, added.get(zone))))
                        .limit(Math.max(1, MAX_SKETCH_COUNT / added.size()))
                        .flatMapToLong(Arrays::stream)
                        .toArray())
            .map(Zone::new)
            .toList());
  }

  /** Returns whether a total of {@code zone} with these shifts has been revealed. */
  public boolean hasSketch(int zone, long[] sketch) {
    return listKnownSketches(zone).stream().anyMatch(other -> Arrays.equals(other, sketch));
  }

  /** Returns the sketches of {@code zone}, and that of round 0, the total without shifts. */
  public List<long[]> listKnownSketches(int zone) {
    return Stream.concat(streamSketches(zone), Stream.of(new long[SelectionSketch.WIDTH])).toList();
  }

  private Stream<long[]> streamSketches(int zone) {
    return zone < zones.size() ? splitSketches(zones.get(zone).sketches()) : Stream.empty();
  }

  private static Stream<long[]> splitSketches(long[] sketches) {
    return IntStream.range(0, sketches.length / SelectionSketch.WIDTH)
        .mapToObj(index -> SelectionSketch.copySketch(sketches, index));
  }
}
