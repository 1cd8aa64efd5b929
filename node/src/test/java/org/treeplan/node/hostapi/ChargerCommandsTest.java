package org.treeplan.node.hostapi;

import static org.assertj.core.api.Assertions.assertThat;

import eu.chargetime.ocpp.model.core.Reason;
import java.io.IOException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.treeplan.node.mqtt.TestCommands;

/** MQTT commands for a car at an OCPP charger. */
class ChargerCommandsTest extends ChargerFixture {
  @ParameterizedTest
  @ValueSource(strings = {"{'type':'charge_now'}", "{'type':'charge_now','energy_kwh':9}"})
  void theSameChargeNowEndsALocalStop(String command) throws IOException {
    startHome();
    runMinute();
    charger.plugCar(100);
    runUntil(12.1);
    var commands = new TestCommands(AGENT, api.getDeviceControl(), true);
    commands.sendCommands("car", false, command);
    runUntil(12.5);
    assertThat(commands.sendCommands("car", false, command)).isEqualTo("repeated");
    charger.stopTransaction(Reason.Local);
    runUntil(12.7);
    assertThat(charger.startRequestCount).isOne();

    assertThat(commands.sendCommands("car", false, command)).isEqualTo("accepted");

    runUntil(12.8);
    assertThat(charger.startRequestCount).isEqualTo(2);
  }
}
