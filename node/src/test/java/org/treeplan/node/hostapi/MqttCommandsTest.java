package org.treeplan.node.hostapi;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.treeplan.node.mqtt.TestCommands;

/** An MQTT command becomes an event once, or has a visible cause why it does not. */
class MqttCommandsTest extends HomeRoutesFixture {
  private static final String PLUGGED_IN =
      "{'type':'plugged_in','energy_kwh':11.1,'departure':'2027-02-03T06:30:20+01:00'}";
  private static final String CHARGE_NOW = "{'type':'charge_now'}";

  @BeforeEach
  void describeCar() throws IOException {
    sendRequest(
        "PUT",
        "devices/car",
        """
        {"type": "ev", "max_power_watts": 7400,
         "sessions": [{"from": "18:00", "until": "07:00", "energy_kwh": 22.2}]}\
        """);
    setHour(19);
    api.checkTime();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        PLUGGED_IN,
        "{'type':'plugged_in','energy_kwh':11.1}",
        "{'type':'plugged_in','departure':'2027-02-03T05:00:00Z'}",
        CHARGE_NOW,
        "{'type':'charge_now','energy_kwh':9}",
        "{'type':'finished'}"
      })
  void aRepeatedCommandChangesNothingAfterARestart(String command) throws IOException {
    assertThat(sendCommands(command)).isEqualTo("accepted");
    setHour(20);
    restartHost();
    JsonNode before = getPlan();

    assertThat(sendCommands(command)).isEqualTo("repeated");

    assertThat(getPlan()).isEqualTo(before);
  }

  /** The 3 kWh take 25 minutes. */
  @Test
  void aChargeNowIsRepeatedOnlyUntilItsEnergyIsDelivered() throws IOException {
    String command = "{'type':'charge_now','energy_kwh':3}";
    assertThat(sendCommands(command)).isEqualTo("accepted");
    setHour(19.25);
    restartHost();
    JsonNode before = getPlan();

    assertThat(sendCommands(command)).isEqualTo("repeated");
    assertThat(getPlan()).isEqualTo(before);

    setHour(20);
    assertThat(sendCommands(command)).isEqualTo("accepted");
  }

  @Test
  void theSameEnergyAfterADriveIsANewEvent() throws IOException {
    sendCommands(PLUGGED_IN);
    setHour(23);
    sendCommands("{'type':'unplugged'}");
    setHour(25);
    sendCommands("{'type':'plugged_in'}");

    assertThat(sendCommands(PLUGGED_IN)).isEqualTo("accepted");
  }

  @Test
  void anArrivalAfterAChargeNowOfAnAbsentCarIsANewEvent() throws IOException {
    sendCommands("{'type':'unplugged'}");
    sendCommands(CHARGE_NOW);
    setHour(23);

    assertThat(sendCommands("{'type':'plugged_in'}")).isEqualTo("accepted");

    assertThat(sendRequest("GET", "devices/car", "").at("/session/remaining_kwh").asDouble())
        .isEqualTo(22.2);
    assertThat(sendCommands("{'type':'plugged_in'}")).isEqualTo("repeated");
  }

  @Test
  void aBareChargeNowExtendsAPartialCharge() throws IOException {
    sendCommands("{'type':'charge_now','energy_kwh':2}");

    assertThat(sendCommands(CHARGE_NOW)).isEqualTo("accepted");

    assertThat(getPlan().get("energy_kwh").asDouble()).isEqualTo(22.2);
  }

  @Test
  void anotherValueOrAnEndedChargeMakesANewEvent() throws IOException {
    sendCommands(PLUGGED_IN);
    assertThat(sendCommands(PLUGGED_IN.replace("06:30", "05:30"))).isEqualTo("accepted");
    assertThat(sendCommands(PLUGGED_IN.replace("11.1", "7.4"))).isEqualTo("accepted");
    assertThat(sendCommands(CHARGE_NOW)).isEqualTo("accepted");
    assertThat(getPlan().get("energy_kwh").asDouble()).isEqualTo(7.4);
    setHour(21);

    assertThat(sendCommands(CHARGE_NOW)).isEqualTo("accepted");

    assertThat(getPlan().get("energy_kwh").asDouble()).isEqualTo(22.2);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          false | false | car  | {'type':'charge_now'}                 | accepts_commands
          true  | true  | car  | {'type':'charge_now'}                 | retained
          true  | false | bike | {'type':'charge_now'}                 | no device of that name
          true  | false | car  | PRESS                                 | malformed JSON
          true  | false | car  | {'type':'boost'}                      | type: expected one of
          true  | false | car  | {'type':'plugged_in','energy_kwh':-1} | energy_kwh is -1
          """)
  void aRefusalNamesItsCauseAndChangesNothing(
      boolean acceptsCommands, boolean isRetained, String name, String command, String cause)
      throws IOException {
    JsonNode before = getPlan();

    assertThat(
            new TestCommands(AGENT, api.getDeviceControl(), acceptsCommands)
                .sendCommands(name, isRetained, command))
        .startsWith("refused")
        .contains(cause);

    assertThat(getPlan()).isEqualTo(before);
  }

  @Test
  void aLaterCommandOfTheSamePollDoesNotHideARefusal() throws IOException {
    assertThat(sendCommands(" ".repeat(1024) + CHARGE_NOW, PLUGGED_IN)).contains("1024");
    assertThat(getPlan().get("event").asText()).isEqualTo("plugged_in");
    assertThat(sendCommands(Collections.nCopies(9, CHARGE_NOW).toArray(String[]::new)))
        .contains("dropped");
    assertThat(sendCommands("")).isEqualTo("none");
  }

  @Test
  void theChangeStampStaysUntilAnEventARoundOrTheNextMinute() throws IOException {
    ChangeStamp idle = readStamp();
    assertThat(readStamp()).isEqualTo(idle);

    // This event leaves the plans as they are.
    sendCommands("{'type':'plugged_in'}");
    ChangeStamp plugged = readStamp();
    commitNextPlan(1);
    ChangeStamp selected = readStamp();
    setTime(now.plusSeconds(60));

    assertThat(List.of(idle, plugged, selected, readStamp())).doesNotHaveDuplicates();
  }

  /** Reads the devices first, as a poll does, at a fixed time. */
  private ChangeStamp readStamp() throws IOException {
    setTime(now);
    getPlan();
    return api.getDeviceControl().createChangeStamp(AGENT);
  }

  private String sendCommands(String... commands) {
    return new TestCommands(AGENT, api.getDeviceControl(), true)
        .sendCommands("car", false, commands);
  }

  /** Returns the car's session and dispatches, without what changes with the time. */
  private JsonNode getPlan() throws IOException {
    JsonNode car = sendRequest("GET", "devices/car", "");
    return car.withObjectProperty("session")
        .putNull("remaining_kwh")
        .set("planned_dispatches", car.get("planned_dispatches"));
  }
}
