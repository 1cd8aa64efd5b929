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

  /** Throws like {@link Topology#computeCohortCount} if a zone is too small. */
  public ZoneCohorts(ZoneIndex zones, TreeSettings settings) {
    int rosterSize = IntStream.range(0, zones.getZoneCount()).map(zones::getSize).sum();
    firstCohorts = new int[zones.getZoneCount() + 1];
    for (int zone = 0; zone < zones.getZoneCount(); zone++) {
      firstCohorts[zone + 1] =
          firstCohorts[zone]
              + Topology.computeCohortCount(zones.getSize(zone), rosterSize, settings);
    }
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
    int index = Arrays.binarySearch(firstCohorts, cohort);
    return index >= 0 ? index : -index - 2;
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
