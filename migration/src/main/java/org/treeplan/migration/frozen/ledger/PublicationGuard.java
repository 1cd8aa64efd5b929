package org.treeplan.migration.frozen.ledger;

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
