package org.treeplan.protocol.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.treeplan.protocol.ledger.TestLedger.DATE;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.treeplan.protocol.message.Command;
import org.treeplan.protocol.registry.Fingerprints;
import org.treeplan.protocol.registry.Invitation;
import org.treeplan.protocol.registry.RegistryCommand;

class RetentionClockTest {
  private final TestLedger ledger = new TestLedger();
  private final String id =
      ledger.completeFirstRun(ledger.createRequest(DATE), 9, 9, 9, 9).getSpec().id();

  @Test
  void deletesSelectionsOnlyByTheClocksOfAMajority() {
    reportClocks(3, 0, 1, 2);
    ledger.advanceClock(Duration.ofDays(40));
    reportClocks(3, 0);
    ledger.openRun(ledger.createRequest("2027-02-21"));
    assertThat(ledger.getRun(id).hasSelections()).isTrue();

    reportClocks(3, 2);
    ledger.openRun(ledger.createRequest("2027-02-22"));
    assertThat(ledger.getRun(id).hasSelections()).isFalse();
  }

  @Test
  void keepsSelectionsAfterAClockStepAtTheOnlyReplica() {
    reportClocks(1, 0);
    ledger.advanceClock(Duration.ofDays(40));
    reportClocks(1, 0);
    ledger.openRun(ledger.createRequest("2027-02-21"));

    assertThat(ledger.getRun(id).hasSelections()).isTrue();
  }

  @Test
  void acceptsAClockStepAtTheOnlyReplicaOnceItHasLasted() {
    reportClocks(1, 0);
    ledger.advanceClock(Duration.ofDays(40));

    assertThat(hasSelectionsAfterHours(72)).isTrue();
    assertThat(hasSelectionsAfterHours(1)).isFalse();
  }

  @Test
  void addsUpNoClockStepsThatWereCorrected() {
    for (int step = 0; step < 4; step++) {
      reportClocks(1, 0);
      ledger.advanceClock(Duration.ofDays(40));
      assertThat(hasSelectionsAfterHours(20)).isTrue();
      ledger.advanceClock(Duration.ofDays(-40));
    }
  }

  @Test
  void deletesOnTimeByTheSteadyClockOfTheOnlyReplica() {
    assertThat(hasSelectionsAfterHours(35 * 24 + 35)).isTrue();
    assertThat(hasSelectionsAfterHours(1)).isFalse();
  }

  @Test
  void keepsTheResultThatAnUnfinishedRunContinues() {
    ledger.advanceClock(Duration.ofDays(37));

    ledger.openRun(ledger.createRequest(DATE));
    assertThat(ledger.getRun(id).hasSelections()).isTrue();
  }

  @Test
  void keepsInvitationsUnderOneFastClock() {
    reportClocks(3, 0, 1, 2);
    inviteHome("first");
    ledger.advanceClock(Duration.ofDays(100));

    inviteHome("second");

    List<Invitation> pending =
        ledger.state.readRegistry(registry -> registry.getInvitations().listPending("first"));
    assertThat(pending).hasSize(1);
  }

  private boolean hasSelectionsAfterHours(int hourCount) {
    for (int hour = 0; hour < hourCount; hour++) {
      ledger.advanceClock(Duration.ofHours(1));
      reportClocks(1, 0);
    }
    ledger.execute(new Command.EraseRemovedAgents());
    return ledger.getRun(id).hasSelections();
  }

  private void inviteHome(String id) {
    var invitation =
        new Invitation(Fingerprints.hashToken(id), id, 1000, ledger.nowMillis + 60_000, false);
    ledger.execute(new Command.Administer(new RegistryCommand.Invite(List.of(invitation))));
  }

  private void reportClocks(int replicaCount, int... replicas) {
    for (int replica : replicas) {
      ledger.execute(new Command.ReportClock(replica, replicaCount, ledger.nowMillis));
    }
  }
}
