package org.treeplan.node.mqtt;

import java.time.ZonedDateTime;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.treeplan.node.config.AgentConfig;
import org.treeplan.node.devices.DeviceEvent;
import org.treeplan.node.devices.DeviceState;
import org.treeplan.node.devices.DeviceState.SessionState;
import org.treeplan.node.hostapi.InstructionReader;
import org.treeplan.node.hostapi.InstructionReader.InstructionView;
import org.treeplan.node.hostapi.SelectedPlan;
import org.treeplan.node.hostapi.Slot;
import org.treeplan.node.http.Json;
import org.treeplan.protocol.runtime.RefusedException;

/**
 * The current payloads of entities, by topic. An entity without a value is unavailable. A value
 * precedes its availability, so that no older value becomes available.
 */
final class EntityStates {
  /** Home Assistant reads these as the absence of a state. */
  private static final Set<String> RESERVED_STATES = Set.of("None", "unknown", "unavailable");

  /** Omits the remaining energy, which would change with every poll. */
  private record TargetAttributes(double shortfallKwh, DeviceEvent.@Nullable Type event) {}

  private final String baseTopic;
  private final Map<String, String> payloadsByTopic = new LinkedHashMap<>();

  private EntityStates(String baseTopic) {
    this.baseTopic = baseTopic;
  }

  static Map<String, String> readPayloads(
      AgentConfig agent, InstructionReader instructions, boolean isConnected) {
    var states = new EntityStates(Topics.getAgentTopic(agent));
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
      EnumSet.range(Entity.PLANNED_POWER, Entity.TOMORROW_FINAL)
          .forEach(entity -> states.putState(entity, Optional.empty()));
    }
    return states.payloadsByTopic;
  }

  static Map<String, String> formatCommand(AgentConfig agent, CommandQueue.Result result) {
    var states = new EntityStates(Topics.getAgentTopic(agent));
    states.putAttributes(Entity.LAST_COMMAND, result);
    states.putState(Entity.LAST_COMMAND, Optional.of(result.status()));
    return states.payloadsByTopic;
  }

  /** Without {@code isKnown}, the device's instruction cannot be read now. */
  static Map<String, String> formatDevice(
      AgentConfig agent, DeviceState device, boolean acceptsCommands, boolean isKnown) {
    var states = new EntityStates(Topics.getDeviceTopic(agent, device.name()));
    Optional<Integer> watts = Optional.ofNullable(isKnown ? device.powerWatts() : null);
    Optional<SessionState> session = Optional.ofNullable(isKnown ? device.session() : null);
    for (Entity entity : Entity.listDeviceEntities(device.description(), acceptsCommands)) {
      switch (entity) {
        case DISPATCHING -> {
          states.putAttributes(entity, Map.of("planned_dispatches", device.plannedDispatches()));
          states.putState(entity, watts.map(value -> formatBoolean(value > 0)));
        }
        case POWER -> states.putState(entity, watts.map(Object::toString));
        case CHARGE_TARGET -> {
          session.ifPresent(
              value ->
                  states.putAttributes(
                      entity, new TargetAttributes(value.shortfallKwh(), value.event())));
          states.putState(entity, session.map(value -> formatKwh(value.energyKwh())));
        }
        case CHARGE_REMAINING ->
            states.putState(entity, session.map(value -> formatKwh(value.remainingKwh())));
        case TARGET_TIME -> states.putState(entity, session.map(value -> value.end().toString()));
        default -> states.putAvailability(entity, isKnown);
      }
    }
    return states.payloadsByTopic;
  }

  private void putPlan(Entity entity, Optional<InstructionView> instruction) {
    instruction.ifPresent(view -> putAttributes(entity, view));
    putState(entity, instruction.map(view -> formatPlanName(view.plan())));
  }

  private void putAttributes(Entity entity, Object attributes) {
    payloadsByTopic.put(entity.getTopic(baseTopic, Entity.ATTRIBUTES), Json.format(attributes));
  }

  private void putState(Entity entity, Optional<String> state) {
    state.ifPresent(value -> payloadsByTopic.put(entity.getTopic(baseTopic, Entity.STATE), value));
    putAvailability(entity, state.isPresent());
  }

  private void putAvailability(Entity entity, boolean isAvailable) {
    payloadsByTopic.put(
        entity.getTopic(baseTopic, Entity.AVAILABILITY),
        isAvailable ? Entity.ONLINE : Entity.OFFLINE);
  }

  private static String formatPlanName(SelectedPlan plan) {
    String id = plan.id();
    return id == null || id.isEmpty() || RESERVED_STATES.contains(id.strip())
        ? "plan " + plan.planIndex()
        : id;
  }

  /** Home Assistant records every change, so a charge should not change the state every poll. */
  private static String formatKwh(double kwh) {
    return String.format(Locale.ROOT, "%.1f", kwh);
  }

  private static String formatBoolean(boolean value) {
    return value ? "ON" : "OFF";
  }
}
