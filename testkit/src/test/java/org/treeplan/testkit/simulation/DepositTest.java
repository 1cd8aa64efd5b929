package org.treeplan.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.treeplan.testkit.simulation.EventQueue.SECOND;

import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.treeplan.core.cost.Objective;
import org.treeplan.protocol.ledger.LedgerState;
import org.treeplan.protocol.message.Call;
import org.treeplan.protocol.message.Command;
import org.treeplan.protocol.message.Deposit;
import org.treeplan.protocol.message.Message;
import org.treeplan.protocol.message.Reply;
import org.treeplan.protocol.message.RoleResult;
import org.treeplan.protocol.message.RoleTask;
import org.treeplan.protocol.message.Sealed;
import org.treeplan.protocol.run.RunRequest;
import org.treeplan.protocol.run.TreeSettings;
import org.treeplan.testkit.privacy.PrivacyAudit;
import org.treeplan.testkit.simulation.device.Corruptor;
import org.treeplan.testkit.simulation.device.DeviceFault;
import org.treeplan.testkit.simulation.device.RecordField;

/** Faults between the record of a round's tokens and its commit, in round 0 or an update. */
class DepositTest {
  private static final int HOME_COUNT = 150;
  private static final int REVISING_COUNT = 70;
  private static final Objective PEAK = Objective.of("peak");

  private final SimulatedDate date =
      SimulatedDate.createEnrolled(WorkloadRun.generateHomes(HOME_COUNT));
  private final PrivacyAudit audit = PrivacyAudit.observeCluster(date.cluster);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theNextLeaderCommitsTheRound(boolean isUpdate) {
    executeRun(isUpdate, deposit -> killLeader());

    assertThat(date.getStatus().waitingCount()).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theRoundOutlastsItsRoot(boolean isUpdate) {
    executeRun(isUpdate, deposit -> crashAgent(getRoot(deposit)));

    assertThat(date.getStatus().waitingCount()).isZero();
  }

  /** A change of the inputs or the grid opens a run again that has no round yet. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRunIsNotOpenedAgainWhileItCommitsItsFirstRound(boolean isUpdate) {
    if (isUpdate) {
      date.executeRun(PEAK);
      date.raisePlans(IntStream.range(0, REVISING_COUNT), 200);
    }
    RunRequest request = date.createRequest(PEAK, 300, true);
    date.cluster.openRun(request, 0);
    LedgerState state = date.simulation.getLog().getCommittedState();
    int totalCount = date.cluster.getRounds().getRecordedTotals().size();
    date.waitUntil(() -> date.cluster.getRounds().getRecordedTotals().size() > totalCount);

    assertThatThrownBy(() -> state.validateRun(request, date.simulation.getWallClockMillis()))
        .hasMessageContaining("is committing its first round");
  }

  /** No collector has trained the timeout of the deputies' step. */
  @Test
  void slowDeputiesKeepTheRound() {
    IntStream.range(0, HOME_COUNT)
        .forEach(
            agent ->
                date.simulation
                    .getAgentFaults()
                    .setPermanentDelay(agent, 800 * EventQueue.MILLISECOND));

    executeRun(/* isUpdate= */ true, deposit -> killLeader());

    assertThat(date.getStatus().waitingCount()).isZero();
  }

  /** The operator may have the recorded total, so its plans are no longer novel. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRoundThatIsLostWithItsRootAndItsDeputiesLeavesRandomHomesOut(boolean isUpdate) {
    executeRun(
        isUpdate,
        deposit -> {
          crashAgent(getRoot(deposit));
          deposit.copies().forEach(copy -> crashAgent(copy.deputy().agent()));
        });

    assertThat(date.getStatus().waitingCount()).isEqualTo(TreeSettings.DEFAULT_MIN_MOVERS);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRootThatDamagesItsDepositKeepsNoHomeOut(boolean damagesMasks) {
    var damage =
        new DeviceFault(DeviceFault.Defect.FLIPPED_BIT, DeviceFault.Output.ROOT_ROUND)
            .createDamage();
    int[] faultyRoot = {-1};
    date.simulation.addObserver(
        new Observer() {
          @Override
          public void onDeliver(int from, int to, Message message) {
            if (faultyRoot[0] < 0
                && message instanceof Message.Forwarded forwarded
                && forwarded.call() instanceof Call.RoleRequest request
                && request.task() instanceof RoleTask.SealRound) {
              faultyRoot[0] = request.agent();
              date.simulation
                  .getDeviceFaults()
                  .damageOutput(
                      request.agent(),
                      output ->
                          hasResult(output, RoleResult.SealedRound.class)
                              ? damageDeposit(output, damagesMasks)
                              : hasResult(output, RoleResult.RevealedRound.class)
                                  ? damage.apply(output)
                                  : output);
            }
          }
        });

    date.executeRun(PEAK);

    assertThat(date.getStatus().health().faultyAgents()).containsExactly(faultyRoot[0]);
    assertThat(date.getStatus().joinedCount()).isEqualTo(HOME_COUNT - 1);
  }

  /** Flips a bit of every sealed mask, or of the masked total. */
  private static Message damageDeposit(Message message, boolean damagesMasks) {
    var response = (Call.RoleResponse) ((Message.Forwarded) message).call();
    var sealed = (RoleResult.SealedRound) response.result();
    Corruptor corruptor = new Corruptor(new SplittableRandom(0));
    return (Message)
        RecordField.replaceField(
            message,
            ".call.result",
            damagesMasks
                ? new RoleResult.SealedRound(
                    sealed.maskedRound(),
                    sealed.masks().stream()
                        .map(mask -> (Sealed) corruptor.flipBit(mask, "\\.ciphertext"))
                        .toList())
                : corruptor.flipBit(sealed, "\\.maskedRound\\.total"));
  }

  private static boolean hasResult(Message message, Class<? extends RoleResult> type) {
    return message instanceof Message.Forwarded forwarded
        && forwarded.call() instanceof Call.RoleResponse response
        && type.isInstance(response.result());
  }

  /** Injects {@code fault} when the first deposit of a first run or an amendment is recorded. */
  private void executeRun(boolean isUpdate, Consumer<Deposit> fault) {
    if (isUpdate) {
      date.executeRun(PEAK);
      date.raisePlans(IntStream.range(0, REVISING_COUNT), 200);
    }
    date.simulation.addObserver(
        new Observer() {
          private boolean hasFailed;

          @Override
          public void onCommit(Command command, Reply reply, byte[] entry) {
            if (command instanceof Command.RecordTokens record && !hasFailed) {
              hasFailed = true;
              date.simulation
                  .getEvents()
                  .schedule(0, () -> fault.accept(record.deposit().orElseThrow()));
            }
          }
        });
    date.executeRun(PEAK);

    assertThat(date.getStatus().epoch()).isGreaterThan(1);
    audit.verifyOpenableSums();
  }

  private static int getRoot(Deposit deposit) {
    return deposit.copies().get(0).mask().sender();
  }

  private void killLeader() {
    date.simulation.getLog().findLeader().orElseThrow().killFor(5 * SECOND);
  }

  private void crashAgent(int agent) {
    date.simulation.getAgentFaults().crashAgent(agent, AgentFaultTable.PERMANENT_NANOS);
  }
}
