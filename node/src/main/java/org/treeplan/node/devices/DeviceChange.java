package org.treeplan.node.devices;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;

/** The content of an entry of a {@link DeviceLog}. The names are a stored format. */
@JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "kind")
@JsonSubTypes({
  @JsonSubTypes.Type(value = DeviceChange.Description.class, name = "description"),
  @JsonSubTypes.Type(value = DeviceChange.Deletion.class, name = "deletion"),
  @JsonSubTypes.Type(value = DeviceChange.Event.class, name = "event"),
  @JsonSubTypes.Type(value = DeviceChange.Report.class, name = "report"),
  @JsonSubTypes.Type(value = DeviceChange.Undelivered.class, name = "undelivered"),
  @JsonSubTypes.Type(value = DeviceChange.Checkpoint.class, name = "checkpoint")
})
public sealed interface DeviceChange {
  /** Adds the device, or edits it if it has the same type. */
  record Description(int number, DeviceDescription description) implements DeviceChange {}

  /** Removes the device. */
  record Deletion() implements DeviceChange {}

  /**
   * A member's event.
   *
   * @param lackingWattMinutes for {@code charge_now}, what its session lacked by the instruction
   * @param hasCharger whether a charger detected the car then, and so would have logged a departure
   */
  record Event(DeviceEvent event, long lackingWattMinutes, boolean hasCharger)
      implements DeviceChange {}

  /** A charger's observation. */
  record Report(ChargerReport report) implements DeviceChange {}

  /** A time in which the device has not carried out its instruction. */
  record Undelivered(TimeRange range) implements DeviceChange {}

  /** Stands for the device's earlier entries, except for its latest description or deletion. */
  record Checkpoint(DeviceProgress progress) implements DeviceChange {}
}
