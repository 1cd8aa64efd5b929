package org.treeplan.testkit.privacy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.treeplan.testkit.privacy.AuditedCluster.MIN_MOVERS;
import static org.treeplan.testkit.privacy.AuditedCluster.START_NANOS;

import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.treeplan.core.plan.PlanSet;
import org.treeplan.protocol.message.AgentMessage;
import org.treeplan.protocol.message.IterationKind;
import org.treeplan.protocol.message.Message;
import org.treeplan.testkit.simulation.Observer;
import org.treeplan.testkit.simulation.check.RunTruth;

/** Situations in which a sum, or the difference of two, would have only a few homes in it. */
class SmallSumTest {
  @ParameterizedTest
  @CsvSource({"31, false", "32, true"})
  void movesAreOpenedOnlyWithMinMovers(int flexibleCount, boolean expectsOpening) {
    AuditedCluster audited = new AuditedCluster(1, 250);
    for (int agent = 0; agent < 250; agent++) {
      int[][] watts = new int[2][AuditedCluster.SLOT_COUNT];
      watts[0][0] = 1_000;
      watts[1][agent < flexibleCount ? 1 + agent : 0] = 1_000;
      audited.simulation.submitPlans(
          agent, audited.request.date(), new PlanSet(watts, new long[2], 0));
    }
    int[] maxMoverCount = new int[1];
    audited.simulation.addObserver(
        new Observer() {
          @Override
          public void onSend(int from, int to, Message message, byte[] bytes) {
            if (message instanceof Message.Envelope envelope
                && envelope.scope().kind() == IterationKind.MOVE
                && envelope.body() instanceof AgentMessage.Report report) {
              report
                  .pool()
                  .ifPresent(
                      pool -> maxMoverCount[0] = Math.max(maxMoverCount[0], pool.moverCount()));
            }
          }
        });

    List<OpenedSum> sums = audited.executeRuns();

    assertThat(maxMoverCount[0]).as("movers in a masked pool").isPositive();
    assertThat(sums.stream().anyMatch(sum -> sum.kind() == IterationKind.MOVE))
        .isEqualTo(expectsOpening);
    assertThat(audited.cluster.getLatestRun().getLatestRound().total()[0])
        .isEqualTo(expectsOpening ? 218_000 : 250_000);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void loneJoinerJoinsWithTheReserveOrNotAtAll(boolean beforeStart) {
    AuditedCluster audited = new AuditedCluster(1, 250);
    audited.submitPlansFrom(1);
    audited
        .simulation
        .getEvents()
        .schedule(
            beforeStart ? START_NANOS / 3 : START_NANOS * 5 / 4, () -> audited.submitPlansFrom(0));

    List<OpenedSum> sums =
        audited.executeRuns().stream()
            .filter(
                sum ->
                    sum.kind().isJoin()
                        && sum.movers().stream().anyMatch(mover -> mover.agent() == 0))
            .toList();

    assertThat(audited.countUnjoinedAgents()).isEqualTo(beforeStart ? 0 : 1);
    // The root and the ledger each read the batch.
    assertThat(sums)
        .hasSize(beforeStart ? 2 : 0)
        .allMatch(sum -> sum.movers().size() == 2 * MIN_MOVERS + 1);
  }

  @ParameterizedTest
  @ValueSource(ints = {64, 200, 800})
  void repeatRunDoesNotIsolateAnAddedHome(int agentCount) {
    AuditedCluster audited = new AuditedCluster(1, agentCount);
    audited.submitPlansFrom(1);
    audited.simulation.getEvents().schedule(3 * START_NANOS, () -> audited.submitPlansFrom(0));
    audited.openRun(3 * START_NANOS);

    audited.executeRuns();

    List<RunTruth> runs = audited.cluster.getRounds().getRuns();
    assertThat(audited.countUnjoinedAgents()).isZero();
    assertThat(
            IntStream.range(0, agentCount)
                .filter(
                    agent ->
                        !Arrays.equals(
                            runs.get(0).getWatts(0, agent), runs.get(1).getWatts(0, agent))))
        .contains(0)
        .hasSizeBetween(MIN_MOVERS, 200);
  }

  /** The masks of the first join miss the root's timeout, and one home then changes its plans. */
  @ParameterizedTest
  @ValueSource(ints = {64, 200, 800})
  void retriedJoinDoesNotIsolateAChangedHome(int agentCount) {
    AuditedCluster audited = new AuditedCluster(1, agentCount);
    audited.submitPlansFrom(0);
    audited
        .simulation
        .getNetwork()
        .addFilter(
            (from, to, message) -> {
              boolean opensJoin =
                  message instanceof Message.Envelope envelope
                      && envelope.scope().kind() == IterationKind.JOIN
                      && envelope.body() instanceof AgentMessage.MaskSum masks
                      && masks.words().length > AuditedCluster.SLOT_COUNT;
              if (opensJoin) {
                audited.cluster.submitPlans(audited.request, IntStream.of(0), 1);
              }
              return opensJoin;
            },
            START_NANOS);

    List<OpenedSum> joins =
        audited.executeRuns().stream().filter(sum -> sum.kind().isJoin()).toList();

    assertThat(audited.countUnjoinedAgents()).isZero();
    assertThat(
            new TranscriptAnalysis(joins, audited.simulation.getShape())
                .decodeDifferences()
                .getMinAddendCount())
        .isGreaterThanOrEqualTo(MIN_MOVERS);
  }

  @Test
  void agentSendsNoReplyInARunBelowItsFloor() {
    AuditedCluster audited = new AuditedCluster(1, 100);
    audited.submitPlansFrom(0);
    audited.simulation.getPopulation().setMinMoversFloor(0, MIN_MOVERS + 1);
    audited.simulation.getPopulation().setMinMoversFloor(1, MIN_MOVERS);
    Set<Integer> repliedAgents = new HashSet<>();
    audited.simulation.addObserver(
        new Observer() {
          @Override
          public void onSend(int from, int to, Message message, byte[] bytes) {
            if (message instanceof Message.Envelope envelope
                && envelope.body() instanceof AgentMessage.MemberReply) {
              repliedAgents.add(envelope.from());
            }
          }
        });

    audited.executeRuns();

    assertThat(repliedAgents).hasSize(99).doesNotContain(0);
    assertThat(audited.countUnjoinedAgents()).isOne();
  }
}
