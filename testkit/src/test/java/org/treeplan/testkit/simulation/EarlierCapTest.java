package org.treeplan.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.treeplan.testkit.simulation.SimulatedDate.PEAK;
import static org.treeplan.testkit.simulation.SimulatedDate.SLOT_COUNT;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.treeplan.core.cost.Limits;
import org.treeplan.core.cost.Objective;
import org.treeplan.core.grid.Grid;
import org.treeplan.core.plan.PlanSet;
import org.treeplan.protocol.grid.GridDefinition;
import org.treeplan.protocol.run.NodeCap;
import org.treeplan.protocol.run.RunTerms;

/**
 * A cap on 19:00 to 20:00 is met, a reduction from 20:00 is infeasible, and then revisions exceed
 * the cap. The bits of a seed select a node's caps or the total's, and a rolling or an ordinary
 * amendment.
 */
@Execution(ExecutionMode.CONCURRENT)
class EarlierCapTest {
  private static final int CAP_SLOT = 76;
  private static final int REDUCTION_SLOT = 80;
  private static final String NODE_ID = "feeder";
  private static final long NODE_LIMIT_WATTS = 10_000_000;

  /** The caps of the total, or of a node that has all homes. */
  private record CappedDate(
      SimulatedDate date, Objective uncapped, boolean hasNode, List<NodeCap> caps) {
    void addCap(int firstSlot, int endSlot, long watts) {
      long[] upperWatts = new long[endSlot - firstSlot];
      Arrays.fill(upperWatts, watts);
      caps.add(new NodeCap(NODE_ID, firstSlot, upperWatts));
      executeAmendment(false);
    }

    void executeAmendment(boolean isRolling) {
      RunTerms terms = RunTerms.create(RunTerms.Condition.ALWAYS, "", isRolling);
      long[] upperWatts = new long[SLOT_COUNT];
      Arrays.fill(upperWatts, Objective.MAX_CURVE_VALUE);
      caps.forEach(
          cap -> Arrays.fill(upperWatts, cap.firstSlot(), cap.getEndSlot(), cap.upperWatts()[0]));
      Objective objective =
          hasNode ? uncapped : uncapped.withLimits(new Limits(new long[0], upperWatts));
      date.executeRun(
          date.createRequest(objective, 120, true)
              .withTerms(
                  hasNode
                      ? terms.withCaps(Optional.empty(), List.copyOf(caps))
                      : terms.withTotalCaps(upperWatts)));
    }

    long getCappedWatts() {
      return date.getLatestRound().total()[CAP_SLOT];
    }
  }

  static IntStream listSeeds() {
    int firstSeed = Integer.getInteger("treeplan.firstHistory", 0);
    return IntStream.range(firstSeed, firstSeed + Integer.getInteger("treeplan.historyCount", 4));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void isRestoredBesideAnInfeasibleReduction(int seed) {
    int homeCount = seed < 4 ? 160 : new SplittableRandom(seed).nextInt(160, 600);
    CappedDate capped = createDate(seed, homeCount);
    long capWatts = capped.getCappedWatts() - 60_000;
    capped.addCap(CAP_SLOT, REDUCTION_SLOT, capWatts);
    capped.addCap(REDUCTION_SLOT, REDUCTION_SLOT + 12, -5_000_000);
    assertThat(capped.getCappedWatts()).isLessThanOrEqualTo(capWatts);
    exceedCap(capped, capWatts);

    capped.executeAmendment((seed & 2) == 0);
    assertThat(capped.getCappedWatts()).as("after the update").isLessThanOrEqualTo(capWatts);
    assertThat(capped.date().countWaitingAgents()).isZero();

    capped.executeAmendment(false);
    assertThat(capped.getCappedWatts()).as("after one more run").isLessThanOrEqualTo(capWatts);
    capped.date().cluster.checkFinalState();
  }

  /** The revised homes that can move to 21:00 suffice for the cap; the others can move to 20:00. */
  @ParameterizedTest
  @MethodSource("listSeeds")
  void isRestoredWithoutUndoingTheReduction(int seed) {
    long[] eveningPrices = {200_000, 300_000, 150_000, 400_000};
    long[] prices = new long[SLOT_COUNT];
    Arrays.setAll(
        prices,
        slot -> slot < REDUCTION_SLOT ? 100_000 : eveningPrices[(slot - REDUCTION_SLOT) / 4]);
    CappedDate capped =
        createDate(seed, 200, Objective.of("price", prices), agent -> createGroupPlans(agent, 0));
    long capWatts = capped.getCappedWatts() - 240_000;
    capped.addCap(CAP_SLOT, REDUCTION_SLOT, capWatts);
    capped.addCap(REDUCTION_SLOT, REDUCTION_SLOT + 4, -5_000_000);
    assertThat(capped.getCappedWatts()).isLessThanOrEqualTo(capWatts);
    SimulatedDate date = capped.date();
    long reducedWatts = date.getLatestRound().total()[REDUCTION_SLOT];
    date.submitPlans(
        IntStream.range(0, 200).filter(agent -> agent % 5 < 2),
        agent -> createGroupPlans(agent, 1000));

    capped.executeAmendment((seed & 2) == 0);

    assertThat(capped.getCappedWatts()).as("cap").isLessThanOrEqualTo(capWatts);
    assertThat(date.getLatestRound().total()[REDUCTION_SLOT])
        .as("reduction")
        .isLessThanOrEqualTo(reducedWatts);
    assertThat(date.countWaitingAgents()).isZero();
    date.cluster.checkFinalState();
  }

  @Test
  void isRestoredByARollingAmendment() {
    CappedDate capped = createDate(0, 160);
    long capWatts = capped.getCappedWatts() - 60_000;
    capped.addCap(CAP_SLOT, REDUCTION_SLOT, capWatts);
    exceedCap(capped, capWatts);

    capped.executeAmendment(true);
    assertThat(capped.getCappedWatts()).isLessThanOrEqualTo(capWatts);
    capped.executeAmendment(false);
    assertThat(capped.getCappedWatts()).isLessThanOrEqualTo(capWatts);
  }

  @Test
  @ExpectedToFail(
      value = "only the run that counts the revisions gives the cap priority",
      withExceptions = AssertionError.class)
  void isRestoredOnceHomesCanMoveAgain() {
    CappedDate capped = createDate(0, 160);
    long capWatts = capped.getCappedWatts() - 60_000;
    capped.addCap(CAP_SLOT, REDUCTION_SLOT, capWatts);
    capped.addCap(REDUCTION_SLOT, REDUCTION_SLOT + 12, -5_000_000);
    int addedWatts = (int) (capWatts - capped.getCappedWatts() + 1000) / 160 + 1;
    SimulatedDate date = capped.date();
    date.submitPlans(
        IntStream.range(0, 160),
        agent ->
            SimulatedDate.createPlans(
                SimulatedDate.addLoad(date.getCountedWatts(agent), CAP_SLOT, 4, addedWatts)));
    capped.executeAmendment(true);
    date.submitPlans(IntStream.range(0, 160), agent -> createEveningPlans(agent, addedWatts));

    capped.executeAmendment(false);

    assertThat(capped.getCappedWatts()).isLessThanOrEqualTo(capWatts);
  }

  /** No home can restore this cap, because the revisions raise all of their plans beyond it. */
  @Test
  void getsNoMoreLoadIfItCannotBeRestored() {
    CappedDate capped = createDate(0, 160);
    capped.addCap(CAP_SLOT, REDUCTION_SLOT, capped.getCappedWatts() - 60_000);
    capped.addCap(REDUCTION_SLOT, REDUCTION_SLOT + 12, -5_000_000);
    capped.date().submitPlans(IntStream.range(0, 160), agent -> createEveningPlans(agent, 1000));
    long updatedWatts = capped.getCappedWatts() + 160 * 1000;

    capped.executeAmendment(true);
    long rollingWatts = capped.getCappedWatts();
    capped.executeAmendment(false);

    assertThat(rollingWatts).isLessThanOrEqualTo(updatedWatts);
    assertThat(capped.getCappedWatts()).isLessThanOrEqualTo(rollingWatts);
  }

  private static CappedDate createDate(int seed, int homeCount) {
    return createDate(seed, homeCount, PEAK, agent -> createEveningPlans(agent, 0));
  }

  private static CappedDate createDate(
      int seed, int homeCount, Objective objective, IntFunction<PlanSet> plansByAgent) {
    var date =
        new SimulatedDate(
            1 + seed,
            IntStream.range(0, homeCount).mapToObj(plansByAgent).toList(),
            0,
            LinkModel.DATA_CENTER);
    boolean hasNode = (seed & 1) == 1;
    if (hasNode) {
      var node =
          new GridDefinition.Entry(
              new Grid.Node(NODE_ID, Grid.NO_NODE, NODE_LIMIT_WATTS, NODE_LIMIT_WATTS),
              IntStream.range(0, homeCount).mapToObj(Population::formatAgentId).toList());
      date.cluster.setGrid(new GridDefinition(List.of(node), homeCount));
    }
    date.executeRun(objective);
    return new CappedDate(date, objective, hasNode, new ArrayList<>());
  }

  /** Lets half of the homes revise, so that their sum exceeds {@code capWatts} by 1 kW or more. */
  private static void exceedCap(CappedDate capped, long capWatts) {
    int homeCount = capped.date().simulation.getShape().agentCount();
    int addedWatts =
        (int) Math.max(100, (capWatts - capped.getCappedWatts() + 1000) / (homeCount / 2));
    capped
        .date()
        .submitPlans(
            IntStream.range(0, homeCount).filter(agent -> agent % 2 == 0),
            agent -> createEveningPlans(agent, addedWatts));
  }

  /** One hour of 3 kW. Groups 0 and 1 get their second plan with {@code addedWatts} from 19:00. */
  private static PlanSet createGroupPlans(int agent, int addedWatts) {
    int[][] hoursByGroup = {{19, 20}, {19, 21}, {19, 22}, {19, 22}, {20, 23}};
    int[] baseWatts = new int[SLOT_COUNT];
    Arrays.fill(baseWatts, 300);
    Arrays.fill(baseWatts, CAP_SLOT, REDUCTION_SLOT, 300 + addedWatts);
    return SimulatedDate.createPlans(
        Arrays.stream(hoursByGroup[agent % 5])
            .limit(agent % 5 < 2 && addedWatts == 0 ? 1 : 2)
            .mapToObj(hour -> SimulatedDate.addLoad(baseWatts, 4 * hour, 4, 3000 + agent))
            .toArray(int[][]::new));
  }

  /** One hour of 3 kW from 19:00, 20:00, 21:00 or 22:00, and {@code addedWatts} from 19:00. */
  private static PlanSet createEveningPlans(int agent, int addedWatts) {
    int[] baseWatts = new int[SLOT_COUNT];
    Arrays.fill(baseWatts, 300);
    Arrays.fill(baseWatts, CAP_SLOT, REDUCTION_SLOT, 300 + addedWatts);
    return SimulatedDate.createPlans(
        IntStream.range(0, 4)
            .mapToObj(
                hour -> SimulatedDate.addLoad(baseWatts, CAP_SLOT + 4 * hour, 4, 3000 + agent))
            .toArray(int[][]::new));
  }
}
