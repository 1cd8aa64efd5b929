package org.treeplan.node.hostapi;

import static org.assertj.core.api.Assertions.assertThat;
import static org.treeplan.node.hostapi.PlanBuilder.DEVICE;

import java.io.IOException;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.treeplan.protocol.host.KnownRound;

/** A home loses its disk at 16:00. Its selection charges at 02:00, and the next day is final. */
class RestoredNightTest extends TwoDayFixture {
  @Test
  void anOptOutBeforeTheSamePlansKeepsTheSetpointOfTheNight() throws IOException {
    loseFinalNight(28);
    learnResult(ledger);
    learnResult(nextLedger);

    sendRequest("PUT", "opt-out/" + TODAY.date(), "");
    submitCharges(28);
    submitNextPlan();

    assertOnlyLoad(26);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theSamePlansRestoreTheNightOfADisconnectedHost(boolean learnsNextDayFirst)
      throws IOException {
    loseFinalNight(20);
    submitCharges(20);
    submitNextPlan();

    learnResult(learnsNextDayFirst ? nextLedger : ledger);
    learnResult(learnsNextDayFirst ? ledger : nextLedger);
    restartHost();

    assertOnlyLoad(26);
    assertThat(getInstruction(TOMORROW).get("source").asText()).isEqualTo("selection");
  }

  @Test
  void anOldCopyCarriesAnAmendmentThatFollowedTheNextDaysResult() throws IOException {
    submitCharges(20);
    commitPlan(0);
    assertStatus(200, TOMORROW, planTomorrow());
    finalizeNextDay(0);
    setHour(16);
    ledger.openRun(now, false).commitPlan(store, 1);

    learnResult(ledger);

    assertOnlyLoad(26);
  }

  private void loseFinalNight(int defaultHour) throws IOException {
    submitCharges(defaultHour);
    commitPlan(1);
    setHour(13);
    submitNextPlan();
    finalizeNextDay(0);
    setHour(16);
    loseDisk();
  }

  private void learnResult(TestRounds source) {
    storeRound(
        source.createRound(
            now,
            List.of(
                new KnownRound.RestoredPlan(
                    source.restorePlan(store).backup(), Optional.empty(), 0))));
  }

  private void submitCharges(int defaultHour) {
    assertStatus(
        200,
        TODAY,
        planToday(0, 36).addLoad(DEVICE, defaultHour, defaultHour + 1, CAR_WATTS),
        planToday(0, 36).addLoad(DEVICE, 26, 27, CAR_WATTS));
  }

  private void submitNextPlan() {
    assertStatus(200, TOMORROW, planTomorrow().addPower(2, 3, CAR_WATTS).addLoad(DEVICE, 0, 24, 0));
  }
}
