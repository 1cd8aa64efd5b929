package org.treeplan.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.treeplan.testkit.simulation.EventQueue.SECOND;

import java.time.Duration;
import java.util.Arrays;
import java.util.Optional;
import java.util.function.BiPredicate;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.treeplan.core.cost.Objective;
import org.treeplan.core.plan.PlanSet;
import org.treeplan.protocol.member.MeterReadings;
import org.treeplan.protocol.message.CohortPoll;
import org.treeplan.protocol.message.Message;
import org.treeplan.protocol.message.RoleResult;
import org.treeplan.protocol.message.SeenTokens;
import org.treeplan.protocol.token.Token;
import org.treeplan.testkit.privacy.PrivacyAudit;
import org.treeplan.testkit.simulation.check.RunTruth;
import org.treeplan.testkit.simulation.device.RecordField;
import org.treeplan.testkit.simulation.scenario.StepObserver;

/**
 * Disables one part of the disclosure rule at a time, by hiding seen tokens from the members. Each
 * history must pass the audit without its mutation, and fail it with it. Home 0 is the one at risk.
 */
@Execution(ExecutionMode.CONCURRENT)
class DisclosureMutationTest {
  private static final int AGENT_COUNT = 160;
  private static final int EVENING = 72;

  private final SimulatedDate date =
      new SimulatedDate(
          IntStream.range(0, AGENT_COUNT).mapToObj(DisclosureMutationTest::createPlans).toList(),
          0);
  private final PrivacyAudit audit = PrivacyAudit.observeCluster(date.cluster);

  /** All homes move, and all but one move back. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void movesNeedTheCoin(boolean isMutated) {
    hideSeenTokens(isMutated, (agent, token) -> true);
    date.executeRun(createPrices(EVENING));
    disconnectHome();
    date.executeRun(createPrices(0));

    assertAudit(isMutated);
  }

  /** All homes revise, and all but one revert. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void updatesNeedHomesLeftOut(boolean isMutated) {
    hideSeenTokens(isMutated, (agent, token) -> true);
    IntFunction<PlanSet> inflexible =
        agent -> SimulatedDate.createPlans(createPlans(agent).getWatts(0));
    date.submitPlans(IntStream.range(0, AGENT_COUNT), inflexible);
    date.executeRun(createPrices(0));
    date.raisePlans(IntStream.range(0, AGENT_COUNT), 300);
    date.executeRun(createPrices(0));
    date.submitPlans(IntStream.range(1, AGENT_COUNT), inflexible);
    date.executeRun(createPrices(0));

    assertAudit(isMutated);
    if (isMutated) {
      assertThatThrownBy(audit::verifyOpenableSums)
          .as("a total that repeats the updates of the first, except for one home")
          .hasMessageContaining("leave the energy of agents [0]");
    }
  }

  /** All homes move, the leader fails with that total, and all but one repeat the move. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void lostTotalsMustBeRemembered(boolean isMutated) {
    hideSeenTokens(isMutated, (agent, token) -> !isCommitted(agent, token));
    StepObserver steps = new StepObserver();
    date.simulation.addObserver(steps);
    steps.addTrigger(
        2,
        step -> step.type() == RoleResult.RevealedRound.class,
        step -> {
          date.simulation.getLog().findLeader().orElseThrow().killFor(SECOND);
          disconnectHome();
        });
    date.executeRun(createPrices(EVENING));

    assertThat(date.getLatestRound().total()[0]).isPositive();
    assertAudit(isMutated);
  }

  /** All homes move, and the meters of all but one show the default plan. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void readingsNeedHomesLeftOut(boolean isMutated) {
    hideSeenTokens(isMutated, (agent, token) -> true);
    date.executeRun(createPrices(EVENING));
    date.simulation.advanceWallClock(Duration.ofDays(2));
    for (int agent = 1; agent < AGENT_COUNT; agent++) {
      date.cluster
          .getRounds()
          .getDeliveries()
          .submitReadings(
              agent,
              date.cluster.getLatestRun().getRequest().date(),
              new MeterReadings(createPlans(agent).getWatts(0)));
    }

    DeliveryTest.collectReadings(date.cluster);

    assertAudit(isMutated);
  }

  private void assertAudit(boolean isMutated) {
    if (isMutated) {
      assertThatThrownBy(audit::verifyOpenableSums)
          .isInstanceOf(Violation.class)
          .hasMessageContaining("leave the load of agents [0]");
    } else {
      assertThat(audit.verifyOpenableSums()).isNotEmpty();
    }
  }

  private boolean isCommitted(int agent, Token token) {
    RunTruth run = date.cluster.getLatestRun();
    int[] watts = run.resolveToken(agent, token).getWatts();
    return run.getRounds().stream().anyMatch(round -> Arrays.equals(round.watts()[agent], watts));
  }

  private void hideSeenTokens(boolean isMutated, BiPredicate<Integer, Token> isHidden) {
    date.simulation.setMutation(
        new Mutation() {
          @Override
          public Message rewriteMessage(Message message) {
            return isMutated && message instanceof Message.HostPoll poll
                ? new Message.HostPoll(
                    poll.poll(),
                    poll.cohorts().stream().map(cohort -> filterTokens(cohort, isHidden)).toList())
                : message;
          }
        });
  }

  private static CohortPoll filterTokens(CohortPoll cohort, BiPredicate<Integer, Token> isHidden) {
    if (cohort.seen().isEmpty()) {
      return cohort;
    }
    SeenTokens seen = cohort.seen().get();
    int[] counts = new int[seen.tokenCounts().length];
    IntStream.Builder keptRows = IntStream.builder();
    for (int member = 0, row = 0; member < counts.length; member++) {
      for (int end = row + seen.tokenCounts()[member]; row < end; row++) {
        if (!isHidden.test(cohort.agents()[member], seen.tokens().get(row))) {
          keptRows.add(row);
          counts[member]++;
        }
      }
    }
    var kept =
        new SeenTokens(
            seen.firstIndexes(),
            counts,
            seen.tokens().select(keptRows.build().toArray()).withoutTags());
    return (CohortPoll) RecordField.replaceField(cohort, ".seen", Optional.of(kept));
  }

  private void disconnectHome() {
    date.simulation.getAgentFaults().crashAgent(0, AgentFaultTable.PERMANENT_NANOS);
  }

  private static PlanSet createPlans(int agent) {
    return SimulatedDate.createPlans(
        SimulatedDate.addLoad(new int[SimulatedDate.SLOT_COUNT], EVENING, 1, 2000 + agent),
        SimulatedDate.addLoad(new int[SimulatedDate.SLOT_COUNT], 0, 1, 2000 + agent));
  }

  private static Objective createPrices(int expensiveSlot) {
    return Objective.of(
        "price",
        IntStream.range(0, SimulatedDate.SLOT_COUNT)
            .mapToLong(slot -> slot == expensiveSlot ? 20 : 10)
            .toArray());
  }
}
