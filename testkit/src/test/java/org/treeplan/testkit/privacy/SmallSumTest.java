package org.treeplan.testkit.privacy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.treeplan.testkit.privacy.AuditedCluster.MIN_MOVERS;
import static org.treeplan.testkit.privacy.AuditedCluster.SLOT_COUNT;
import static org.treeplan.testkit.privacy.AuditedCluster.START_NANOS;
import static org.treeplan.testkit.simulation.EventQueue.MILLISECOND;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.treeplan.core.plan.PlanSet;
import org.treeplan.protocol.message.Call;
import org.treeplan.protocol.message.MemberStatus;
import org.treeplan.protocol.message.Message;
import org.treeplan.protocol.message.RoleResult;
import org.treeplan.protocol.message.RoleTask;
import org.treeplan.testkit.privacy.AuditedCluster.RosterKind;
import org.treeplan.testkit.simulation.AgentFaultTable;
import org.treeplan.testkit.simulation.ClusterShape;

/** Situations in which a sum, or the difference of two, would have only a few homes in it. */
class SmallSumTest {
  @ParameterizedTest
  @CsvSource({
    "STAND_INS, 31, false",
    "STAND_INS, 32, true",
    "ENROLLED, 31, false",
    "ENROLLED, 32, true"
  })
  void movesAreOpenedOnlyWithMinMovers(RosterKind kind, int flexibleCount, boolean expectsOpening) {
    AuditedCluster audited = new AuditedCluster(kind, 250);
    submitShiftableLoads(audited, agent -> agent < flexibleCount);
    BitSet movers = new BitSet();
    audited.observeMessages(
        message -> {
          if (message instanceof Message.MemberAnswer answer
              && answer.status() == MemberStatus.ACTIVE
              && answer.reply().isPresent()) {
            int agent = answer.member().agent();
            if (audited
                    .cluster
                    .getLatestRun()
                    .resolveToken(agent, answer.reply().get().token())
                    .getWatts()[0]
                == 0) {
              movers.set(agent);
            }
          }
        });

    List<OpenedSum> sums = audited.executeRuns();

    assertThat(movers.cardinality()).as("homes that offered a move").isEqualTo(flexibleCount);
    assertThat(sums.stream().anyMatch(sum -> !sum.isUpdate())).isEqualTo(expectsOpening);
    assertThat(audited.cluster.getLatestRun().getLatestRound().total()[0])
        .isEqualTo(expectsOpening ? 218_000 : 250_000);
  }

  @Test
  void movingStandInsHideNoEnrolledHome() {
    AuditedCluster audited = new AuditedCluster(RosterKind.MIXED, 250);
    submitShiftableLoads(
        audited, agent -> agent <= audited.simulation.getShape().getStandInCount());

    assertThat(audited.executeRuns()).isNotEmpty().allMatch(OpenedSum::isUpdate);
    assertThat(audited.cluster.getLatestRun().getLatestRound().total()[0]).isEqualTo(250_000);
  }

  @Test
  void tooFewEnrolledHomesSendNoReply() {
    AuditedCluster audited = new AuditedCluster(RosterKind.FEW_ENROLLED, 250);
    audited.submitPlansExcept(0);
    BitSet repliedAgents = observeReplies(audited);

    audited.executeRuns();

    ClusterShape shape = audited.simulation.getShape();
    assertThat(repliedAgents.length()).isEqualTo(shape.getStandInCount());
    assertThat(audited.countUnjoinedAgents()).isEqualTo(shape.enrolledCount());
  }

  @Test
  void lateRepliesAreOpenedWithPunctualOnes() {
    AuditedCluster audited = new AuditedCluster(RosterKind.ENROLLED, 250);
    audited.submitPlansExcept(0);
    IntStream.range(0, 25)
        .forEach(
            agent ->
                audited
                    .simulation
                    .getAgentFaults()
                    .delayAgent(
                        agent, (20 + 4L * agent) * MILLISECOND, AgentFaultTable.PERMANENT_NANOS));
    List<RoleTask.CheckList> lateLists = new ArrayList<>();
    audited.observeMessages(
        message -> {
          if (message instanceof Message.Forwarded forwarded
              && forwarded.call() instanceof Call.RoleRequest request
              && request.task() instanceof RoleTask.CheckList list
              && list.lateRows().length > 0) {
            lateLists.add(list);
          }
        });

    assertThat(audited.executeRuns()).anyMatch(sum -> !sum.isUpdate());
    assertThat(lateLists)
        .isNotEmpty()
        .allSatisfy(
            list -> assertThat(list.lateRows()).hasSizeLessThan(list.memberIndexes().length));
  }

  /** The first root opens the joins, its decision is lost, and one home then changes its plans. */
  @ParameterizedTest
  @CsvSource({"STAND_INS, 64", "STAND_INS, 200", "STAND_INS, 800", "ENROLLED, 200", "MIXED, 200"})
  void retriedJoinDoesNotIsolateAChangedHome(RosterKind kind, int agentCount) {
    AuditedCluster audited = new AuditedCluster(kind, agentCount);
    audited.submitPlansExcept(0);
    Set<Long> lostIds = new HashSet<>();
    audited
        .simulation
        .getNetwork()
        .addFilter(
            (from, to, message) -> {
              if (!(message instanceof Message.Forwarded forwarded
                  && forwarded.call() instanceof Call.RoleResponse response)) {
                return false;
              }
              if (lostIds.isEmpty()
                  && response.result() instanceof RoleResult.Decision decision
                  && decision.round().isPresent()) {
                lostIds.add(response.id());
                audited.scheduleSubmission(0, audited.lastAgent, 1);
              }
              return lostIds.contains(response.id());
            },
            3 * START_NANOS);

    List<OpenedSum> joins = listJoins(audited.executeRuns(), 0);

    assertThat(audited.countUnjoinedAgents()).isZero();
    assertUpdatesHaveMinMovers(joins);
  }

  /** A late home is never opened alone, also if 40 stand-ins are late with it. */
  @ParameterizedTest
  @CsvSource({
    "STAND_INS, true",
    "STAND_INS, false",
    "ENROLLED, true",
    "ENROLLED, false",
    "MIXED, false",
    "MOSTLY_STAND_INS, false"
  })
  void loneJoinerIsOpenedWithAllOthersOrNotAtAll(RosterKind kind, boolean beforeStart) {
    AuditedCluster audited = new AuditedCluster(kind, 250);
    ClusterShape shape = audited.simulation.getShape();
    int lateStandInCount = shape.enrolledCount() == 0 ? 0 : Math.min(40, shape.getStandInCount());
    audited.cluster.submitPlans(
        audited.request, IntStream.range(lateStandInCount, audited.lastAgent), 0);
    IntStream.concat(IntStream.range(0, lateStandInCount), IntStream.of(audited.lastAgent))
        .forEach(
            agent ->
                scheduleConstantLoad(
                    audited, beforeStart ? START_NANOS / 3 : START_NANOS * 5 / 4, agent, -10_000));

    List<OpenedSum> joins = listJoins(audited.executeRuns(), audited.lastAgent);

    // The collector, the root and the operator read the one sum.
    assertThat(joins.stream().map(OpenedSum::movers).distinct().map(List::size))
        .isEqualTo(beforeStart ? List.of(250) : List.of());
  }

  @ParameterizedTest
  @EnumSource(names = {"ENROLLED", "MIXED", "MOSTLY_STAND_INS"})
  void loneExposedSiteJoinsAfterTheStart(RosterKind kind) {
    AuditedCluster audited = new AuditedCluster(kind, 250);
    audited.submitPlansExcept(1);
    scheduleConstantLoad(audited, START_NANOS * 5 / 4, audited.lastAgent, -100_000);

    audited.executeRuns();

    assertThat(audited.countUnjoinedAgents()).isZero();
  }

  /** The update raises the peak, so the root returns to its last round. */
  @ParameterizedTest
  @ValueSource(ints = {100, 250})
  void rejectedUpdateDoesNotIsolateTheNextJoiner(int agentCount) {
    AuditedCluster audited = new AuditedCluster(RosterKind.ENROLLED, agentCount);
    audited.submitPlansExcept(MIN_MOVERS + 1);
    int firstAgent = audited.lastAgent - MIN_MOVERS;
    IntStream.range(firstAgent, audited.lastAgent)
        .forEach(
            agent -> scheduleConstantLoad(audited, START_NANOS * 5 / 4, agent, 20_000 + agent));
    scheduleConstantLoad(audited, START_NANOS * 7 / 4, audited.lastAgent, 20_000);

    List<OpenedSum> joins = listJoins(audited.executeRuns(), firstAgent);

    assertThat(audited.cluster.getLatestRun().getToken(firstAgent).isJoined()).isFalse();
    assertUpdatesHaveMinMovers(joins);
  }

  @Test
  void agentSendsNoReplyInARunBelowItsFloor() {
    AuditedCluster audited = new AuditedCluster(RosterKind.STAND_INS, 100);
    audited.submitPlansExcept(0);
    audited.simulation.getPopulation().setMinMoversFloor(0, MIN_MOVERS + 1);
    audited.simulation.getPopulation().setMinMoversFloor(1, MIN_MOVERS);
    BitSet repliedAgents = observeReplies(audited);

    audited.executeRuns();

    assertThat(repliedAgents.stream()).hasSize(99).doesNotContain(0);
    assertThat(audited.countUnjoinedAgents()).isOne();
  }

  /** Every agent has 1 kW in slot 0, which the flexible ones can shift. */
  private static void submitShiftableLoads(AuditedCluster audited, IntPredicate isFlexible) {
    for (int agent = 0; agent <= audited.lastAgent; agent++) {
      int[][] watts = new int[2][SLOT_COUNT];
      watts[0][0] = 1_000;
      watts[1][isFlexible.test(agent) ? 1 + agent % (SLOT_COUNT - 1) : 0] = 1_000;
      audited.simulation.submitPlans(
          agent, audited.request.date(), new PlanSet(watts, new long[2], 0));
    }
  }

  private static void scheduleConstantLoad(
      AuditedCluster audited, long delayNanos, int agent, int watts) {
    int[][] plans = new int[1][SLOT_COUNT];
    Arrays.fill(plans[0], watts);
    audited
        .simulation
        .getEvents()
        .schedule(
            delayNanos,
            () ->
                audited.simulation.submitPlans(
                    agent, audited.request.date(), new PlanSet(plans, new long[1], 0)));
  }

  private static BitSet observeReplies(AuditedCluster audited) {
    BitSet repliedAgents = new BitSet();
    audited.observeMessages(
        message -> {
          if (message instanceof Message.MemberAnswer answer && answer.reply().isPresent()) {
            repliedAgents.set(answer.member().agent());
          }
        });
    return repliedAgents;
  }

  private static List<OpenedSum> listJoins(List<OpenedSum> sums, int firstAgent) {
    return sums.stream()
        .filter(
            sum ->
                sum.movers().stream()
                    .anyMatch(mover -> mover.isUpdate() && mover.agent() >= firstAgent))
        .toList();
  }

  private static void assertUpdatesHaveMinMovers(List<OpenedSum> sums) {
    assertThat(sums).hasSizeGreaterThan(1).allMatch(sum -> sum.movers().size() >= MIN_MOVERS);
  }
}
