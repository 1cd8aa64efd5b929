package org.treeplan.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.treeplan.testkit.simulation.EventQueue.SECOND;
import static org.treeplan.testkit.simulation.SimulatedDate.SLOT_COUNT;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.treeplan.core.cost.Objective;
import org.treeplan.core.plan.PlanSet;
import org.treeplan.protocol.message.Call;
import org.treeplan.protocol.message.Command;
import org.treeplan.protocol.message.Message;
import org.treeplan.protocol.message.Reply;
import org.treeplan.protocol.message.RoleResult;

/**
 * A batch moves 60 default loads from the night to the evening, raises the cost and is subtracted.
 * All its homes but home 0 then return to the night in two moves. The operator knows the batch's
 * sum, and adds it to each total.
 */
@Execution(ExecutionMode.CONCURRENT)
class SubtractedBatchTest {
  private static final int BATCH_SIZE = 60;
  private static final int NIGHT = 4;
  private static final int NOON = 48;
  private static final int EVENING = 72;
  private static final int LOAD_WATTS = 2000;
  private static final Objective PRICES =
      Objective.of("price", LongStream.range(0, SLOT_COUNT).toArray());

  private final SimulatedDate date =
      SimulatedDate.createEnrolled(
          IntStream.range(0, 120).mapToObj(agent -> createPlans(agent, NIGHT)).toList());
  private final List<Long> batchWatts = new ArrayList<>();
  private int root;

  @BeforeEach
  void subtractBatch() {
    date.simulation.addObserver(
        new Observer() {
          @Override
          public void onCommit(Command command, Reply reply, byte[] entry) {
            if (command instanceof Command.ClaimEpoch claim) {
              root = claim.agent();
            } else if (command instanceof Command.StoreBatches stored) {
              stored.batches().forEach(batch -> batchWatts.add(batch.sum()[EVENING]));
            }
          }
        });
    date.startRun(Objective.of("price", LongStream.range(0, SLOT_COUNT).toArray()), 120);
    date.waitUntilStopped();
    date.submitPlans(IntStream.of(0), agent -> createPlans(agent, EVENING));
    date.submitPlans(IntStream.range(1, BATCH_SIZE), agent -> createPlans(agent, EVENING, NOON));
    date.waitUntil(() -> !batchWatts.isEmpty());
    date.simulation.getEvents().runFor(20 * SECOND);
  }

  @Test
  void twoMovesThatUndoItHideAnotherHome() {
    assertReturnIsHidden();
  }

  @Test
  void twoMovesThatUndoItHideAnOfflineHome() {
    date.simulation.getAgentFaults().crashAgent(0, AgentFaultTable.PERMANENT_NANOS);

    assertReturnIsHidden();
  }

  @Test
  void twoMovesThatUndoItHideAnOfflineHomeUnderANewRoot() {
    date.simulation.getAgentFaults().crashAgent(root, 5 * SECOND);

    twoMovesThatUndoItHideAnOfflineHome();
  }

  @Test
  @ExpectedToFail(
      value = "the guard of an amendment has no sketch of a subtracted batch",
      withExceptions = AssertionError.class)
  void twoMovesThatUndoItHideAWithdrawnRevisionInAnAmendment() {
    date.waitUntil(date.cluster.getLatestRun()::isFinal);

    // The withdrawal prevents the amendment from adding the stored batch.
    date.submitPlans(IntStream.of(0), agent -> createPlans(agent, NIGHT));
    date.submitPlans(
        IntStream.range(1, BATCH_SIZE), agent -> createPlans(agent, EVENING, NOON, NIGHT));
    date.executeRun(PRICES);

    assertThat(date.cluster.getLatestRun().getRounds())
        .map(committed -> committed.round().total())
        .noneMatch(total -> total[NOON] == 0 && total[EVENING] + batchWatts.get(0) == LOAD_WATTS);
  }

  /** Repeats the batch on the next date, whose root crashes once it has reported the sum. */
  @Test
  @ExpectedToFail(
      value = "a batch is recorded only when it is committed or subtracted",
      withExceptions = AssertionError.class)
  void twoMovesThatUndoABatchOfACrashedRootHideAnOfflineHome() {
    date.waitUntil(date.cluster.getLatestRun()::isFinal);
    date.advanceDate();
    date.submitPlans(IntStream.range(0, BATCH_SIZE), agent -> createPlans(agent, NIGHT));
    int previousRunCount = date.cluster.getRounds().getRuns().size();
    date.startRun(PRICES, 120);
    date.waitUntil(
        () ->
            date.cluster.getRounds().getRuns().size() > previousRunCount
                && !date.cluster.getLatestRun().getRounds().isEmpty());
    date.waitUntilStopped();
    batchWatts.clear();
    date.simulation.addObserver(
        new Observer() {
          @Override
          public void onDeliver(int from, int to, Message message) {
            if (message instanceof Message.Forwarded forwarded
                && forwarded.call() instanceof Call.RoleResponse response
                && response.result() instanceof RoleResult.Decision decision
                && !decision.addedOffsets().isEmpty()) {
              batchWatts.add(
                  decision.addedOffsets().stream().mapToLong(sum -> sum.words()[EVENING]).sum());
            }
          }
        });
    date.submitPlans(IntStream.of(0), agent -> createPlans(agent, EVENING));
    date.submitPlans(IntStream.range(1, BATCH_SIZE), agent -> createPlans(agent, EVENING, NOON));
    date.waitUntil(() -> !batchWatts.isEmpty());

    date.simulation.getAgentFaults().crashAgent(root, 5 * SECOND);
    date.simulation.getAgentFaults().crashAgent(0, AgentFaultTable.PERMANENT_NANOS);
    date.simulation.getEvents().runFor(20 * SECOND);

    assertReturnIsHidden();
  }

  private void assertReturnIsHidden() {
    date.simulation.getEvents().runFor(10 * SECOND);
    date.submitPlans(
        IntStream.range(1, BATCH_SIZE), agent -> createPlans(agent, EVENING, NOON, NIGHT));
    date.waitUntil(date.cluster.getLatestRun()::isFinal);

    // Before the return, the other homes' loads are at noon.
    assertThat(
            date.cluster.getLatestRun().getRounds().stream()
                .map(committed -> committed.round().total())
                .filter(total -> total[NOON] == 0)
                .map(total -> total[EVENING] + batchWatts.get(0)))
        .doesNotContain((long) LOAD_WATTS);
  }

  /** Each plan has the same load in one of {@code slots}. */
  private static PlanSet createPlans(int agent, int... slots) {
    return SimulatedDate.createPlans(
        Arrays.stream(slots)
            .mapToObj(
                slot -> SimulatedDate.addLoad(new int[SLOT_COUNT], slot, 4, LOAD_WATTS + agent))
            .toArray(int[][]::new));
  }
}
