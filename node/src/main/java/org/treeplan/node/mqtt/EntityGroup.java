package org.treeplan.node.mqtt;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.treeplan.node.config.AgentConfig;

/**
 * What Home Assistant shows as one device: an agent, or one of its described devices.
 *
 * @param parentId the id of the agent's group; null for that group itself
 */
record EntityGroup(
    String id, @Nullable String parentId, String name, String baseTopic, Set<Entity> entities) {
  /** Separates the agent's group id from a device's name. */
  static final String ID_SEPARATOR = "-";

  static EntityGroup ofAgent(AgentConfig agent, String id, Set<Entity> entities) {
    return new EntityGroup(id, null, formatName(agent), Topics.getAgentTopic(agent), entities);
  }

  static EntityGroup ofDevice(
      AgentConfig agent, String parentId, String deviceName, Set<Entity> entities) {
    return new EntityGroup(
        parentId + ID_SEPARATOR + deviceName,
        parentId,
        formatName(agent) + " " + deviceName,
        Topics.getDeviceTopic(agent, deviceName),
        entities);
  }

  static String formatName(AgentConfig agent) {
    return "Treeplan " + agent.id();
  }

  /** Returns the field {@code device} of a discovery document. */
  Map<String, Object> describeDevice() {
    var device = new TreeMap<String, Object>(Map.of("identifiers", List.of(id), "name", name));
    if (parentId != null) {
      device.put("via_device", parentId);
    }
    return device;
  }
}
