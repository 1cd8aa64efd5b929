package org.treeplan.migration.frozen.ledger;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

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

    /**
     * Returns sketches that {@link #mapSketches} converts to {@code sketches}, if that has one per
     * zone. A merged zone's sketch is assigned to its first base zone.
     */
    Optional<long[]> mapToBaseZones(long[] sketches) {
      int width = SelectionSketch.WIDTH;
      if (sketches.length != zoneCount * width) {
        return Optional.empty();
      }
      long[] baseSketches = new long[baseZoneCount * width];
      for (int zone = 0; zone < zoneCount; zone++) {
        int offset = zone * width;
        listBaseZones(zone).stream()
            .min(Integer::compare)
            .ifPresent(
                baseZone ->
                    System.arraycopy(sketches, offset, baseSketches, baseZone * width, width));
      }
      return Optional.of(baseSketches);
    }

    /**
     * Returns {@code guard} with all sums of one sketch per merged zone, which include every
     * revealed total. Returns empty if the sums would leave less than half of a zone's capacity for
     * new totals.
     */
    Optional<PublicationGuard> combineSketches(PublicationGuard guard) {
      if (guard.zones().size() != baseZoneCount) {
        return Optional.of(guard);
      }
      int maxSumCount = Math.max(1, PublicationGuard.MAX_SKETCH_COUNT / zoneCount / 2);
      List<PublicationGuard.Zone> zones = new ArrayList<>();
      for (int zone = 0; zone < zoneCount; zone++) {
        List<Integer> baseZones = listBaseZones(zone);
        if (baseZones.size() == 1) {
          zones.add(guard.zones().get(baseZones.get(0)));
          continue;
        }
        List<long[]> sums = List.of(new long[SelectionSketch.WIDTH]);
        for (int baseZone : baseZones) {
          List<long[]> sketches = guard.listKnownSketches(baseZone);
          if (sums.size() * sketches.size() > maxSumCount) {
            return Optional.empty();
          }
          sums =
              sums.stream()
                  .flatMap(sum -> sketches.stream().map(sketch -> addSketches(sum, sketch)))
                  .toList();
        }
        zones.add(new PublicationGuard.Zone(sums.stream().flatMapToLong(Arrays::stream).toArray()));
      }
      return Optional.of(new PublicationGuard(List.copyOf(zones)));
    }

    private static long[] addSketches(long[] first, long[] second) {
      return IntStream.range(0, first.length)
          .mapToLong(word -> first[word] + second[word])
          .toArray();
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
