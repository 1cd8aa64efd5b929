package org.treeplan.node.mqtt;

import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.treeplan.node.devices.Appliance;
import org.treeplan.node.devices.Car;
import org.treeplan.node.devices.DeviceDescription;
import org.treeplan.node.devices.HeatPump;
import org.treeplan.node.http.Json;

/**
 * The Home Assistant entities of an agent and of its described devices, with their topics and
 * discovery documents. No key of a device ends with {@code _} and another key, so the unique ids of
 * two devices cannot collide.
 */
enum Entity {
  PLANNED_POWER("sensor", "Planned power", true, Options.POWER),
  PLAN_TODAY("sensor", "Plan today", true, Map.of()),
  PLAN_TOMORROW("sensor", "Plan tomorrow", true, Map.of()),
  TOMORROW_FINAL("binary_sensor", "Tomorrow final", false, Map.of()),
  CONNECTION(
      "binary_sensor",
      "Connection",
      false,
      Map.of("device_class", "connectivity", "entity_category", "diagnostic")),
  LAST_COMMAND("sensor", "Last command", true, Map.of()),

  /** Every device has it, so its retained document marks the device at the broker. */
  DISPATCHING("binary_sensor", "Dispatching", true, Map.of("device_class", "running")),
  POWER("sensor", "Planned power", false, Options.POWER),
  CHARGE_TARGET("sensor", "Energy target", true, Options.ENERGY),
  CHARGE_REMAINING("sensor", "Energy remaining", false, Options.ENERGY),
  TARGET_TIME("sensor", "Ready by", false, Map.of("device_class", "timestamp")),

  // The key of a button is the type of its event.
  CHARGE_NOW("button", "Start now", false, Map.of()),
  SKIP("button", "Skip", false, Map.of()),
  FINISHED("button", "Finished", false, Map.of()),
  PLUGGED_IN("button", "Plugged in", false, Map.of()),
  UNPLUGGED("button", "Unplugged", false, Map.of());

  /** Home Assistant makes an entity unavailable if its state is older than this. */
  static final int EXPIRY_SECONDS = 90;

  static final String STATE = "state";
  static final String ATTRIBUTES = "attributes";
  static final String AVAILABILITY = "availability";
  static final String ONLINE = "online";
  static final String OFFLINE = "offline";

  static final Set<Entity> AGENT_ENTITIES =
      Collections.unmodifiableSet(EnumSet.range(PLANNED_POWER, LAST_COMMAND));
  static final Set<Entity> DEVICE_ENTITIES =
      Collections.unmodifiableSet(EnumSet.range(DISPATCHING, UNPLUGGED));

  private static final class Options {
    static final Map<String, String> POWER =
        Map.of("device_class", "power", "unit_of_measurement", "W", "state_class", "measurement");
    static final Map<String, String> ENERGY =
        Map.of("device_class", "energy", "unit_of_measurement", "kWh");
  }

  private final String component;
  private final String displayName;
  private final boolean hasAttributes;

  @SuppressWarnings("ImmutableEnumChecker")
  private final Map<String, String> options;

  Entity(String component, String displayName, boolean hasAttributes, Map<String, String> options) {
    this.component = component;
    this.displayName = displayName;
    this.hasAttributes = hasAttributes;
    this.options = options;
  }

  static Set<Entity> listAgentEntities(boolean acceptsCommands) {
    return EnumSet.range(PLANNED_POWER, acceptsCommands ? LAST_COMMAND : CONNECTION);
  }

  /** A base load has none. */
  static Set<Entity> listDeviceEntities(DeviceDescription description, boolean acceptsCommands) {
    if (description instanceof Car) {
      return EnumSet.range(DISPATCHING, acceptsCommands ? UNPLUGGED : TARGET_TIME);
    }
    if (description instanceof Appliance) {
      return EnumSet.range(DISPATCHING, acceptsCommands ? FINISHED : TARGET_TIME);
    }
    return description instanceof HeatPump ? EnumSet.of(DISPATCHING, POWER) : Set.of();
  }

  private boolean isButton() {
    return component.equals("button");
  }

  String getTopic(String baseTopic, String suffix) {
    return baseTopic + "/" + getKey() + "/" + suffix;
  }

  String getDiscoveryTopic(String groupId, String prefix) {
    return String.join("/", prefix, component, groupId, getKey(), "config");
  }

  String formatDiscovery(EntityGroup group, String hostAvailabilityTopic) {
    String baseTopic = group.baseTopic();
    var document = new TreeMap<String, Object>(options);
    document.put("name", displayName);
    document.put("unique_id", group.id() + "_" + getKey());
    if (isButton()) {
      document.put("command_topic", Topics.getCommandTopic(baseTopic));
      document.put("payload_press", Json.format(Map.of("type", getKey())));
    } else {
      document.put("state_topic", getTopic(baseTopic, STATE));
      document.put("expire_after", EXPIRY_SECONDS);
    }
    if (hasAttributes) {
      document.put("json_attributes_topic", getTopic(baseTopic, ATTRIBUTES));
    }
    document.put(
        "availability",
        List.of(
            Map.of("topic", hostAvailabilityTopic),
            Map.of("topic", getTopic(baseTopic, AVAILABILITY))));
    document.put("availability_mode", "all");
    document.put("device", group.describeDevice());
    document.put("origin", Map.of("name", "Treeplan"));
    return Json.format(document);
  }

  private String getKey() {
    return name().toLowerCase(Locale.ROOT);
  }
}
