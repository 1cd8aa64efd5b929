package org.treeplan.node.ledgerapi;

import static org.assertj.core.api.Assertions.assertThat;
import static org.treeplan.node.http.TestServer.readSuccess;

import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.treeplan.core.cost.Objective;
import org.treeplan.protocol.ledger.LedgerFormat;
import org.treeplan.protocol.message.Command;

/** Every way of opening an amendment keeps the cap of its base. */
class InheritedSettingsTest {
  private static final long CAP_WATTS = 140_000;
  private static final String BASE_CUTOFF = "2027-01-11T11:00:00+01:00";

  @AutoClose private final TestReplica replica = new TestReplica();

  @BeforeEach
  void openBase() {
    openRun(BASE_CUTOFF, ", 'upper_limit_watts': " + Collections.nCopies(96, CAP_WATTS));
    replica.includeLookahead();
  }

  @Test
  void inheritsFromABaseThatBecomesFinalBeforeTheEntry() {
    replica.beforeNextAppend.set(() -> replica.advanceClock(BASE_CUTOFF));

    openRun("2027-01-11T15:00:00+01:00", "");

    assertThat(getAmendedObjective().limits().upperWatts()).containsOnly(CAP_WATTS);
  }

  @Test
  void inheritsInAScheduledRunWithItsOwnCost() {
    replica.advanceClock(BASE_CUTOFF);
    readSuccess(
        replica.sendRequest(
            "PUT",
            "/v1/schedule",
            "{'open_at': '12:00', 'start_at': '14:30', 'cutoff': '15:00', 'options': {'prices': %s}}"
                .formatted(Collections.nCopies(96, 0.25))));

    replica.advanceClock("2027-01-11T12:00:00+01:00");

    assertThat(getAmendedObjective().name()).isEqualTo("price");
    assertThat(getAmendedObjective().limits().upperWatts()).containsOnly(CAP_WATTS);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void inheritsFromAnAmendmentThatARestoreHasAbandoned(boolean hasOwnPrices) {
    readSuccess(
        replica.sendRequest(
            "PATCH",
            "/v1/inputs/2027-01-12",
            "{'upper_limit_watts': %s}".formatted(Collections.nCopies(96, 2 * CAP_WATTS))));
    replica.includeLookahead();
    replica.advanceClock(BASE_CUTOFF);
    openRun(
        "2027-01-11T15:00:00+01:00",
        ", 'upper_limit_watts': " + Collections.nCopies(96, CAP_WATTS));
    replica.append(LedgerFormat.encodeCommand(new Command.MarkRestored(1))).join();

    openRun(
        "2027-01-11T15:00:00+01:00",
        hasOwnPrices ? ", 'prices': " + Collections.nCopies(96, 0.25) : "");

    Objective repeated = replica.getObjective("2027-01-12-3");
    assertThat(repeated.limits().upperWatts()).containsOnly(CAP_WATTS);
    assertThat(repeated.name()).isEqualTo(hasOwnPrices ? "price" : "peak");
  }

  @Test
  void keepsTheCapOfAnAbandonedAmendmentIfOnlyTheStoredPricesHaveChanged() {
    patchInputs("'upper_limit_watts': " + Collections.nCopies(96, 2 * CAP_WATTS));
    replica.includeLookahead();
    replica.advanceClock(BASE_CUTOFF);
    openRun(
        "2027-01-11T15:00:00+01:00",
        ", 'upper_limit_watts': " + Collections.nCopies(96, CAP_WATTS));
    replica.append(LedgerFormat.encodeCommand(new Command.MarkRestored(1))).join();
    patchInputs("'cost': 'price', 'prices': " + Collections.nCopies(96, 0.25));

    openRun("2027-01-11T15:00:00+01:00", "");

    Objective repeated = replica.getObjective("2027-01-12-3");
    assertThat(repeated.limits().upperWatts()).containsOnly(CAP_WATTS);
    assertThat(repeated.name()).isEqualTo("price");
  }

  @Test
  void inheritsNothingFromAnAbandonedFreshRun() {
    replica.advanceClock(BASE_CUTOFF);
    openRun("2027-01-11T15:00:00+01:00", ", 'fresh': true");
    replica.append(LedgerFormat.encodeCommand(new Command.MarkRestored(1))).join();

    for (String start : List.of("14:30", "14:40")) {
      readSuccess(
          replica.sendRequest(
              "PUT",
              "/v1/schedule",
              "{'open_at': '12:00', 'start_at': '%s', 'cutoff': '15:00'}".formatted(start)));
      replica.advanceClock("2027-01-11T12:00:00+01:00");

      assertThat(replica.getObjective("2027-01-12-3").limits().upperWatts())
          .containsOnly(CAP_WATTS);
    }
  }

  private void patchInputs(String fields) {
    readSuccess(replica.sendRequest("PATCH", "/v1/inputs/2027-01-12", "{" + fields + "}"));
  }

  private void openRun(String cutoff, String fields) {
    readSuccess(
        replica.sendRequest(
            "POST",
            "/v1/runs",
            "{'date': '2027-01-12', 'cutoff': '%s'%s}".formatted(cutoff, fields)));
  }

  private Objective getAmendedObjective() {
    assertThat(replica.getRequest("2027-01-12-2").findBase()).isPresent();
    return replica.getObjective("2027-01-12-2");
  }
}
