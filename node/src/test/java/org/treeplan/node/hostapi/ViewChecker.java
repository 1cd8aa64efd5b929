package org.treeplan.node.hostapi;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.LocalDate;
import java.time.ZonedDateTime;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import org.treeplan.node.config.AgentConfig;
import org.treeplan.node.hostapi.InstructionReader.InstructionView;
import org.treeplan.node.http.Json;
import org.treeplan.node.mqtt.TestEntities;
import org.treeplan.node.plans.PlanStore;

/** Checks that the instruction, the schedule, MQTT and the page's data agree. */
record ViewChecker(AgentConfig agent, InstructionReader reader, PlanStore store) {
  void checkViews(List<String> history) {
    ZonedDateTime now = reader.getCurrentTime();
    Collection<String> payloads = TestEntities.readPayloads(agent, reader);
    reader.listSlots(agent, now.toLocalDate()).stream()
        .filter(
            slot -> !slot.start().isAfter(now.toInstant()) && slot.end().isAfter(now.toInstant()))
        .forEach(slot -> assertThat(payloads).as("%s", history).contains(Json.format(slot)));
    for (LocalDate date : List.of(now.toLocalDate(), now.toLocalDate().plusDays(1))) {
      for (InstructionView instruction : reader.findInstruction(agent, date).stream().toList()) {
        List<Slot> slots = reader.listSlots(agent, date);
        DayViews.Day page = new DayViews(reader, store).describeDay(agent, date.toString());
        assertThat(slots.stream().mapToInt(Slot::watts).toArray())
            .as("%s", history)
            .isEqualTo(Arrays.copyOf(instruction.plan().values(), slots.size()));
        assertThat(payloads).as("%s", history).contains(Json.format(instruction));
        assertThat(Json.format(page.instruction()))
            .as("%s", history)
            .isEqualTo(Json.format(instruction));
        assertThat(page.slots().subList(0, slots.size())).as("%s", history).isEqualTo(slots);
      }
    }
  }
}
