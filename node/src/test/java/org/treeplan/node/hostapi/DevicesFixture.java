package org.treeplan.node.hostapi;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.treeplan.node.devices.Dispatch;

/** Describes devices, and reads their dispatches. JSON may have single quotes. */
abstract class DevicesFixture extends HomeRoutesFixture {
  static final String CAR =
      "{'type':'ev','max_power_watts':7400,'min_power_watts':1400,"
          + "'sessions':[{'from':'18:00','until':'07:00','energy_kwh':22.2}]}";
  static final String BOILER =
      "{'type':'shiftable','power_watts':2000,'duration':'PT2H','from':'10:00','until':'22:00'}";

  /** Runs both dates, and selects a candidate of today that charges after 02:30. */
  List<Dispatch> selectNight() throws IOException {
    setHour(-16);
    putDevice("car", CAR);
    setHour(-2);
    for (int index = 1; sumKwh(26.5, 31) < 22; index++) {
      commitPlan(index);
    }
    setHour(11);
    api.checkTime();
    commitNextPlan(1);
    return listDispatches(0, 0, 36);
  }

  JsonNode putDevice(String name, String description) throws IOException {
    return sendRequest("PUT", "devices/" + name, description.replace('\'', '"'));
  }

  JsonNode postEvent(String event) throws IOException {
    return sendRequest("POST", "devices/car/events", event.replace('\'', '"'));
  }

  String sendRefused(int status, String method, String route, String body) throws IOException {
    return HostApiTest.parseResponse(
            server.sendRequest(method, "/v1/agents/a/" + route, "a-token", body.replace('\'', '"')),
            status)
        .get("detail")
        .asText();
  }

  /** Returns the dispatches that start within the hours. */
  List<Dispatch> listDispatches(int device, double fromHour, double toHour) {
    return listDispatches(device).stream()
        .filter(
            run ->
                !run.start().isBefore(toInstant(fromHour))
                    && run.start().isBefore(toInstant(toHour)))
        .toList();
  }

  List<Dispatch> listDispatches(int device) {
    var dispatches = new ArrayList<Dispatch>();
    for (Slot slot :
        api.getInstructions()
            .streamSlots(AGENT, TODAY.date(), TOMORROW.date().plusDays(1))
            .toList()) {
      int watts = slot.setpoints().getOrDefault("P_deferrable" + device, 0).intValue();
      int last = dispatches.size() - 1;
      boolean isContinued =
          last >= 0
              && dispatches.get(last).end().equals(slot.start())
              && dispatches.get(last).watts() == watts;
      if (watts != 0) {
        Instant start = isContinued ? dispatches.remove(last).start() : slot.start();
        dispatches.add(new Dispatch(start, slot.end(), watts));
      }
    }
    return dispatches;
  }

  double sumKwh(double fromHour, double toHour) {
    return Dispatch.sumWattMinutes(listDispatches(0), toInstant(fromHour), toInstant(toHour))
        / 60_000.0;
  }

  static Dispatch createDispatch(double fromHour, double toHour, int watts) {
    return new Dispatch(toInstant(fromHour), toInstant(toHour), watts);
  }

  static Instant toInstant(double hour) {
    return TODAY.getStart().plus(Duration.ofMinutes(Math.round(60 * hour)));
  }
}
