package org.treeplan.node.hostapi;

import static org.assertj.core.api.Assertions.assertThat;
import static org.treeplan.node.hostapi.PlanBuilder.DEVICE;

import java.io.IOException;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A request to a host that has started offline with a wrong clock repeats and loses no load. */
class WrongClockTest extends HomeRoutesFixture {
  @ParameterizedTest
  @ValueSource(ints = {1, -5, -100_000})
  void anOptOutUnderASlowClockRepeatsNoLoad(int wrongHour) throws IOException {
    putPlans(TODAY, -1, 18, 2);
    commitPlan(1);
    connectHost(10);
    restartOffline(wrongHour);
    restartOffline(wrongHour);

    sendRequest("PUT", "opt-out/" + TODAY.date(), "");

    assertChargingHours(2);
    connectHost(10);
    assertChargingHours(2);
  }

  /**
   * A host whose clock has stopped while it was off has the same inputs as one that is paused after
   * the request. It follows its clock, and reports that it is offline and then that it waits.
   */
  @Test
  void anOfflineOptOutAppliesByTheLocalClockAndIsReported() throws IOException {

    putPlans(TODAY, -1, 18, 2);
    commitPlan(1);
    connectHost(1);
    restartOffline(1);
    sendRequest("PUT", "opt-out/" + TODAY.date(), "");

    assertChargingHours(18);
    assertThat(server.sendRequest("GET", "/health", "none", "").body())
        .contains("degraded", "the ledger has not answered yet");
    connectHost(10);
    assertChargingHours(18);
    assertThat(getSource(TODAY)).isEqualTo("default");
  }

  @ParameterizedTest
  @ValueSource(ints = {10, -5})
  void theLedgersTimeCorrectsARevisionUnderAFastClock(int hour) throws IOException {
    reviseUnderAFastClock();

    connectHost(hour);

    assertChargingHours(11);
    restartHost();
    assertChargingHours(11);
  }

  @Test
  void aCorrectionThatComesTooLateLosesNoLoad() throws IOException {
    reviseUnderAFastClock();

    connectHost(13);

    assertChargingHours(14);
  }

  @Test
  void theLedgersTimeCorrectsAnOptOutUnderAFastClock() throws IOException {
    putPlans(TODAY, -1, 18, 14);
    commitPlan(1);
    restartOffline(17);
    sendRequest("PUT", "opt-out/" + TODAY.date(), "");

    connectHost(10);

    assertChargingHours(18);
    assertThat(store.hasPersistentOptOut(0, TODAY.date().toString())).isTrue();
  }

  @Test
  void aCorrectionKeepsTheSetpointsBeforeTheStartOfThePlan() throws IOException {
    putPlans(TODAY, -1, 17);
    commitPlan(0);
    restartOffline(20);
    submitPlans(200, TODAY, "", planCharge(TODAY, 20, DEVICE));

    connectHost(16);

    assertChargingHours(17);
  }

  @Test
  void aFastLedgerClockDoesNotOutlastARestart() throws IOException {
    putPlans(TODAY, -1, 17);
    localClockError = Duration.ofHours(-7);
    connectHost(23);
    localClockError = Duration.ZERO;

    restartOffline(16);

    assertThat(listScheduledHours()).containsExactly(17);
  }

  @Test
  void aRepeatedRevisionRepairsWhatAFastClockHasOverwritten() throws IOException {
    reviseUnderAFastClock();
    host.hasLedgerTime = true;
    setHour(10);

    putPlans(TODAY, -1, 11);

    assertChargingHours(11);
  }

  private void reviseUnderAFastClock() throws IOException {
    putPlans(TODAY, -1, 14);
    commitPlan(0);
    restartOffline(17);
    submitPlans(200, TODAY, "?elapsed=ignore", planCharges(TODAY, DEVICE, 11));
  }

  private void connectHost(int hour) {
    host.hasLedgerTime = true;
    setHour(hour);
    api.checkTime();
    rounds.close();
  }

  private void restartOffline(int localHour) throws IOException {
    host.hasLedgerTime = false;
    setHour(localHour);
    restartHost();
    api.checkTime();
    rounds.close();
  }
}
