package org.treeplan.node.devices;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.databind.JsonNode;
import java.time.LocalDate;
import java.time.ZoneId;
import java.util.List;
import org.treeplan.node.http.Json;
import org.treeplan.protocol.runtime.RefusedException.Reason;

/** What a member states once about a device. Each constructor validates its fields. */
@JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "type")
@JsonSubTypes({
  @JsonSubTypes.Type(value = Car.class, name = "ev"),
  @JsonSubTypes.Type(value = Appliance.class, name = "shiftable"),
  @JsonSubTypes.Type(value = HeatPump.class, name = "heat_pump"),
  @JsonSubTypes.Type(value = BaseLoad.class, name = "base_load")
})
public sealed interface DeviceDescription permits Car, Appliance, HeatPump, BaseLoad {
  /** Returns the highest setpoint, or 0 for a load that has none. */
  int computeMaxWatts();

  /** Returns the regular sessions that start on {@code date}, in order. */
  default List<Session> listSessions(LocalDate date, ZoneId zone) {
    return List.of();
  }

  /** Throws an {@code INVALID} refusal that names the field and the cause. */
  static DeviceDescription parse(byte[] json) {
    List<String> types = List.of("ev", "shiftable", "heat_pump", "base_load");
    JsonNode fields = Json.parse(json, JsonNode.class);
    Reason.INVALID.require(
        types.contains(fields.path("type").asText()), "type: expected one of %s", types);
    for (String name : List.of("duration", "max_pause")) {
      // The mapper would read a number as seconds.
      Reason.INVALID.require(
          !fields.path(name).isNumber(), "%s: expected an ISO 8601 duration, such as PT2H", name);
    }
    return Json.parse(json, DeviceDescription.class);
  }
}
