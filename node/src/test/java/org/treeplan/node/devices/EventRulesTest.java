package org.treeplan.node.devices;

import static org.assertj.core.api.Assertions.assertThat;
import static org.treeplan.node.devices.TestDevice.CAR;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.treeplan.protocol.runtime.RefusedException;

/** Every pair of a state and an event, for a car that needs 18 kWh from hour 18 until hour 31. */
class EventRulesTest {
  private static final List<String> EVENTS =
      List.of(
          "plugged_in",
          "plugged_in 9",
          "plugged_in - 27",
          "charge_now",
          "charge_now 3",
          "unplugged",
          "finished",
          "skip",
          "ARRIVAL",
          "MISSED_DEPARTURE");

  /**
   * A row has the hour, the events that lead to the state, and the needs after each of {@link
   * #EVENTS}.
   */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "12 |                             | 18 by 31 | 9 by 31 | 18 by 27 | 18! + 18 by 31 | 3! + 18 by 31 | 18 by 31 | 409 | 0 | 18 by 31 | 18 by 31",
        "12 | plugged_in                  | 18 by 31 | 9 by 31 | 18 by 27 | 18! | 3! + 15 by 31 | 18 by 31 | 0 | 0 | 18 by 31 | 18 by 31",
        "12 | plugged_in 12 16            | 12 by 16 + 18 by 31 | 9 by 16 + 18 by 31 | 12 by 27 | 12! + 18 by 31 | 3! + 9 by 16 + 18 by 31 | 18 by 31 | 18 by 31 | 18 by 31 | 12 by 16 + 18 by 31 | 18 by 31",
        "12 | plugged_in 12 16; charge_now | 12! + 18 by 31 | 9! + 18 by 31 | 12! | 12! + 18 by 31 | 3! + 9 by 16 + 18 by 31 | 18 by 31 | 18 by 31 | 18 by 31 | 12! + 18 by 31 | 18 by 31",
        "12 | plugged_in 12 29; unplugged | 12 by 29 | 9 by 29 | 12 by 27 | 12! | 3! + 9 by 29 | 18 by 31 | 18 by 31 | 0 | 12 by 29 | 18 by 31",
        "12 | charge_now 6                | 6! + 18 by 31 | 6! + 3 by 31 | 6! + 18 by 27 | 6! + 18 by 31 | 6! + 18 by 31 | 18 by 31 | 18 by 31 | 18 by 31 | 6! + 18 by 31 | 18 by 31",
        "12 | unplugged                   | 18 by 31 | 9 by 31 | 18 by 27 | 18! + 18 by 31 | 3! + 18 by 31 | 18 by 31 | 409 | 0 | 18 by 31 | 18 by 31",
        "12 | skip                        | 0 | 9 by 31 | 18 by 27 | 18! | 3! | 0 | 0 | 0 | 0 | 0",
        "12 | skip; unplugged             | 0 | 9 by 31 | 18 by 27 | 18! | 3! | 0 | 0 | 0 | 0 | 0",
        "17.75 | charge_now 6             | 6! + 18 by 31 | 6! + 3 by 31 | 6! + 18 by 27 | 6! + 18 by 31 | 6! + 18 by 31 | 18 by 31 | 18 by 31 | 18 by 31 | 6! + 18 by 31 | 18 by 31",
        "20 |                             | 18 by 31 | 9 by 31 | 18 by 27 | 18! | 3! + 15 by 31 | 0 | 0 | 0 | 18 by 31 | 0",
        "20 | plugged_in 12 29            | 12 by 29 | 9 by 29 | 12 by 27 | 12! | 3! + 9 by 29 | 0 | 0 | 0 | 12 by 29 | 0",
        "20 | plugged_in 12 29; charge_now 6 | 6! + 6 by 29 | 6! + 3 by 29 | 6! + 6 by 27 | 12! | 3! + 9 by 29 | 0 | 0 | 0 | 6! + 6 by 29 | 0",
        "20 | plugged_in 12 29; unplugged | 12 by 29 | 9 by 29 | 12 by 27 | 12! | 3! + 9 by 29 | 0 | 0 | 0 | 12 by 29 | 0",
        "20 | plugged_in 12 29; MISSED_DEPARTURE | 18 by 29 | 9 by 29 | 18 by 27 | 18! | 3! + 15 by 29 | 0 | 0 | 0 | 18 by 29 | 0",
        "20 | plugged_in 12 29; finished  | 18 by 29 | 9 by 29 | 18 by 27 | 18! | 3! | 0 | 0 | 0 | 0 | 0",
        "20 | plugged_in 12 29; skip      | 0 | 9 by 29 | 18 by 27 | 18! | 3! | 0 | 0 | 0 | 0 | 0",
        "20 | finished; unplugged         | 18 by 31 | 9 by 31 | 18 by 27 | 18! | 3! | 0 | 409 | 0 | 18 by 31 | 0"
      })
  void eachEventLeavesTheseNeeds(String row) {
    List<String> cells = List.of(row.split(" *\\| *"));
    double hour = Double.parseDouble(cells.get(0));
    var actual = new ArrayList<String>();
    for (String event : EVENTS) {
      TestDevice car = new TestDevice().describe(0, CAR);
      for (String earlier : cells.get(1).isEmpty() ? new String[0] : cells.get(1).split("; ")) {
        car.addEvent(hour, earlier);
      }
      try {
        actual.add(car.addEvent(hour, event).formatNeeds(hour));
      } catch (RefusedException conflict) {
        actual.add("409");
      }
    }

    assertThat(actual).isEqualTo(cells.subList(2, cells.size()));
  }

  @ParameterizedTest
  @ValueSource(strings = {"skip", "finished"})
  void aDepartureAfterACancellationHasTheDescribedEnergy(String event) {
    TestDevice car = new TestDevice().describe(0, CAR).addEvent(19, event);

    assertThat(car.addEvent(20, "plugged_in - 55").formatNeeds(20)).isEqualTo("18 by 55");
  }

  @Test
  void chargeNowTakesTheEnergyOfASessionLaterInTheWeek() {
    TestDevice car = new TestDevice().describe(0, CAR.replace("'from'", "'weekdays':[5],'from'"));

    assertThat(car.addEvent(9, "ARRIVAL").addEvent(10, "charge_now").formatNeeds(10))
        .isEqualTo("18!");
  }

  @Test
  void aChargersLongAbsenceIsAnArrival() {
    TestDevice car =
        new TestDevice().describe(0, CAR).addEvent(19, "plugged_in 3").addEvent(20, "DEPARTURE");

    assertThat(car.addEvent(20.5, "ARRIVAL").formatNeeds(20.5)).isEqualTo("18 by 31");
  }
}
