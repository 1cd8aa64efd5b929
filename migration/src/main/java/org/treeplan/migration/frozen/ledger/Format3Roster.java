package org.treeplan.migration.frozen.ledger;

import java.util.Arrays;
import java.util.BitSet;
import java.util.stream.IntStream;
import org.treeplan.migration.frozen.run.Roster;
import org.treeplan.migration.frozen.run.RosterIndex;
import org.treeplan.migration.frozen.run.SplitMix;
import org.treeplan.migration.frozen.run.Topology;
import org.treeplan.migration.frozen.run.TreeSettings;
import org.treeplan.protocol.runtime.RefusedException;

/**
 * Decides whether ledger format 3 opened a run on a roster. That depended on a seeded draw of
 * roles, and a replay that decided otherwise would renumber all later runs.
 */
final class Format3Roster {
  private static final int ANY_SIDE = -1;
  private static final int NO_HOST = -1;

  private final RosterIndex roster;
  private final long seed;
  private final int[] cohorts;
  private final int[] reachableAgents;
  private final BitSet secondSideHosts = new BitSet();

  private Format3Roster(Roster stored, TreeSettings settings, int cohortCount) {
    roster = new RosterIndex(stored, Integer.MAX_VALUE);
    seed = SplitMix.mix(settings.seed(), 0);
    cohorts = new int[roster.getSize()];
    int[] agents = shuffle(IntStream.range(0, cohorts.length), seed);
    IntStream.range(0, agents.length)
        .forEach(position -> cohorts[agents[position]] = position % cohortCount);
    reachableAgents =
        shuffle(
            IntStream.range(0, cohorts.length)
                .filter(agent -> !stored.unreachableHosts().get(roster.getHost(agent))),
            ~seed);
    int[] hosts = Arrays.stream(reachableAgents).map(roster::getHost).distinct().toArray();
    IntStream.range(0, hosts.length)
        .forEach(rank -> secondSideHosts.set(hosts[rank], rank % 2 == 1));
  }

  /** Throws {@link RefusedException} unless every cohort had a collector and two holders. */
  static void validate(Roster roster, TreeSettings settings) {
    int cohortCount = Topology.computeCohortCount(roster.getAgentCount(), settings);
    Format3Roster draw = new Format3Roster(roster, settings, cohortCount);
    for (int cohort = 0; cohort < cohortCount; cohort++) {

      draw.drawHost(
          cohort,
          ANY_SIDE,
          draw.drawHost(cohort, 0, NO_HOST, NO_HOST),
          draw.drawHost(cohort, 1, NO_HOST, NO_HOST));
    }
  }

  private int drawHost(int cohort, int side, int excludedHost, int otherExcludedHost) {
    long start = SplitMix.mix(SplitMix.mix(SplitMix.mix(seed, cohort), 0), side);
    for (int step = 0; step < reachableAgents.length; step++) {
      int agent =
          reachableAgents[
              (Math.floorMod(start, reachableAgents.length) + step) % reachableAgents.length];
      int host = roster.getHost(agent);
      if (cohorts[agent] != cohort
          && host != excludedHost
          && host != otherExcludedHost
          && (side == ANY_SIDE || secondSideHosts.get(host) == (side == 1))) {
        return host;
      }
    }
    throw new RefusedException(
        RefusedException.Reason.INVALID, "cohort " + cohort + " has no roles on 3 hosts");
  }

  private static int[] shuffle(IntStream stream, long shuffleSeed) {
    int[] values = stream.toArray();
    for (int index = values.length - 1; index > 0; index--) {
      int other = Math.floorMod(SplitMix.mix(shuffleSeed, index), index + 1);
      int value = values[other];
      values[other] = values[index];
      values[index] = value;
    }
    return values;
  }
}
