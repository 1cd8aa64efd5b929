package org.treeplan.node.mqtt;

import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import org.treeplan.node.config.AgentConfig;
import org.treeplan.node.http.Json;

/** The Home Assistant entities of one agent, with their topics and discovery documents. */
enum Entity {
  PLANNED_POWER(
      "sensor",
      "Planned power",
      Map.of("device_class", "power", "unit_of_measurement", "W", "state_class", "measurement")),
  PLAN_TODAY("sensor", "Plan today", Map.of()),
  PLAN_TOMORROW("sensor", "Plan tomorrow", Map.of()),
  TOMORROW_FINAL("binary_sensor", "Tomorrow final", Map.of()),
  CONNECTION(
      "binary_sensor",
      "Connection",
      Map.of("device_class", "connectivity", "entity_category", "diagnostic"));

  /** Home Assistant makes an entity unavailable if its state is older than this. */
  static final int EXPIRY_SECONDS = 90;

  static final String STATE = "state";
  static final String ATTRIBUTES = "attributes";
  static final String AVAILABILITY = "availability";
  static final String ONLINE = "online";
  static final String OFFLINE = "offline";

  private final String component;
  private final String displayName;

  @SuppressWarnings("ImmutableEnumChecker")
  private final Map<String, String> options;

  Entity(String component, String displayName, Map<String, String> options) {
    this.component = component;
    this.displayName = displayName;
    this.options = options;
  }

  /** Uses the agent's number, because an id may contain wildcards. */
  String getTopic(AgentConfig agent, String suffix) {
    return "treeplan/agent-" + agent.number() + "/" + getKey() + "/" + suffix;
  }

  String getDiscoveryTopic(String deviceId, String prefix) {
    return String.join("/", prefix, component, deviceId, getKey(), "config");
  }

  String formatDiscovery(AgentConfig agent, String deviceId, String hostAvailabilityTopic) {
    var document = new TreeMap<String, Object>(options);
    document.put("name", displayName);
    document.put("unique_id", deviceId + "_" + getKey());
    document.put("state_topic", getTopic(agent, STATE));
    if (this == PLANNED_POWER || this == PLAN_TODAY || this == PLAN_TOMORROW) {
      document.put("json_attributes_topic", getTopic(agent, ATTRIBUTES));
    }
    document.put(
        "availability",
        List.of(
            Map.of("topic", hostAvailabilityTopic),
            Map.of("topic", getTopic(agent, AVAILABILITY))));
    document.put("availability_mode", "all");
    document.put("expire_after", EXPIRY_SECONDS);
    document.put("device", Map.of("identifiers", List.of(deviceId), "name", getDeviceName(agent)));
    document.put("origin", Map.of("name", "Treeplan"));
    return Json.format(document);
  }

  private String getKey() {
    return name().toLowerCase(Locale.ROOT);
  }

  static String getDeviceName(AgentConfig agent) {
    return "Treeplan " + agent.id();
  }
}
