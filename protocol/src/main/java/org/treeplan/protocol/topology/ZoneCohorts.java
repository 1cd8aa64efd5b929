package org.treeplan.protocol.topology;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToIntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.treeplan.protocol.run.TreeSettings;

/** The consecutive cohorts of each zone, which are the same in every layout. Immutable. */
public final class ZoneCohorts {
  /** Per zone, its first cohort; then the number of all cohorts. */
  private final int[] firstCohorts;

  private final int[] zonesByCohort;
  private final int[] minMovers;
  private final int[] zoneSizes;

  /** Throws like {@link Topology#computeCohortCount} if a zone is too small. */
  public ZoneCohorts(ZoneIndex zones, TreeSettings settings) {
    zoneSizes = IntStream.range(0, zones.getZoneCount()).map(zones::getSize).toArray();
    int rosterSize = Arrays.stream(zoneSizes).sum();
    minMovers = new int[zones.getZoneCount()];
    Arrays.setAll(minMovers, zone -> zones.getMinMovers(zone, settings));
    firstCohorts = new int[minMovers.length + 1];
    // Each cohort costs three holders, and a small zone has too few movers for two pools.
    int minCohortCount = zones.hasSmallZones() && minMovers.length > 1 ? 1 : 2;
    for (int zone = 0; zone < minMovers.length; zone++) {
      firstCohorts[zone + 1] =
          firstCohorts[zone]
              + Topology.computeCohortCount(
                  zones.getSize(zone), minCohortCount, minMovers[zone], rosterSize, settings);
    }
    zonesByCohort = new int[countAll()];
    for (int zone = 0; zone < minMovers.length; zone++) {
      Arrays.fill(zonesByCohort, firstCohorts[zone], firstCohorts[zone + 1], zone);
    }
  }

  /** Returns each zone's {@code min_movers}. */
  public int[] getMinMovers() {
    return minMovers.clone();
  }

  public int getMinMovers(int zone) {
    return minMovers[zone];
  }

  public int[] getZoneSizes() {
    return zoneSizes.clone();
  }

  public int countAll() {
    return firstCohorts[firstCohorts.length - 1];
  }

  public int[] getCohortCounts() {
    return IntStream.range(0, firstCohorts.length - 1).map(this::getCohortCount).toArray();
  }

  public int getCohortCount(int zone) {
    return firstCohorts[zone + 1] - firstCohorts[zone];
  }

  public int getZone(int cohort) {
    return zonesByCohort[cohort];
  }

  /** Returns the cohort of the agent at {@code position} in the random order of its zone. */
  public int getCohort(int zone, int position) {
    return firstCohorts[zone] + position % getCohortCount(zone);
  }

  /**
   * Returns the non-empty groups of {@code items} that share a zone, in ascending order of zone.
   */
  public <T> Map<Integer, List<T>> groupByZone(List<T> items, ToIntFunction<T> cohorts) {
    return items.stream()
        .collect(
            Collectors.groupingBy(
                item -> getZone(cohorts.applyAsInt(item)), TreeMap::new, Collectors.toList()));
  }

  /** Reverses {@link #getCohort} for the member at {@code memberIndex}. */
  int getPosition(int cohort, int memberIndex) {
    int zone = getZone(cohort);
    return memberIndex * getCohortCount(zone) + cohort - firstCohorts[zone];
  }
}
