package org.treeplan.protocol.privacy;

import java.util.stream.IntStream;
import org.treeplan.core.optimize.PoolSize;
import org.treeplan.core.optimize.ZoneSignal;
import org.treeplan.protocol.run.TreeSettings;
import org.treeplan.protocol.topology.ZoneCohorts;
import org.treeplan.protocol.topology.ZoneIndex;

/**
 * Withholds a zone's moves while they are few, although they could be opened. The root regulates
 * only the movers of all zones together, and answers a withheld sum by lowering that zone's damping
 * (journal/0222-step-matching-in-zones.md).
 */
public final class SmallPoolGate {
  private static final int MOVER_FACTOR = 3;

  /** A zone that has no more movers after this many iterations takes part with those it has. */
  private static final int MAX_WITHHELD_COUNT = 8;

  private final long[] minCounts;
  private final int[] withheldCounts;

  public SmallPoolGate(TreeSettings settings, ZoneIndex zones) {
    OpeningPolicy policy = settings.toOpeningPolicy();
    ZoneCohorts cohorts = new ZoneCohorts(zones, settings);
    boolean isNeeded = policy.isPrivate() && zones.getZoneCount() > 1;
    long maxCount = isNeeded ? (long) MOVER_FACTOR * policy.minMovers() : 0;
    minCounts =
        IntStream.range(0, zones.getZoneCount())
            .mapToLong(
                zone ->
                    new PoolSize(
                            policy.minMovers(), zones.getSize(zone), cohorts.getCohortCount(zone))
                        .computeMoverCount(0))
            .map(count -> Math.min(count, maxCount))
            .toArray();
    withheldCounts = new int[minCounts.length];
  }

  /**
   * Records a pool of {@code zone}, and returns whether its delta should be opened. A zone with
   * prices needs every step to meet its limits.
   */
  public boolean admitPool(int zone, ZoneSignal signal, int moverCount) {
    withheldCounts[zone] = moverCount >= minCounts[zone] ? 0 : withheldCounts[zone] + 1;
    return signal.prices().length > 0
        || withheldCounts[zone] == 0
        || withheldCounts[zone] > MAX_WITHHELD_COUNT;
  }
}
