package org.treeplan.testkit.simulation.scenario;

import static org.treeplan.testkit.simulation.check.GroupLimit.UNLIMITED_WATTS;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.treeplan.core.cost.Limits;
import org.treeplan.core.plan.PlanSet;
import org.treeplan.protocol.grid.GridDefinition;
import org.treeplan.testkit.benchmark.PeakBound;
import org.treeplan.testkit.simulation.check.GroupLimit;
import org.treeplan.testkit.simulation.check.LimitChecker;
import org.treeplan.testkit.simulation.check.SelectionSpace;

/**
 * Draws a cap on some slots of the total, and limits of the nodes of a {@link StressGrid}.
 *
 * @param zones the zone of each agent, or empty without a grid
 */
record RandomLimits(RandomGenerator random, int[] zones) {
  /** The limits of one run, as the checkers and as the ledger take them. */
  record LimitSet(
      String description,
      List<GroupLimit> groups,
      Limits totalLimits,
      Optional<GridDefinition> grid) {
    LongSummaryStatistics summarizeShortfalls(SelectionSpace space) {
      return groups.stream()
          .flatMapToLong(limit -> limit.streamShortfalls(space.computeTotal(limit.includesAgent())))
          .summaryStatistics();
    }
  }

  /** The slots that are limited for the agents from {@code firstZone} on; zone 0 is the total. */
  private record Scope(int firstZone, int firstSlot, int endSlot) {
    long computePeakWatts(long[] total) {
      return Arrays.stream(total, firstSlot, endSlot).max().orElseThrow();
    }
  }

  /** Returns limits without a grid. */
  static RandomLimits createForTotal(RandomGenerator random) {
    return new RandomLimits(random, new int[0]);
  }

  /**
   * Gives two thirds of the rosters that are large enough a grid. In half of those, the feeder has
   * the homes with the highest peaks.
   */
  static RandomLimits drawZones(RandomGenerator random, List<PlanSet> plans) {
    if (plans.size() < StressGrid.ZONE_COUNT * GridDefinition.MIN_HOME_COUNT
        || random.nextInt(3) == 0) {
      return createForTotal(random);
    }
    boolean isSorted = random.nextBoolean();
    int[] peaks =
        plans.stream()
            .mapToInt(set -> Arrays.stream(set.getWatts(0)).max().orElseThrow())
            .toArray();
    List<Integer> order =
        IntStream.range(0, plans.size())
            .boxed()
            .sorted(
                Comparator.comparingInt(
                    agent -> isSorted ? peaks[agent] : agent % StressGrid.ZONE_COUNT))
            .toList();
    int[] zones = new int[plans.size()];
    IntStream.range(0, zones.length)
        .forEach(rank -> zones[order.get(rank)] = rank * StressGrid.ZONE_COUNT / zones.length);
    return new RandomLimits(random, zones);
  }

  LimitSet createEmptySet(SelectionSpace space) {
    return createSet(space, space.getSlotCount(), List.of(), new long[0]);
  }

  /**
   * If {@code isFeasible}, a selection meets all limits with 3% to spare, and half of the sets have
   * no more than that. Otherwise each limit is 3-20% below the lower bound of its peak.
   */
  LimitSet drawLimits(
      SelectionSpace space, int daySlotCount, int frozenSlotCount, boolean isFeasible) {
    List<Scope> scopes = drawScopes(space.getSlotCount(), daySlotCount, frozenSlotCount);
    long[] watts = scopes.stream().mapToLong(scope -> computeBoundWatts(space, scope)).toArray();
    if (!isFeasible) {
      double share = random.nextDouble(LimitChecker.SPARE_SHARE, 0.2);
      Arrays.setAll(watts, index -> watts[index] - (long) (share * Math.abs(watts[index])) - 1);
      return createSet(space, daySlotCount, scopes, watts);
    }
    List<long[]> totals = space.minimizeShortfall(createGroups(space, scopes, watts));
    double slackShare = random.nextBoolean() ? 0 : random.nextDouble();
    for (int index = 0; index < watts.length; index++) {
      Scope scope = scopes.get(index);
      long lowestWatts = scope.computePeakWatts(totals.get(index));
      long tightWatts =
          lowestWatts
              + (long) Math.ceil(Math.abs(lowestWatts) * (1 / (1 - LimitChecker.SPARE_SHARE) - 1));
      long presentWatts = scope.computePeakWatts(space.computeTotal(selectAgents(scope)));
      watts[index] = tightWatts + (long) (slackShare * Math.max(0, presentWatts - tightWatts));
    }
    return createSet(space, daySlotCount, scopes, watts);
  }

  /** A cap lasts up to a sixth of the day, and a node's limit holds in every unfrozen slot. */
  private List<Scope> drawScopes(int slotCount, int daySlotCount, int frozenSlotCount) {
    int zoneMask = zones.length == 0 ? 1 : random.nextInt(1, 1 << StressGrid.ZONE_COUNT);
    List<Scope> scopes = new ArrayList<>();
    if ((zoneMask & 1) != 0) {
      // A cap that begins after the lookahead's hours does not repeat in them.
      int firstSlot =
          random.nextInt(Math.max(frozenSlotCount, slotCount - daySlotCount), daySlotCount);
      scopes.add(
          new Scope(
              0,
              firstSlot,
              Math.min(daySlotCount, firstSlot + random.nextInt(1, daySlotCount / 6 + 2))));
    }
    IntStream.range(1, StressGrid.ZONE_COUNT)
        .filter(zone -> (zoneMask >> zone & 1) != 0)
        .forEach(zone -> scopes.add(new Scope(zone, frozenSlotCount, slotCount)));
    return scopes;
  }

  private long computeBoundWatts(SelectionSpace space, Scope scope) {
    return (long)
        PeakBound.computeBound(
            IntStream.range(0, space.options().size())
                .filter(selectAgents(scope))
                .mapToObj(
                    agent ->
                        Arrays.stream(space.options().get(agent))
                            .map(
                                watts ->
                                    Arrays.copyOfRange(watts, scope.firstSlot(), scope.endSlot()))
                            .toArray(int[][]::new))
                .toList());
  }

  private LimitSet createSet(
      SelectionSpace space, int daySlotCount, List<Scope> scopes, long[] watts) {
    List<GroupLimit> groups = createGroups(space, scopes, watts);
    long[] wattsByZone = new long[StressGrid.ZONE_COUNT];
    Arrays.fill(wattsByZone, UNLIMITED_WATTS);
    Limits totalLimits = Limits.NONE;
    List<String> descriptions = new ArrayList<>();
    for (int index = 0; index < scopes.size(); index++) {
      Scope scope = scopes.get(index);
      wattsByZone[scope.firstZone()] = watts[index];
      if (scope.firstZone() == 0) {
        totalLimits =
            new Limits(new long[0], Arrays.copyOf(groups.get(index).upperWatts(), daySlotCount));
      }
      descriptions.add(
          "%s <= %s W in slots %s-%s"
              .formatted(
                  StressGrid.NAMES.get(scope.firstZone()),
                  watts[index],
                  scope.firstSlot(),
                  scope.endSlot() - 1));
    }
    return new LimitSet(
        String.join(", ", descriptions),
        groups,
        totalLimits,
        zones.length == 0
            ? Optional.empty()
            : Optional.of(
                StressGrid.createDefinition(
                    zones, zone -> wattsByZone[zone], zone -> UNLIMITED_WATTS)));
  }

  private List<GroupLimit> createGroups(SelectionSpace space, List<Scope> scopes, long[] watts) {
    return IntStream.range(0, watts.length)
        .mapToObj(
            index -> {
              Scope scope = scopes.get(index);
              return GroupLimit.createCap(
                  selectAgents(scope),
                  space.getSlotCount(),
                  scope.firstSlot(),
                  scope.endSlot(),
                  watts[index]);
            })
        .toList();
  }

  private IntPredicate selectAgents(Scope scope) {
    return agent -> scope.firstZone() == 0 || zones[agent] >= scope.firstZone();
  }
}
