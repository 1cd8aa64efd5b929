package org.treeplan.node.mqtt;

import java.time.ZonedDateTime;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.treeplan.node.config.AgentConfig;
import org.treeplan.node.hostapi.InstructionReader;
import org.treeplan.node.hostapi.InstructionReader.InstructionView;
import org.treeplan.node.hostapi.SelectedPlan;
import org.treeplan.node.hostapi.Slot;
import org.treeplan.node.http.Json;
import org.treeplan.protocol.runtime.RefusedException;

/** The current payloads of one agent's entities. An entity without a value is unavailable. */
final class EntityStates {
  /** Home Assistant reads these as the absence of a state. */
  private static final Set<String> RESERVED_STATES = Set.of("None", "unknown", "unavailable");

  private final AgentConfig agent;
  private final Map<String, String> payloadsByTopic = new LinkedHashMap<>();

  private EntityStates(AgentConfig agent) {
    this.agent = agent;
  }

  /**
   * Returns the payloads by topic. A value precedes its availability, so that no older value
   * becomes available.
   */
  static Map<String, String> readPayloads(
      AgentConfig agent, InstructionReader instructions, boolean isConnected) {
    var states = new EntityStates(agent);
    states.putState(Entity.CONNECTION, Optional.of(formatBoolean(isConnected)));
    try {
      ZonedDateTime now = instructions.getCurrentTime();
      Optional<Slot> current =
          instructions.listSlots(agent, now).stream()
              .findFirst()
              .filter(slot -> !slot.start().isAfter(now.toInstant()));
      current.ifPresent(slot -> states.putAttributes(Entity.PLANNED_POWER, slot));
      states.putState(Entity.PLANNED_POWER, current.map(slot -> Integer.toString(slot.watts())));
      states.putPlan(Entity.PLAN_TODAY, instructions.findInstruction(agent, now.toLocalDate()));
      Optional<InstructionView> tomorrow =
          instructions.findInstruction(agent, now.toLocalDate().plusDays(1));
      states.putPlan(Entity.PLAN_TOMORROW, tomorrow);
      states.putState(Entity.TOMORROW_FINAL, tomorrow.map(view -> formatBoolean(view.isFinal())));
    } catch (RefusedException wrongSecret) {
      EnumSet.complementOf(EnumSet.of(Entity.CONNECTION))
          .forEach(entity -> states.putState(entity, Optional.empty()));
    }
    return states.payloadsByTopic;
  }

  private void putPlan(Entity entity, Optional<InstructionView> instruction) {
    instruction.ifPresent(view -> putAttributes(entity, view));
    putState(entity, instruction.map(view -> formatPlanName(view.plan())));
  }

  private void putAttributes(Entity entity, Object attributes) {
    payloadsByTopic.put(entity.getTopic(agent, Entity.ATTRIBUTES), Json.format(attributes));
  }

  private void putState(Entity entity, Optional<String> state) {
    state.ifPresent(value -> payloadsByTopic.put(entity.getTopic(agent, Entity.STATE), value));
    payloadsByTopic.put(
        entity.getTopic(agent, Entity.AVAILABILITY),
        state.isPresent() ? Entity.ONLINE : Entity.OFFLINE);
  }

  private static String formatPlanName(SelectedPlan plan) {
    String id = plan.id();
    return id == null || id.isEmpty() || RESERVED_STATES.contains(id.strip())
        ? "plan " + plan.planIndex()
        : id;
  }

  private static String formatBoolean(boolean value) {
    return value ? "ON" : "OFF";
  }
}
