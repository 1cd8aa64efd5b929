package org.treeplan.protocol.ledger;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.treeplan.protocol.privacy.PublicationGuard;
import org.treeplan.protocol.privacy.SelectionSketch;

/**
 * The sketches of a date's revealed totals, if those have several zones. A {@link PublicationGuard}
 * does not know which of its sketches were revealed together, which a merged zone needs.
 *
 * @param words for each total, oldest first, the concatenated sketches of its zones
 */
record RevealedSketches(long[] words) {
  static final RevealedSketches NONE = new RevealedSketches(new long[0]);

  /** Converts the concatenated sketches of one total to the zones of a later run. */
  record ZoneMapping(Map<Integer, Integer> zonesByBaseZone, int baseZoneCount, int zoneCount) {
    /** Returns an empty array unless {@code sketches} has one sketch per zone of the base. */
    long[] mapSketches(long[] sketches) {
      if (sketches.length != baseZoneCount * SelectionSketch.WIDTH) {
        return new long[0];
      }
      long[] sums = new long[zoneCount * SelectionSketch.WIDTH];
      zonesByBaseZone.forEach(
          (baseZone, zone) -> {
            for (int word = 0; word < SelectionSketch.WIDTH; word++) {
              sums[zone * SelectionSketch.WIDTH + word] +=
                  sketches[baseZone * SelectionSketch.WIDTH + word];
            }
          });
      return sums;
    }

    private List<Integer> listBaseZones(int zone) {
      return zonesByBaseZone.entrySet().stream()
          .filter(entry -> entry.getValue() == zone)
          .map(Map.Entry::getKey)
          .toList();
    }
  }

  /** Adds a total, and drops the oldest ones beyond the capacity of a guard. */
  RevealedSketches addTotal(long[] sketches, int zoneCount) {
    if (zoneCount == 1 || sketches.length != zoneCount * SelectionSketch.WIDTH) {
      return this;
    }
    int maxLength = Math.max(1, PublicationGuard.MAX_SKETCH_COUNT / zoneCount) * sketches.length;
    return new RevealedSketches(
        LongStream.concat(Arrays.stream(words), Arrays.stream(sketches))
            .skip(Math.max(0, words.length + sketches.length - maxLength))
            .toArray());
  }

  RevealedSketches mapZones(ZoneMapping mapping) {
    return mapping.zoneCount() == 1
        ? NONE
        : new RevealedSketches(mapTotals(mapping).stream().flatMapToLong(Arrays::stream).toArray());
  }

  /**
   * Returns {@code guard} for the zones of a later run. A zone that is not merged keeps its part.
   */
  PublicationGuard mapGuard(PublicationGuard guard, ZoneMapping mapping) {
    if (guard.zones().size() != mapping.baseZoneCount()) {
      return guard;
    }
    PublicationGuard merged =
        PublicationGuard.EMPTY.addSketches(new long[mapping.zoneCount() * SelectionSketch.WIDTH]);
    for (long[] sketches : mapTotals(mapping)) {
      merged = merged.addSketches(sketches);
    }
    List<PublicationGuard.Zone> mergedZones = merged.zones();
    return new PublicationGuard(
        IntStream.range(0, mapping.zoneCount())
            .mapToObj(
                zone -> {
                  List<Integer> baseZones = mapping.listBaseZones(zone);
                  return baseZones.size() == 1
                      ? guard.zones().get(baseZones.get(0))
                      : mergedZones.get(zone);
                })
            .toList());
  }

  private List<long[]> mapTotals(ZoneMapping mapping) {
    int length = mapping.baseZoneCount() * SelectionSketch.WIDTH;
    return IntStream.range(0, words.length / length)
        .mapToObj(total -> Arrays.copyOfRange(words, total * length, (total + 1) * length))
        .map(mapping::mapSketches)
        .toList();
  }
}
