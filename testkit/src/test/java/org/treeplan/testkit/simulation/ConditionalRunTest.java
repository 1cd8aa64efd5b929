package org.treeplan.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.treeplan.protocol.run.Assessment.STEP_WATTS;
import static org.treeplan.testkit.simulation.EventQueue.SECOND;
import static org.treeplan.testkit.simulation.SimulatedDate.PEAK;
import static org.treeplan.testkit.simulation.SimulatedDate.SLOT_COUNT;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.treeplan.core.cost.Limits;
import org.treeplan.core.cost.Objective;
import org.treeplan.core.grid.Grid;
import org.treeplan.core.optimize.SearchSettings;
import org.treeplan.protocol.ledger.LedgerState;
import org.treeplan.protocol.message.Call;
import org.treeplan.protocol.message.IterationKind;
import org.treeplan.protocol.message.Message;
import org.treeplan.protocol.message.RoleResult;
import org.treeplan.protocol.message.RoundNotice;
import org.treeplan.protocol.run.Assessment;
import org.treeplan.protocol.run.RunRequest;
import org.treeplan.protocol.run.RunTerms;
import org.treeplan.protocol.run.RunTerms.Condition;
import org.treeplan.protocol.run.Shortfall;
import org.treeplan.testkit.privacy.PrivacyAudit;
import org.treeplan.testkit.simulation.check.RunTruth;

/** The cluster's checkers verify that each seen total satisfies the condition of its run. */
@Execution(ExecutionMode.CONCURRENT)
class ConditionalRunTest {
  private static final int HOME_COUNT = 200;
  private static final int MAX_ITERATIONS = 20;
  private static final int LATE_COUNT = 10;
  private static final int FIRST_SLOT = 76;
  private static final int END_SLOT = 84;
  private static final long FEASIBLE_WATTS = 10_000;
  private static final long INFEASIBLE_WATTS = 300_000;

  private SimulatedDate date =
      SimulatedDate.createEnrolled(WorkloadRun.generateHomes(HOME_COUNT), LATE_COUNT);

  @Test
  void aDryRunPredictsAReductionAndChangesNothing() {
    PrivacyAudit audit = PrivacyAudit.observeCluster(date.cluster);
    date.executeRun(createRequest(PEAK, Condition.ALWAYS));
    long[] before = date.getLatestRound().total();
    List<int[]> instructions = listInstructions();
    int seenCount = date.cluster.getRounds().getRecordedTotals().size();

    date.executeRun(createReduction(Condition.NEVER, FEASIBLE_WATTS));

    Assessment assessment = date.getLastAssessment();
    assertThat(assessment.meetsLimits()).isTrue();
    assertThat(assessment.minReductionWatts()).isGreaterThanOrEqualTo(FEASIBLE_WATTS);
    assertThat(assessment.reboundWatts()).isPositive();
    assertThat(assessment.movedCount()).isBetween(32, HOME_COUNT);
    assertThat(
            List.of(
                assessment.peakBeforeWatts(),
                assessment.peakWatts(),
                assessment.minReductionWatts(),
                assessment.meanReductionWatts(),
                assessment.reboundWatts()))
        .allMatch(watts -> watts % STEP_WATTS == 0);
    assertThat(listInstructions()).containsExactlyElementsOf(instructions);
    assertThat(date.cluster.getRounds().getRecordedTotals()).hasSize(seenCount);

    date.executeRun(createReduction(Condition.LIMITS_MET, FEASIBLE_WATTS));

    long[] after = date.getLatestRound().total();
    assertThat(IntStream.range(FIRST_SLOT, END_SLOT))
        .allMatch(slot -> after[slot] <= before[slot] - FEASIBLE_WATTS);
    audit.verifyOpenableSums();
    date.cluster.checkFinalState();
  }

  @ParameterizedTest
  @ValueSource(strings = {"root", "leader"})
  void anInfeasibleCapChangesNothingAfterACrashOf(String victim) {
    date.executeRun(createRequest(PEAK, Condition.ALWAYS));
    RunTruth result = date.cluster.getLatestRun();
    date.raisePlans(IntStream.range(100, 200), 200);
    List<int[]> instructions = listInstructions();
    crashAtRound(victim, RoundNotice::isWithheld);

    date.executeRun(createReduction(Condition.LIMITS_MET, INFEASIBLE_WATTS));

    Assessment assessment = date.getLastAssessment();
    assertThat(assessment.shortfalls()).extracting(Shortfall::nodeIndex).contains(Grid.NO_NODE);
    assertThat(assessment.infeasibleNodes()).containsExactly(Grid.NO_NODE);
    assertThat(getState().listResults(List.of(result.getRequest().date())).get(0).id())
        .isEqualTo(result.getId());
    assertThat(listInstructions()).containsExactlyElementsOf(instructions);
    assertThat(assessment.waitingCount()).as("without a crashed root").isBetween(99, 100);

    date.executeRun(createRequest(PEAK, Condition.ALWAYS));

    assertThat(date.getStatus().waitingCount()).isZero();
  }

  @Test
  void theVerdictCountsTheOfflineHomes() {
    date.executeRun(createRequest(PEAK, Condition.ALWAYS));
    IntStream.range(150, 200)
        .forEach(host -> date.simulation.getHosts().get(host).killFor(1000 * SECOND));

    date.executeRun(createReduction(Condition.NEVER, INFEASIBLE_WATTS));

    assertThat(date.getLastAssessment().fixedCount()).isEqualTo(50 + LATE_COUNT);
  }

  @ParameterizedTest
  @EnumSource(names = {"NEVER", "LIMITS_MET"})
  void aFirstRunCannotHaveThe(Condition condition) {
    date = createStandIns();
    date.simulation.getEvents().runFor(5 * SECOND);
    RunRequest request = createRequest(PEAK, condition);

    assertThatThrownBy(() -> getState().validateRun(request, request.startAtMillis()))
        .hasMessageContaining("need a result");
  }

  @ParameterizedTest
  @ValueSource(strings = {"root", "leader"})
  void aCommittedRunMovesNoMoreHomesThanAssessedAfterACrashOf(String victim) {
    date.executeRun(createRequest(PEAK, Condition.ALWAYS));
    List<int[]> before = IntStream.range(0, HOME_COUNT).mapToObj(date::getCountedWatts).toList();
    crashAtRound(victim, notice -> !notice.isWithheld());

    date.executeRun(createReduction(Condition.LIMITS_MET, FEASIBLE_WATTS));

    assertThat(
            IntStream.range(0, HOME_COUNT)
                .filter(agent -> !Arrays.equals(before.get(agent), date.getCountedWatts(agent))))
        .hasSizeBetween(
            32, getState().findAssessment(date.getStatus().id()).orElseThrow().movedCount());
    date.simulation.getEvents().runFor(10 * SECOND);
    date.cluster.checkFinalState();
  }

  /**
   * The moves of the deposed leader's poll start from tokens that the latest round has replaced.
   */
  @Test
  void aLeaderThatResumesAfterTheRoundPricesNoUpdate() {
    date.executeRun(createRequest(PEAK, Condition.ALWAYS));
    List<Integer> roundCounts = new ArrayList<>();
    date.simulation.addObserver(
        new Observer() {
          private @Nullable Machine leader;

          @Override
          public void onSend(int from, int to, Message message, byte[] bytes) {
            if (leader == null
                && message instanceof Message.Forwarded forwarded
                && forwarded.call() instanceof Call.RoleResponse response
                && response.result() instanceof RoleResult.Decision decision
                && decision.order().filter(order -> order.kind() == IterationKind.MOVE).isPresent()
                && to == date.simulation.getLog().findLeader().orElseThrow().getPeer()) {
              leader = date.simulation.getLog().findLeader().orElseThrow();
              leader.pauseFor(30 * SECOND);
            } else if (leader != null
                && from == leader.getPeer()
                && message instanceof Message.RelayPoll poll
                && poll.poll().kind() == IterationKind.MOVE) {
              roundCounts.add(date.cluster.getLatestRun().getRounds().size());
            }
          }
        });

    date.executeRun(createReduction(Condition.LIMITS_MET, FEASIBLE_WATTS));

    date.simulation.getEvents().runFor(30 * SECOND);
    assertThat(roundCounts).isNotEmpty().allMatch(count -> count > 0);
  }

  private static SimulatedDate createStandIns() {
    return new SimulatedDate(WorkloadRun.generateHomes(HOME_COUNT), LATE_COUNT);
  }

  private LedgerState getState() {
    return date.simulation.getLog().getCommittedState();
  }

  private void crashAtRound(String victim, Predicate<RoundNotice> filter) {
    date.simulation.addObserver(
        new Observer() {
          private boolean hasCrashed;

          @Override
          public void onSend(int from, int to, Message message, byte[] bytes) {
            if (!hasCrashed
                && message instanceof Message.Forwarded forwarded
                && forwarded.call() instanceof Call.RoleResponse response
                && response.result() instanceof RoleResult.Decision decision
                && decision.round().filter(filter).isPresent()) {
              hasCrashed = true;
              Machine machine =
                  victim.equals("root")
                      ? date.simulation.getHosts().get(from)
                      : date.simulation.getLog().findLeader().orElseThrow();
              date.simulation.getEvents().schedule(SECOND / 100, () -> machine.killFor(SECOND));
            }
          }
        });
  }

  private RunRequest createRequest(Objective objective, Condition condition) {
    RunRequest request = date.createRequest(objective, 300, true);
    return request
        .withSearch(new SearchSettings(objective, MAX_ITERATIONS, false), request.startAtMillis())
        .withTerms(RunTerms.create(condition, "test"));
  }

  private RunRequest createReduction(Condition condition, long watts) {
    long[] total = date.getLatestRound().total();
    var reduction = new RunTerms.Reduction(Optional.empty(), FIRST_SLOT, END_SLOT, watts);
    long[] upperWatts = new long[SLOT_COUNT];
    Arrays.setAll(
        upperWatts,
        slot -> reduction.containsSlot(slot) ? total[slot] - watts : Objective.MAX_CURVE_VALUE);
    return date.createRequest(PEAK.withLimits(new Limits(new long[0], upperWatts)), 300, true)
        .withTerms(RunTerms.create(condition, "test").withCaps(Optional.of(reduction), List.of()));
  }

  private List<int[]> listInstructions() {
    date.simulation.getEvents().runFor(10 * SECOND);
    return IntStream.range(LATE_COUNT, HOME_COUNT).mapToObj(date::getInstructedWatts).toList();
  }
}
