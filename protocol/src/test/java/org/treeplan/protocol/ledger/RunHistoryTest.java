package org.treeplan.protocol.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.treeplan.protocol.ledger.TestLedger.DATE;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.LocalDate;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.treeplan.core.cost.Objective;
import org.treeplan.core.grid.Grid;
import org.treeplan.protocol.attendance.AgentCondition;
import org.treeplan.protocol.attendance.AgentStatus;
import org.treeplan.protocol.attendance.AttendanceUpdate;
import org.treeplan.protocol.attendance.RunAttendance;
import org.treeplan.protocol.grid.GridDefinition;
import org.treeplan.protocol.message.Command;
import org.treeplan.protocol.registry.Invitation;
import org.treeplan.protocol.registry.Registry;
import org.treeplan.protocol.registry.RegistryCommand;
import org.treeplan.protocol.run.RunRequest;
import org.treeplan.protocol.run.TreeHealth;

/** What the ledger reports about a date after reopened runs, repeated runs and retention. */
class RunHistoryTest {
  private final TestLedger ledger = new TestLedger(TestLedger.HOME_COUNT);

  @Test
  void keepsARunReplacedAfterARestoreHasAbandonedALaterOne() {
    String firstId = ledger.completeFirstRun(ledger.createRequest(DATE), 9, 9, 9, 9).getSpec().id();
    String secondId = ledger.finalizeRun(ledger.openRun(ledger.createRequest(DATE))).getSpec().id();
    ledger.openRun(ledger.createRequest(DATE));

    ledger.execute(new Command.MarkRestored(1));

    assertThat(ledger.state.findReplacement(firstId)).contains(secondId);
    assertThat(ledger.state.findReplacement(secondId)).isEmpty();
  }

  @Test
  void blamesNoRestoreForAReopenedRun() {
    reopenRun(ledger.openRun(ledger.createRequest(DATE)));

    assertThatThrownBy(
            () ->
                ledger.state.readRuns(
                    runs -> runs.getByDate(DATE).getRoundWithTokens(Optional.empty())))
        .hasMessage("no round is committed for " + DATE);
  }

  @Test
  void raisesTheRevisionOfARunThatOpensAgainAfterALaterOne() {
    RunRecord first = ledger.openRun(ledger.createRequest(DATE));
    reopenRun(first);
    ledger.openRun(ledger.createRequest(DATE));
    assertThat(ledger.state.computeRunRevision(DATE + "-1")).isEqualTo(1);

    reopenRun(first);
    ledger.openRun(ledger.createRequest(DATE));

    assertThat(List.of("-2", "-1", "-3"))
        .map(suffix -> ledger.state.computeRunRevision(DATE + suffix))
        .containsExactly(2, 3, 4);
  }

  @Test
  void letsTheRepeatOfARunThatNobodyJoinedIncludeTheLookahead() {
    ledger.finalizeRun(ledger.openRun(createRequestWithLookahead()));
    RunRecord repeat = ledger.openRun(createRequestWithLookahead());
    assertThat(repeat.getRequest().findBase()).isEmpty();
    ledger.assertRefused(new Command.OpenRun(createRequestWithLookahead()), "is unfinished");

    ledger.execute(
        new Command.SetHorizon(repeat.getSpec().key(), 0, BitSet.valueOf(new long[] {1})));

    assertThat(ledger.finalizeRun(repeat).getRequest().getSlotCount()).isEqualTo(6);
  }

  @Test
  void keepsTheCountsOfAFinalRunPastRetention() {
    RunRecord run = ledger.openRun(ledger.createRequest(DATE));
    var change = new AttendanceUpdate.Change(AgentCondition.HAS_REVISION, "", new int[] {1, 2, 3});
    ledger.execute(
        new Command.RecordAttendance(
            run.getSpec().key(), new AttendanceUpdate(0, List.of(change), TreeHealth.UNKNOWN)));
    ledger.completeFirstRun(run.getRequest(), 9, 9, 9, 9);

    applyRetentionAfter(40);
    applyRetentionAfter(1);

    RunAttendance attendance = ledger.state.getAttendance(run.getSpec().id());
    assertThat(attendance.getSize()).isZero();
    assertThat(attendance.countWaitingAgents(run.getSpec().runGrid())).containsExactly(3);
    assertThat(attendance.countAgents(AgentStatus.OFFLINE)).isOne();
  }

  @Test
  void keepsTheBackupsOfAResultThatARestoreHasHidden() {
    RunRecord run = ledger.completeFirstRun(ledger.createRequest(DATE), 9, 9, 9, 9);
    storeBackup(DATE, run.getSpec().key(), 10);
    storeBackup(Command.StoreBackups.DEVICES, Command.StoreBackups.NO_RUN, 20);
    ledger.openRun(ledger.createRequest(DATE));
    ledger.execute(new Command.MarkRestored(1));

    long expiryMillis = Duration.ofDays(LocalDate.parse(DATE).toEpochDay() + 2).toMillis();
    ledger.advanceClock(Duration.ofMillis(expiryMillis - 1 - ledger.nowMillis));
    applyRetentionAfter(0);
    assertThat(listBackups(DATE)).containsExactly("1=10");

    applyRetentionAfter(5);
    assertThat(listBackups(Command.StoreBackups.DEVICES)).containsExactly("1=20");
  }

  private void storeBackup(String date, long run, int content) {
    ledger.execute(
        new Command.StoreBackups(
            date, run, List.of(new Command.Backup(1, 1, new byte[] {(byte) content}))));
  }

  private List<String> listBackups(String date) {
    return ledger
        .state
        .readRuns(runs -> runs.getBackups().getBackups(date, new int[] {0, 1, 2, 3}))
        .stream()
        .map(backup -> backup.agent() + "=" + backup.ciphertext()[0])
        .toList();
  }

  @Test
  void erasesARemovedHomeOnceItsNewInvitationHasExpired() throws IOException {
    var node =
        new GridDefinition.Entry(
            new Grid.Node("top", Grid.NO_NODE, 1, 1), List.of("home7", "invited"));
    ledger.execute(
        new Command.Reconfigure(
            0, List.of(), List.of(), Optional.of(new GridDefinition(List.of(node), 0))));
    ledger.removeAgent(7);
    long expiresAtMillis = ledger.nowMillis + Duration.ofDays(30).toMillis();
    ledger.execute(
        new Command.Administer(
            new RegistryCommand.Invite(
                List.of(
                    new Invitation("a", "home7", 1, expiresAtMillis, false),
                    new Invitation("b", "invited", 1, expiresAtMillis, false)))));
    applyRetentionAfter(1);
    assertThat(ledger.state.getGrid().nodes()).containsExactly(node);
    assertThat(ledger.state.readRegistry(Registry::hasErasableAgents)).isTrue();

    applyRetentionAfter(30);

    var snapshot = new ByteArrayOutputStream();
    ledger.state.captureSnapshot().writeTo(snapshot);
    assertThat(snapshot.toString(StandardCharsets.ISO_8859_1)).doesNotContain("home7");
    assertThat(ledger.state.getGrid().nodes().get(0).agentIds()).containsExactly("invited");
    assertThat(ledger.state.readRegistry(Registry::hasErasableAgents)).isFalse();
  }

  private RunRequest createRequestWithLookahead() {
    return ledger.createRequest(DATE).withLookahead(2, Objective.of("peak"));
  }

  private void applyRetentionAfter(int dayCount) {
    ledger.advanceClock(Duration.ofDays(dayCount));
    ledger.execute(new Command.EraseRemovedAgents());
  }

  private void reopenRun(RunRecord run) {
    ledger.execute(
        new Command.Reconfigure(ledger.state.getRevision(), List.of(), List.of(run.getRequest())));
  }
}
