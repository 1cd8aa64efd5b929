package org.treeplan.protocol.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.treeplan.protocol.ledger.TestLedger.DATE;
import static org.treeplan.protocol.message.Command.StoreBackups.DEVICES;
import static org.treeplan.protocol.message.Command.StoreBackups.NO_RUN;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.treeplan.protocol.attendance.Deviation;
import org.treeplan.protocol.attendance.Statement;
import org.treeplan.protocol.message.Command;

/** The order and the retention of the writes that a host can repeat. */
class BackupCatalogTest {
  private final TestLedger ledger = new TestLedger();

  @Test
  void theHighestNumberWinsInAnyOrderAndBatching() {
    long run = completeRun().getSpec().key();
    var random = new Random(1);
    for (int firstNumber = 1; firstNumber < 100; firstNumber += 5) {
      var backups = new ArrayList<Command.Backup>();
      IntStream.range(firstNumber, firstNumber + 5)
          .forEach(number -> backups.addAll(Collections.nCopies(2, createBackup(1, number))));
      Collections.shuffle(backups, random);
      int split = random.nextInt(backups.size());

      ledger.execute(new Command.StoreBackups(DATE, run, backups.subList(0, split)));
      ledger.execute(new Command.StoreBackups(DATE, run, backups.subList(split, backups.size())));

      assertThat(listBackups(DATE)).containsExactly("1=" + (firstNumber + 4));
    }
  }

  @Test
  void anOldBackupDoesNotEndTheWaitingOfItsHome() {
    RunRecord run = completeRun();
    long key = run.getSpec().key();

    ledger.execute(
        new Command.StoreBackups(
            DATE,
            key,
            List.of(
                new Command.Backup(
                    1, 2, new byte[1], Optional.of(new Statement(Deviation.COUNTABLE, false))))));
    storeBackup(DATE, key, 1, 1);

    assertThat(ledger.state.countRevisedAgents(run.getSpec().id())).containsExactly(1);
  }

  @Test
  void anOldFloorDoesNotReplaceANewerOne() {
    ledger.execute(new Command.StoreFloor(1, 50, 2));
    ledger.execute(new Command.StoreFloor(1, 50, 2));

    ledger.assertRefused(new Command.StoreFloor(1, 5, 1), "number is 1, expected at least 2");
  }

  @Test
  void aBackupOutlastsAnAmendmentButCountsOnlyForItsOwnRun() {
    RunRecord base = completeRun();
    storeBackup(DATE, base.getSpec().key(), 1, 1);
    RunRecord amendment = ledger.openRun(ledger.createRequest(DATE));
    ledger.execute(ledger.prepareMove(amendment, -1, -1, -1, -1));
    ledger.finalizeRun(amendment);

    assertThat(listBackups(DATE)).containsExactly("1=1");
    assertThat(hasBackup(amendment, 1)).isFalse();
    storeBackup(DATE, amendment.getSpec().key(), 1, 2);
    assertThat(hasBackup(amendment, 1)).isTrue();
  }

  @Test
  void aHostWithAStaleRunListDoesNotReplaceTheCountedPlan() {
    storeBackup(DATE, completeRun().getSpec().key(), 1, 1);

    storeBackup(DATE, NO_RUN, 1, 2);

    assertThat(listBackups(DATE)).containsExactly("1=1");
  }

  @Test
  void aResultKeepsItsBackupsThroughTheNextDay() {
    RunRecord run = completeRun();
    storeBackup(DATE, run.getSpec().key(), 1, 1);

    ledger.advanceClock(Duration.ofMillis(run.getEndMillis() - ledger.nowMillis));
    applyRetentionAfter(Duration.ofHours(24));
    assertThat(listBackups(DATE)).containsExactly("1=1");

    applyRetentionAfter(Duration.ofHours(2));
    assertThat(listBackups(DATE)).isEmpty();
  }

  @Test
  void withoutRunsDatesAreBoundedAndDevicesStay() {
    for (String date : List.of(DEVICES, "2027-01-09", "2027-01-10", "2027-01-19", "2027-01-20")) {
      storeBackup(date, NO_RUN, 1, 1);
    }
    assertThat(listDates()).containsExactly(DEVICES, "2027-01-10", "2027-01-19");

    ledger.advanceClock(Duration.ofDays(30));
    storeBackup("2027-02-10", NO_RUN, 1, 2);

    assertThat(listDates()).containsExactly(DEVICES, "2027-02-10");
  }

  @Test
  void onlyARemovedHomeLosesItsDevices() {
    storeBackup(DEVICES, NO_RUN, 1, 1);
    storeBackup(DEVICES, NO_RUN, 2, 1);
    ledger.removeAgent(2);

    applyRetentionAfter(Duration.ZERO);
    storeBackup(DEVICES, NO_RUN, 2, 2);

    assertThat(listBackups(DEVICES)).containsExactly("1=1");
  }

  private RunRecord completeRun() {
    return ledger.completeFirstRun(ledger.createRequest(DATE), 9, 9, 9, 9);
  }

  private void applyRetentionAfter(Duration delay) {
    ledger.advanceClock(delay);
    ledger.execute(new Command.EraseRemovedAgents());
  }

  private void storeBackup(String date, long run, int agent, int number) {
    ledger.execute(new Command.StoreBackups(date, run, List.of(createBackup(agent, number))));
  }

  private static Command.Backup createBackup(int agent, int number) {
    return new Command.Backup(agent, number, new byte[] {(byte) number});
  }

  private boolean hasBackup(RunRecord run, int agent) {
    return ledger.state.readRuns(runs -> runs.getBackups().hasBackup(run, agent));
  }

  private List<String> listDates() {
    return ledger.state.readRuns(runs -> runs.getBackups().listDates(new int[] {1})).dates();
  }

  private List<String> listBackups(String date) {
    return ledger
        .state
        .readRuns(runs -> runs.getBackups().getBackups(date, new int[] {0, 1, 2, 3}))
        .stream()
        .map(backup -> backup.agent() + "=" + backup.ciphertext()[0])
        .toList();
  }
}
