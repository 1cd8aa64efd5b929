package org.treeplan.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.treeplan.testkit.simulation.SimulatedDate.PEAK;
import static org.treeplan.testkit.simulation.SimulatedDate.SLOT_COUNT;

import java.util.Arrays;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.treeplan.core.plan.PlanSet;
import org.treeplan.protocol.host.KnownRound;
import org.treeplan.protocol.message.Message;
import org.treeplan.protocol.run.RunPhase;
import org.treeplan.protocol.run.RunSpec;

/** What the operator computes from one date's lookahead and the next date's morning. */
class AdjacentDatesTest {
  private static final int HOME_COUNT = 80;
  private static final int NIGHT_COUNT = 48;

  @Test
  @ExpectedToFail(value = "the rule covers one date", withExceptions = AssertionError.class)
  void doNotGiveTheNightOfAnOfflineHome() {
    SimulatedDate date =
        SimulatedDate.createEnrolled(
            IntStream.range(0, HOME_COUNT).mapToObj(agent -> createPlans(agent, 0)).toList());
    long[] first = executeRun(date);
    date.simulation.getAgentFaults().crashAgent(0, AgentFaultTable.PERMANENT_NANOS);
    date.advanceDate();
    date.submitPlans(IntStream.range(0, HOME_COUNT), agent -> createPlans(agent, 1));
    long[] second = executeRun(date);
    int[] profile = date.getCountedWatts(0);

    int[] estimate = new int[NIGHT_COUNT];
    Arrays.setAll(
        estimate, slot -> (int) (first[SLOT_COUNT + slot] - second[slot] + profile[slot]));

    assertThat(estimate).isNotEqualTo(Arrays.copyOf(createPlans(0, 1).getWatts(0), NIGHT_COUNT));
  }

  /**
   * A later update would carry the night of the previous date's last round, whose sum the operator
   * knows, so it would hide nobody. Here no run list tells the hosts that the first run has closed.
   */
  @Test
  void hostsKnowThePreviousResultAtRoundZero() {
    SimulatedDate date =
        SimulatedDate.createEnrolled(
            IntStream.range(0, HOME_COUNT).mapToObj(agent -> createPlans(agent, 0)).toList());
    date.cluster.openRun(date.createRequest(PEAK, 300, false).withLookahead(NIGHT_COUNT, PEAK), 0);
    date.simulation.getEvents().runFor(20 * EventQueue.SECOND);
    RunSpec first = date.cluster.getLatestRun().getSpec();
    date.simulation.setMutation(
        new Mutation() {
          @Override
          public Message rewriteMessage(Message message) {
            Message inner = message instanceof Message.RunUpdate update ? update.list() : message;
            return inner instanceof Message.RunList list ? reopenRun(list, first.key()) : message;
          }
        });

    date.advanceDate();
    date.cluster.openRun(date.createRequest(PEAK, 60, false).withLookahead(NIGHT_COUNT, PEAK), 0);
    date.waitUntil(
        () ->
            date.cluster.getRounds().getRuns().size() == 2
                && !date.cluster.getLatestRun().getRounds().isEmpty());

    assertThat(IntStream.range(0, HOME_COUNT))
        .allMatch(
            agent ->
                date.simulation
                    .getHost(agent)
                    .findRoundInForce(first.request().date())
                    .filter(KnownRound::isFinal)
                    .isPresent());
  }

  private static Message.RunList reopenRun(Message.RunList list, long key) {
    return new Message.RunList(
        list.runs().stream()
            .map(
                run ->
                    run.run() == key
                        ? new Message.RunSummary(
                            key,
                            run.id(),
                            RunPhase.OPTIMIZING,
                            run.agentCount(),
                            true,
                            false,
                            Optional.empty())
                        : run)
            .toList(),
        list.runCount(),
        list.ledgerTimeMillis(),
        list.revocationHash(),
        list.gatewayListHash(),
        list.hostCount(),
        list.restoredAtMillis());
  }

  private static long[] executeRun(SimulatedDate date) {
    date.executeRun(date.createRequest(PEAK, 60, true).withLookahead(NIGHT_COUNT, PEAK));
    return date.getLatestRound().total();
  }

  /** Returns the horizon of day {@code dayIndex} in one forecast for three days. */
  private static PlanSet createPlans(int agent, int dayIndex) {
    int[] watts = new SplittableRandom(agent).ints(3 * SLOT_COUNT, 100, 900).toArray();
    int firstSlot = dayIndex * SLOT_COUNT;
    return SimulatedDate.createPlans(
        Arrays.copyOfRange(watts, firstSlot, firstSlot + SLOT_COUNT + NIGHT_COUNT));
  }
}
