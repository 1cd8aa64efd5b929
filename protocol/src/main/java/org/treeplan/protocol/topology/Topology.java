package org.treeplan.protocol.topology;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.function.IntPredicate;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.treeplan.protocol.run.TreeSettings;
import org.treeplan.protocol.runtime.RefusedException;

/**
 * One draw of a run's cohorts and roles, which every party derives from the seed. Agents are named
 * by roster index. Not thread-safe.
 *
 * <p>Each reachable host belongs to one of two sides, and a team takes one mask holder from each.
 * No host can therefore hold both masks of a sum, however masks are pooled up the tree.
 */
public final class Topology {
  /** Candidate teams per cohort, and candidate roots per run. */
  public static final int TEAM_COUNT = 64;

  /** Candidate relays per group. A host behind NAT keeps a connection to each. */
  public static final int RELAY_COUNT = 8;

  /**
   * The active team, the standby, and the next one, which serves if either has an offline agent.
   */
  private static final int FIRST_TEAM_COUNT = 3;

  private static final int ANY_SIDE = -1;
  private static final int NO_HOST = -1;

  private final RosterIndex roster;
  private final TreeSettings settings;
  private final long seed;
  private final CohortTree tree;
  private final int[] agentsByPosition;
  private final int[] positionsByAgent;
  private final int[] reachableAgents;
  private final BitSet secondSideHosts = new BitSet();
  private final int groupCount;
  private final @Nullable Team[] teams;

  /**
   * Draws layout number {@code layout}, or throws {@link RefusedException} if the roster is too
   * small.
   */
  public Topology(RosterIndex roster, TreeSettings settings, int layout) {
    int size = roster.getSize();
    int cohortCount = computeCohortCount(size, settings);
    this.roster = roster;
    this.settings = settings;
    seed = mixSeed(settings.seed(), layout);
    tree = new CohortTree(cohortCount, settings.fanout());
    teams = new Team[TEAM_COUNT * cohortCount];
    groupCount = settings.relays() ? (int) Math.round(Math.sqrt((double) size / cohortCount)) : 1;
    agentsByPosition = shuffleArray(IntStream.range(0, size).toArray(), seed);
    positionsByAgent = new int[size];
    for (int position = 0; position < size; position++) {
      positionsByAgent[agentsByPosition[position]] = position;
    }
    reachableAgents =
        shuffleArray(IntStream.range(0, size).filter(roster::isReachable).toArray(), ~seed);
    int[] hosts = Arrays.stream(reachableAgents).map(roster::getHost).distinct().toArray();
    if (hosts.length < 3) {
      throw new RefusedException(
          RefusedException.Reason.INVALID,
          "masking needs agents on at least 3 hosts that accept connections; hosts is "
              + hosts.length);
    }
    for (int i = 1; i < hosts.length; i += 2) {
      secondSideHosts.set(hosts[i]);
    }
  }

  /** Returns whether {@code root} is outside cohort 0 and every cohort has a team under it. */
  public boolean supportsRoot(int root) {
    try {
      requireTeams(root);
      return getCohort(root) != 0;
    } catch (RefusedException e) {
      return false;
    }
  }

  /** Throws {@link RefusedException} if a roster of {@code size} agents is too small. */
  public static int computeCohortCount(int size, TreeSettings settings) {
    int cohortCount = Math.max(2, size / settings.cohortSize());
    if (size / cohortCount < settings.minMovers()) {
      throw new RefusedException(
          RefusedException.Reason.INVALID,
          "min_movers is "
              + settings.minMovers()
              + ", which needs at least "
              + 2L * settings.minMovers()
              + " agents and a cohort_size of at least min_movers; there are "
              + size
              + " agents and cohort_size is "
              + settings.cohortSize());
    }
    return cohortCount;
  }

  /** Throws {@link RefusedException} unless every cohort has a team under {@code root}. */
  public void requireTeams(int root) {
    for (int cohort = 0; cohort < tree.getCohortCount(); cohort++) {
      getTeam(cohort, 0, root);
    }
  }

  public CohortTree getTree() {
    return tree;
  }

  public int getCohort(int agent) {
    return positionsByAgent[agent] % tree.getCohortCount();
  }

  /** Returns an agent's offset in its cohort. */
  public int getOffset(int agent) {
    return positionsByAgent[agent] / tree.getCohortCount();
  }

  public int getMember(int cohort, int offset) {
    return agentsByPosition[offset * tree.getCohortCount() + cohort];
  }

  public int getMemberCount(int cohort) {
    return (roster.getSize() - cohort - 1) / tree.getCohortCount() + 1;
  }

  public int[] getMembers(int cohort) {
    return IntStream.range(0, getMemberCount(cohort))
        .map(offset -> getMember(cohort, offset))
        .toArray();
  }

  /** Returns the number of relay groups per cohort. */
  public int getGroupCount() {
    return groupCount;
  }

  /** Returns the first offset of a group, which extends to the first offset of the next. */
  public int getGroupStart(int cohort, int group) {
    return (int) (((long) group * getMemberCount(cohort) + groupCount - 1) / groupCount);
  }

  public int getGroup(int agent) {
    return (int) ((long) getOffset(agent) * groupCount / getMemberCount(getCohort(agent)));
  }

  public int getRelay(int cohort, int group, int candidate) {
    long rank = ((long) candidate * tree.getCohortCount() + cohort) * groupCount + group;
    int index =
        candidate == 0
            ? (int) (rank % reachableAgents.length)
            : Math.floorMod(mixSeed(seed, ~rank), reachableAgents.length);
    return reachableAgents[index];
  }

  /** Returns every agent that may poll {@code agent}. */
  public IntStream streamPollers(int agent) {
    int cohort = getCohort(agent);
    return settings.relays()
        ? IntStream.range(0, RELAY_COUNT)
            .map(candidate -> getRelay(cohort, getGroup(agent), candidate))
        : IntStream.range(0, TEAM_COUNT).map(team -> drawTeam(cohort, team).collector());
  }

  /**
   * Returns the agents that {@code root} exchanges messages with while the first teams serve, by
   * urgency.
   */
  public IntStream streamRootPeers(int root) {
    return Stream.of(
            streamFirstTeams(0, root)
                .flatMapToInt(team -> IntStream.of(team.firstHolder(), team.secondHolder())),
            IntStream.range(0, groupCount).map(group -> getRelay(0, group, 0)),
            IntStream.concat(
                    tree.getChildren(0).stream(), IntStream.range(1, tree.getCohortCount()))
                .flatMap(cohort -> streamFirstTeams(cohort, root).mapToInt(Team::collector)))
        .flatMapToInt(agents -> agents);
  }

  /**
   * Returns, for the agents of the first teams that match {@code isLocal}, their counterparts in
   * the parent cohort's first teams.
   */
  public IntStream streamParentPeers(IntPredicate isLocal) {
    int root = getRootCandidate(0);
    List<ToIntFunction<Team>> roles =
        List.of(Team::collector, Team::firstHolder, Team::secondHolder);
    IntStream.Builder peers = IntStream.builder();
    for (int cohort = 1; cohort < tree.getCohortCount(); cohort++) {
      for (ToIntFunction<Team> role : roles) {
        if (streamFirstTeams(cohort, root).mapToInt(role).anyMatch(isLocal)) {
          streamFirstTeams(tree.getParent(cohort), root).mapToInt(role).forEach(peers);
        }
      }
    }
    return peers.build();
  }

  public int getRootCandidate(int candidate) {
    return drawTeam(0, candidate).collector();
  }

  /** Returns a cohort's team. The collector of cohort 0 is always {@code root}. */
  public Team getTeam(int cohort, int team, int root) {
    int index =
        Objects.checkIndex(team, TEAM_COUNT) * tree.getCohortCount()
            + Objects.checkIndex(cohort, tree.getCohortCount());
    Team drawn = teams[index];
    if (drawn == null || (cohort == 0 && drawn.collector() != root)) {
      int host = roster.getHost(root);
      drawn =
          cohort == 0
              ? new Team(
                  root, drawRole(0, team, 0, host, NO_HOST), drawRole(0, team, 1, host, NO_HOST))
              : drawTeam(cohort, team);
      teams[index] = drawn;
    }
    return drawn;
  }

  private Stream<Team> streamFirstTeams(int cohort, int root) {
    return IntStream.range(0, FIRST_TEAM_COUNT).mapToObj(team -> getTeam(cohort, team, root));
  }

  private Team drawTeam(int cohort, int team) {
    int first = drawRole(cohort, team, 0, NO_HOST, NO_HOST);
    int second = drawRole(cohort, team, 1, NO_HOST, NO_HOST);
    return new Team(
        drawRole(cohort, team, ANY_SIDE, roster.getHost(first), roster.getHost(second)),
        first,
        second);
  }

  private int drawRole(int cohort, int team, int side, int excludedHost, int otherExcludedHost) {
    int start =
        Math.floorMod(mixSeed(mixSeed(mixSeed(seed, cohort), team), side), reachableAgents.length);
    for (int step = 0; step < reachableAgents.length; step++) {
      int agent = reachableAgents[(start + step) % reachableAgents.length];
      int host = roster.getHost(agent);
      if (getCohort(agent) != cohort
          && host != excludedHost
          && host != otherExcludedHost
          && (side == ANY_SIDE || secondSideHosts.get(host) == (side == 1))) {
        return agent;
      }
    }
    throw new RefusedException(
        RefusedException.Reason.INVALID,
        "cohort "
            + cohort
            + " has no collector and mask holders on 3 hosts outside it; add hosts that accept connections, or lower cohort_size");
  }

  private static int[] shuffleArray(int[] values, long shuffleSeed) {
    for (int i = values.length - 1; i > 0; i--) {
      int other = Math.floorMod(mixSeed(shuffleSeed, i), i + 1);
      int value = values[other];
      values[other] = values[i];
      values[i] = value;
    }
    return values;
  }

  /** SplitMix64, spelled out because hosts on different JDKs must draw the same topology. */
  private static long mixSeed(long state, long index) {
    long bits = state + (index + 1) * 0x9E3779B97F4A7C15L;
    bits = (bits ^ (bits >>> 30)) * 0xBF58476D1CE4E5B9L;
    bits = (bits ^ (bits >>> 27)) * 0x94D049BB133111EBL;
    return bits ^ (bits >>> 31);
  }
}
