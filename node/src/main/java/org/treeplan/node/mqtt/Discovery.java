package org.treeplan.node.mqtt;

import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListSet;
import org.treeplan.node.config.AgentConfig;
import org.treeplan.node.config.MqttConfig;
import org.treeplan.node.devices.DeviceState;

/**
 * Keeps the broker's retained discovery documents equal to the agents' entities. It learns of
 * outdated documents from the broker, so it also deletes those of a device that was removed while
 * there was no connection. Confined to one thread.
 */
final class Discovery {
  private final BrokerConnection broker;
  private final MqttConfig config;
  private final String availabilityTopic;
  private final DeviceIds deviceIds;
  private final CompletableFuture<?> subscriptions;
  private final Map<Integer, String> groupIdsByAgent = new HashMap<>();
  private final Map<String, Set<Entity>> publishedEntitiesByGroupId = new HashMap<>();

  /** The groups of described devices that the broker has. The client's thread also writes it. */
  private final NavigableSet<String> retainedGroupIds = new ConcurrentSkipListSet<>();

  Discovery(
      BrokerConnection broker, MqttConfig config, String availabilityTopic, Path dataDirectory) {
    this.broker = broker;
    this.config = config;
    this.availabilityTopic = availabilityTopic;
    deviceIds = new DeviceIds(dataDirectory);
    subscriptions =
        CompletableFuture.allOf(
            broker.subscribeTopic(
                Entity.PLANNED_POWER.getDiscoveryTopic("+", config.discoveryPrefix()),
                message -> deviceIds.recordDiscovery(message.payload())),
            broker.subscribeTopic(
                Entity.DISPATCHING.getDiscoveryTopic("+", config.discoveryPrefix()),
                this::recordDeviceGroup));
  }

  /** Returns whether the broker has answered the subscriptions to its retained documents. */
  boolean isSubscribed() {
    return subscriptions.isDone();
  }

  /** Publishes the agents' own entities, and makes {@link #updateDevices} publish all of its. */
  void publishAgents(List<AgentConfig> agents) {
    publishedEntitiesByGroupId.clear();
    for (AgentConfig agent : agents) {
      List<String> discoveredIds = deviceIds.takeDiscoveredIds(agent);
      String id = deviceIds.chooseId(agent, discoveredIds);
      groupIdsByAgent.put(agent.number(), id);
      publishGroup(
          EntityGroup.ofAgent(agent, id, Entity.listAgentEntities(config.acceptsCommands())),
          Entity.AGENT_ENTITIES);
      for (String earlierId : discoveredIds) {
        if (!earlierId.equals(id)) {
          deleteDeviceGroups(earlierId, Set.of());
          Entity.AGENT_ENTITIES.forEach(entity -> deleteDocument(entity, earlierId));
        }
      }
    }
  }

  /** Returns whether it has published an entity. */
  boolean updateDevices(AgentConfig agent, List<DeviceState> devices) {
    String agentGroupId = groupIdsByAgent.get(agent.number());
    if (agentGroupId == null) {
      return false;
    }
    var groups = new HashMap<String, EntityGroup>();
    for (DeviceState device : devices) {
      Set<Entity> entities =
          Entity.listDeviceEntities(device.description(), config.acceptsCommands());
      if (!entities.isEmpty()) {
        EntityGroup group = EntityGroup.ofDevice(agent, agentGroupId, device.name(), entities);
        groups.put(group.id(), group);
      }
    }
    deleteDeviceGroups(agentGroupId, groups.keySet());
    boolean hasPublished = false;
    for (EntityGroup group : groups.values()) {
      if (!group.entities().equals(publishedEntitiesByGroupId.put(group.id(), group.entities()))) {
        publishGroup(group, Entity.DEVICE_ENTITIES);
        retainedGroupIds.add(group.id());
        hasPublished = true;
      }
    }
    return hasPublished;
  }

  private void recordDeviceGroup(BrokerConnection.Message message) {
    String[] levels = message.topic().split("/", -1);
    String groupId = levels[levels.length - 3];
    if (message.payload().length > 0 && groupId.startsWith(DeviceIds.PREFIX)) {
      retainedGroupIds.add(groupId);
    }
  }

  /** Deletes those of {@code possibleEntities} that the group does not have. */
  private void publishGroup(EntityGroup group, Set<Entity> possibleEntities) {
    for (Entity entity : possibleEntities) {
      if (group.entities().contains(entity)) {
        broker.publishMessage(
            entity.getDiscoveryTopic(group.id(), config.discoveryPrefix()),
            entity.formatDiscovery(group, availabilityTopic),
            true);
      } else {
        deleteDocument(entity, group.id());
      }
    }
  }

  /** The marker goes last, so that an interrupted deletion is repeated after reconnecting. */
  private void deleteDeviceGroups(String agentGroupId, Set<String> keptIds) {
    String prefix = agentGroupId + EntityGroup.ID_SEPARATOR;
    for (String id : retainedGroupIds.subSet(prefix, prefix + Character.MAX_VALUE)) {
      if (!keptIds.contains(id)) {
        retainedGroupIds.remove(id);
        publishedEntitiesByGroupId.remove(id);
        Entity.DEVICE_ENTITIES.stream()
            .filter(entity -> entity != Entity.DISPATCHING)
            .forEach(entity -> deleteDocument(entity, id));
        deleteDocument(Entity.DISPATCHING, id);
      }
    }
  }

  private void deleteDocument(Entity entity, String groupId) {
    broker.deleteRetainedMessage(entity.getDiscoveryTopic(groupId, config.discoveryPrefix()));
  }
}
