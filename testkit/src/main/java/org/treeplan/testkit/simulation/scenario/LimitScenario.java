package org.treeplan.testkit.simulation.scenario;

import static org.treeplan.testkit.simulation.EventQueue.SECOND;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.treeplan.core.cost.Objective;
import org.treeplan.core.optimize.SearchSettings;
import org.treeplan.core.plan.PlanSet;
import org.treeplan.core.search.StopReason;
import org.treeplan.protocol.message.IterationKind;
import org.treeplan.protocol.message.RoleTask;
import org.treeplan.protocol.run.Amendment;
import org.treeplan.protocol.run.RunRequest;
import org.treeplan.protocol.run.TreeSettings;
import org.treeplan.testkit.simulation.ClusterShape;
import org.treeplan.testkit.simulation.LinkModel;
import org.treeplan.testkit.simulation.Simulation;
import org.treeplan.testkit.simulation.check.CheckedCluster;
import org.treeplan.testkit.simulation.check.RunTruth;
import org.treeplan.testkit.simulation.check.SelectionSpace;

/**
 * One date with the default settings: a first run, amendments with limits that a known selection
 * meets with 3% to spare, and an amendment with limits that no selection meets.
 */
public final class LimitScenario {
  /**
   * The result of one run whose limits its starting selection exceeds.
   *
   * @param start the shortfall of each limit and slot in round 0, in watts
   * @param end the same in the final round
   */
  public record Outcome(
      String description,
      boolean isFeasible,
      boolean hasLostRoot,
      LongSummaryStatistics start,
      LongSummaryStatistics end,
      int iterationCount,
      StopReason reason) {
    public boolean isCorrect() {
      return isFeasible
          ? end.getSum() == 0
          : reason == StopReason.LIMIT_INFEASIBLE
              && end.getSum() <= start.getSum()
              && end.getMax() <= start.getMax();
    }
  }

  private static final int FEASIBLE_AMENDMENT_COUNT = 4;
  private static final int HOST_COUNT = 8;
  private static final int SLOT_COUNT = 96;
  private static final int MAX_DRAW_COUNT = 10;
  private static final long DECLARED_WATT_HOURS = 20_000;

  private final long seed;
  private final List<PlanSet> plans;
  private final RandomGenerator random;
  private final CheckedCluster cluster;
  private final Simulation simulation;
  private final StepObserver steps = new StepObserver();
  private final RandomLimits limits;
  private final int lookaheadSlotCount;
  private final Objective objective;
  private final List<Outcome> outcomes = new ArrayList<>();
  private int frozenSlotCount;
  private boolean hasLostRoot;

  /** Each of {@code plans} has at least 96 slots; further slots follow the delivery day. */
  public LimitScenario(long seed, List<PlanSet> plans) {
    this.seed = seed;
    this.plans = plans;
    random = new SplittableRandom(seed).split();
    simulation =
        new Simulation(
            seed,
            new ClusterShape(plans.size(), HOST_COUNT, 0, 3, SLOT_COUNT, LinkModel.DATA_CENTER),
            Optional.of(agent -> DECLARED_WATT_HOURS));
    cluster = new CheckedCluster(simulation);
    simulation.addObserver(steps);
    limits = RandomLimits.drawZones(random, plans);
    lookaheadSlotCount =
        plans.stream().mapToInt(PlanSet::getSlotCount).max().orElseThrow() - SLOT_COUNT;
    objective = drawObjective();
  }

  /** Returns homes with one evening load of 1.5-4 kW, which half of them can move past midnight. */
  public static List<PlanSet> generateEveningLoads(long seed, int agentCount) {
    RandomGenerator random = new SplittableRandom(seed);
    List<PlanSet> homes = new ArrayList<>();
    while (homes.size() < agentCount) {
      int[][] watts = new int[12][random.nextBoolean() ? SLOT_COUNT * 3 / 2 : SLOT_COUNT];
      int loadWatts = random.nextInt(1500, 4000);
      int loadSlotCount = random.nextInt(2, 7);
      for (int index = 0; index < watts.length; index++) {
        int firstSlot = random.nextInt(72, index == 0 ? 80 : watts[0].length - loadSlotCount + 1);
        Arrays.fill(watts[index], 300);
        Arrays.fill(watts[index], firstSlot, firstSlot + loadSlotCount, loadWatts);
      }
      homes.add(new PlanSet(watts, new long[watts.length], 0));
    }
    return homes;
  }

  /** Runs the date, or throws the first violation of another invariant. */
  public List<Outcome> execute() {
    String date = createRequest(objective).date();
    IntStream.range(0, plans.size())
        .forEach(agent -> simulation.submitPlans(agent, date, plans.get(agent)));
    simulation.startMachines();
    SelectionSpace space =
        SelectionSpace.createForPlans(plans, SLOT_COUNT, SLOT_COUNT + lookaheadSlotCount);
    if (random.nextBoolean() || !executeLimitedRun(space, true)) {
      executeRun(limits.createEmptySet(space));
    }
    frozenSlotCount = random.nextBoolean() ? 0 : random.nextInt(70);
    for (int number = 0; number <= FEASIBLE_AMENDMENT_COUNT; number++) {
      executeLimitedRun(
          SelectionSpace.createForResult(cluster.getLatestRun(), frozenSlotCount, agent -> true),
          number < FEASIBLE_AMENDMENT_COUNT);
    }
    cluster.checkFinalState();
    return outcomes;
  }

  /** Returns false, without a run, if the present selection meets each set of limits drawn. */
  private boolean executeLimitedRun(SelectionSpace space, boolean isFeasible) {
    for (int draw = 0; draw < MAX_DRAW_COUNT; draw++) {
      RandomLimits.LimitSet set = limits.drawLimits(space, SLOT_COUNT, frozenSlotCount, isFeasible);
      LongSummaryStatistics start = set.summarizeShortfalls(space);
      if (start.getSum() > 0) {
        hasLostRoot = false;
        if (random.nextBoolean()) {
          scheduleRootLoss();
        }
        RunTruth run = executeRun(set);
        outcomes.add(
            new Outcome(
                "run %s, cost %s, %s frozen slots, %s"
                    .formatted(run.getId(), objective.name(), frozenSlotCount, set.description()),
                isFeasible,
                hasLostRoot,
                start,
                set.summarizeShortfalls(SelectionSpace.createForResult(run, 0, agent -> false)),
                run.getLatestRound().iteration(),
                cluster.getStopReason(run)));
        return true;
      }
    }
    return false;
  }

  private RunTruth executeRun(RandomLimits.LimitSet set) {
    set.grid().ifPresent(cluster::setGrid);
    cluster.openRun(createRequest(objective.withLimits(set.totalLimits())), 0);
    cluster.awaitFinalRuns();
    return cluster.getLatestRun();
  }

  /** Stops or pauses the next run's root at one of its first decisions. */
  private void scheduleRootLoss() {
    int runCount = cluster.getRounds().getRuns().size() + 1;
    Fault fault = random.nextBoolean() ? Fault.AGENT_CRASH : Fault.AGENT_PAUSE;
    steps.addTrigger(
        random.nextInt(1, 5),
        step ->
            cluster.getRounds().getRuns().size() == runCount
                && step.poll().kind() == IterationKind.MOVE
                && step.type() == RoleTask.Decide.class,
        step -> {
          hasLostRoot = true;
          fault.inject(
              simulation, cluster.getLatestRun().getRequest().date(), step.getRoot(), 5 * SECOND);
        });
  }

  /** Prices are lowest at night, so they draw all flexible load into a few slots. */
  private Objective drawObjective() {
    int draw = random.nextInt(4);
    if (draw == 0 && lookaheadSlotCount == 0) {
      return Objective.of(
          "price",
          IntStream.range(0, SLOT_COUNT)
              .mapToLong(
                  slot ->
                      (long)
                          (Objective.PRICE_SCALE
                              * (0.25
                                  - 0.1 * StrictMath.cos((slot - 14) * 2 * Math.PI / SLOT_COUNT))))
              .toArray());
    }
    return Objective.of(draw == 1 ? "variance" : "peak");
  }

  private RunRequest createRequest(Objective limited) {
    return cluster
        .createRequest(
            TreeSettings.create(
                TreeSettings.DEFAULT_FANOUT,
                TreeSettings.DEFAULT_COHORT_SIZE,
                TreeSettings.DEFAULT_MIN_MOVERS,
                seed),
            SearchSettings.create(objective),
            10 * SECOND,
            300 * SECOND,
            true)
        .withLookahead(lookaheadSlotCount, limited)
        .withAmendment(Amendment.REQUESTED)
        .withFrozenSlotCount(frozenSlotCount);
  }
}
