package org.treeplan.node.hostapi;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZonedDateTime;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import org.treeplan.node.config.AgentConfig;
import org.treeplan.node.hostapi.InstructionReader.InstructionView;
import org.treeplan.node.http.Json;
import org.treeplan.node.mqtt.TestEntities;

/** Checks that the instruction, the schedule, MQTT and the page's data agree. */
record ViewChecker(AgentConfig agent, InstructionReader reader, HomeSchedule schedule) {
  /** Checks that MQTT's payloads are those that were seen earlier under the same stamp. */
  void checkStamp(Map<ChangeStamp, List<String>> payloadsByStamp, List<String> history) {
    ChangeStamp stamp = ChangeStamp.create(schedule, agent);
    List<String> payloads = List.copyOf(TestEntities.readPayloads(agent, reader));
    // The clock runs, and may pass a minute during the read.
    if (stamp.equals(ChangeStamp.create(schedule, agent))) {
      assertThat(payloadsByStamp.computeIfAbsent(stamp, unused -> payloads))
          .as("%s", history)
          .isEqualTo(payloads);
    }
  }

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
        DayViews.Day page = new DayViews(reader, schedule).describeDay(agent, date.toString());
        Instant start = instruction.plan().start().toInstant();
        assertThat(slots)
            .as("%s", history)
            .allMatch(
                slot ->
                    slot.watts()
                        == instruction.plan()
                            .values()[
                            (int) Duration.between(start, slot.start()).toSeconds() / 900]);
        assertThat(payloads).as("%s", history).contains(Json.format(instruction));
        assertThat(Json.format(page.instruction()))
            .as("%s", history)
            .isEqualTo(Json.format(instruction));
        assertThat(page.slots().subList(0, slots.size())).as("%s", history).isEqualTo(slots);
      }
    }
  }
}
