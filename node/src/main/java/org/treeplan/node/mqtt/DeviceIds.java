package org.treeplan.node.mqtt;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.treeplan.node.config.AgentConfig;
import org.treeplan.node.config.ConfigFiles;
import org.treeplan.node.http.Json;

/**
 * Chooses each agent's device id in Home Assistant. A new enrollment changes the agent's number, so
 * the host adopts the id of the retained discovery document that names the same agent id. It stores
 * that choice, because a broker can lose its retained messages. See journal/0346-mqtt-device-id.md.
 */
final class DeviceIds {
  static final String PREFIX = "treeplan_";

  private static final Logger LOG = LoggerFactory.getLogger(DeviceIds.class);
  private static final Comparator<String> NUMBER_ORDER =
      Comparator.comparingInt(String::length).thenComparing(Comparator.naturalOrder());

  /** {@code devices} maps an agent id to its adopted device id. */
  record DeviceFile(int version, Map<String, String> devices) {}

  private final Path file;
  private final Map<String, String> adoptedIds = new HashMap<>();
  private final Map<String, String> namesByDeviceId = new ConcurrentHashMap<>();

  DeviceIds(Path dataDirectory) {
    file = dataDirectory.resolve("mqtt-devices.json");
    try {
      ConfigFiles.readFileIfPresent(file, DeviceFile.class)
          .ifPresent(stored -> adoptedIds.putAll(stored.devices()));
    } catch (IOException | RuntimeException e) {
      LOG.warn("Ignoring {}; the broker's discovery documents replace it: {}", file, e.toString());
    }
  }

  /** Records a discovery document from the broker, unless it is another program's. Thread-safe. */
  void recordDiscovery(byte[] payload) {
    try {
      JsonNode device = Json.MAPPER.readTree(payload).path("device");
      String deviceId = device.path("identifiers").path(0).asText();
      if (deviceId.matches(PREFIX + "\\d+")) {
        namesByDeviceId.put(deviceId, device.path("name").asText());
      }
    } catch (IOException e) {
      LOG.debug("Ignoring a discovery document that is not JSON", e);
    }
  }

  /** Returns the device ids under which the broker knows {@code agent}, and forgets them. */
  List<String> takeDiscoveredIds(AgentConfig agent) {
    String name = EntityGroup.formatName(agent);
    List<String> ids =
        namesByDeviceId.entrySet().stream()
            .filter(entry -> entry.getValue().equals(name))
            .map(Map.Entry::getKey)
            .toList();
    ids.forEach(namesByDeviceId::remove);
    return ids;
  }

  /** Of several {@code discoveredIds}, the latest enrollment's is the one that was in use. */
  String chooseId(AgentConfig agent, List<String> discoveredIds) {
    String currentId = adoptedIds.getOrDefault(agent.id(), PREFIX + agent.number());
    String chosenId = discoveredIds.stream().max(NUMBER_ORDER).orElse(currentId);
    if (!chosenId.equals(currentId)) {
      adoptedIds.put(agent.id(), chosenId);
      try {
        ConfigFiles.writeFile(file, new DeviceFile(ConfigFiles.VERSION, adoptedIds));
      } catch (IOException e) {
        LOG.warn("Cannot store the MQTT device ids in {}: {}", file, e.toString());
      }
    }
    return chosenId;
  }
}
