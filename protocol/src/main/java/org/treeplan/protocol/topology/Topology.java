package org.treeplan.protocol.topology;

import java.util.stream.IntStream;
import org.treeplan.protocol.crypto.SplitMix;
import org.treeplan.protocol.run.TreeSettings;
import org.treeplan.protocol.runtime.RefusedException;

/**
 * One draw of a run's cohorts and role candidates, which every party derives from the placement
 * seed. Agents are named by roster index. Immutable.
 */
public final class Topology {
  /**
   * The candidates per cohort and role. With more, a cohort survives a larger outage, but an
   * operator who disconnects homes has more choice (journal/0150-coordinator-and-roles.md).
   */
  public static final int CANDIDATE_COUNT = 24;

  /**
   * Each multiple of this in a layout's number doubles its candidates, for a roster that is mostly
   * offline.
   */
  public static final int WIDENING_STEP = 1 << 27;

  /** After one more, every eligible agent is a candidate, since longer lists are slow to scan. */
  private static final int MAX_WIDENING_COUNT = 8;

  /**
   * The cohorts of a private run grow rather than exceed this number, because the leader reads one
   * partial sum per cohort and gateway (journal/1540-leader-per-home-work.md).
   */
  private static final int TARGET_COHORT_COUNT = 512;

  /**
   * A node may open a pool for every so many members of a cohort, which saves levels of the tree. A
   * pool takes three key agreements, so this bounds its work by a third of a holder's first check
   * (journal/2121-fewer-steps.md).
   */
  private static final int MEMBERS_PER_OPENED_POOL = 10;

  /** Spares 400 zones a level of 144 collectors, and 2,000 one of 1,728. */
  private static final int SMALL_POOLS_PER_COLLECTOR = 36;

  private final ZoneIndex zones;
  private final ZoneCohorts cohorts;
  private final CohortTree tree;

  private final long seed;

  private final RoleDraw roles;
  private final int candidateCount;
  private final boolean isUnrestricted;

  /** Draws layout number {@code layout}. */
  public Topology(RoleDraw placement, ZoneIndex zones, TreeSettings settings, int layout) {
    seed = SplitMix.mix(placement.seed(), layout);
    this.zones = zones;
    candidateCount =
        CANDIDATE_COUNT << Math.max(0, Math.min(MAX_WIDENING_COUNT, layout / WIDENING_STEP));
    isUnrestricted = layout / WIDENING_STEP > MAX_WIDENING_COUNT;
    cohorts = new ZoneCohorts(zones, settings);
    int fanout = settings.fanout();
    // No collector can merge the pools of different zones, so a further level only forwards them.
    boolean hasManyZones =
        zones.getZoneCount() > SMALL_POOLS_PER_COLLECTOR && zones.hasSmallZones();
    int poolsPerNode =
        Math.max(
            Math.max(fanout, settings.cohortSize() / MEMBERS_PER_OPENED_POOL),
            hasManyZones ? SMALL_POOLS_PER_COLLECTOR : 0);
    tree = new CohortTree(cohorts.countAll(), fanout, poolsPerNode);

    roles =
        new RoleDraw(placement.roster(), placement.firstHostRank(), placement.hostCount(), seed);
  }

  /** Throws {@link RefusedException} if a zone of {@code size} agents is too small. */
  public static int computeCohortCount(int size, TreeSettings settings) {
    return computeCohortCount(size, 2, settings.minMovers(), size, settings);
  }

  static int computeCohortCount(
      int size, int minCohortCount, int minMovers, int rosterSize, TreeSettings settings) {
    int minCohortSize =
        settings.toOpeningPolicy().isPrivate() ? rosterSize / TARGET_COHORT_COUNT : 0;
    // A small zone can have a higher min_movers than the tree.
    int cohortSize =
        Math.max(settings.cohortSize(), minMovers > settings.minMovers() ? minMovers : 0);
    int cohortCount = Math.max(minCohortCount, size / Math.max(minCohortSize, cohortSize));
    if (size / cohortCount < minMovers) {
      throw new RefusedException(
          RefusedException.Reason.INVALID,
          "min_movers is %s, which needs at least %s agents and a cohort_size of at least min_movers; there are %s agents and cohort_size is %s"
              .formatted(minMovers, 2L * minMovers, size, settings.cohortSize()));
    }
    return cohortCount;
  }

  public CohortTree getTree() {
    return tree;
  }

  public ZoneCohorts getZoneCohorts() {
    return cohorts;
  }

  public int getCohort(int agent) {
    return cohorts.getCohort(zones.getZone(agent), getPosition(agent));
  }

  /** Returns an agent's index in its cohort. */
  public int getMemberIndex(int agent) {
    return getPosition(agent) / cohorts.getCohortCount(zones.getZone(agent));
  }

  public int getMember(int cohort, int memberIndex) {
    int zone = cohorts.getZone(cohort);
    return zones.getAgent(zone, createOrder(zone).apply(cohorts.getPosition(cohort, memberIndex)));
  }

  public int getMemberCount(int cohort) {
    int zone = cohorts.getZone(cohort);
    return (zones.getSize(zone) - cohorts.getPosition(cohort, 0) - 1) / cohorts.getCohortCount(zone)
        + 1;
  }

  private int getPosition(int agent) {
    return createOrder(zones.getZone(agent)).invert(zones.getRank(agent));
  }

  /** Returns the ranks of a zone's agents by position. */
  private Permutation createOrder(int zone) {
    return new Permutation(zones.getSize(zone), seed + zone);
  }

  public int[] getMembers(int cohort) {
    return IntStream.range(0, getMemberCount(cohort))
        .map(memberIndex -> getMember(cohort, memberIndex))
        .toArray();
  }

  /**
   * Returns, in order of precedence, the only agents that may take {@code role} in a cohort, unless
   * this layout {@link #isUnrestricted}.
   */
  public IntStream streamCandidates(Role role, int cohort) {
    return IntStream.range(0, candidateCount)
        .map(candidate -> roles.getCandidate(role, cohort, candidate));
  }

  /** Draws the candidates of an unrestricted layout among the {@code available} agents. */
  public IntStream streamCandidates(Role role, int cohort, int[] available) {
    var order = new Permutation(available.length, roles.computeSeed(role, cohort));
    return IntStream.range(0, available.length)
        .map(rank -> available[order.apply(rank)])
        .filter(roles::isEligible)
        .limit(CANDIDATE_COUNT);
  }

  /** Returns whether every eligible agent may take any role. */
  public boolean isUnrestricted() {
    return isUnrestricted;
  }

  /** Returns whether a further {@link #WIDENING_STEP} would add hosts to the candidates. */
  public boolean canWiden() {
    return !isUnrestricted && candidateCount < roles.hostCount();
  }

  public boolean isCandidate(Role role, int cohort, int agent) {
    return cohort >= 0
        && cohort < tree.getCohortCount()
        && (isUnrestricted
            ? roles.isEligible(agent)
            : streamCandidates(role, cohort).anyMatch(candidate -> candidate == agent));
  }
}
