package org.treeplan.node.devices;

import java.time.Instant;
import java.time.ZoneId;
import java.util.Optional;

/**
 * A described device after the entries of its {@link DeviceLog}. Immutable.
 *
 * @param number is in the name of its setpoint, and is never reused
 */
public record Device(
    String name, int number, DeviceDescription description, DeviceProgress progress) {
  /** Returns the name of the load in plans and in the schedule. A base load has none. */
  public Optional<String> findSetpointName() {
    return description instanceof BaseLoad
        ? Optional.empty()
        : Optional.of("P_deferrable" + number);
  }

  /** Returns whether an arrival has been reported, and no departure since. */
  public boolean isPlugged() {
    return progress.isPlugged();
  }

  /**
   * Returns the device {@code name} after {@code change}; empty while it is not described.
   *
   * @param time the whole minute from which the change applies
   * @throws IllegalArgumentException or a {@code RefusedException} for an event that does not apply
   */
  public static Optional<Device> applyChange(
      String name, Optional<Device> before, DeviceChange change, Instant time, ZoneId zone) {
    if (change instanceof DeviceChange.Description added) {
      return Optional.of(
          before
              .filter(device -> device.description.getClass() == added.description().getClass())
              .map(device -> device.applyEdit(added, time, zone))
              .orElseGet(
                  () ->
                      new Device(
                          name, added.number(), added.description(), DeviceProgress.create(time))));
    }
    return before
        .filter(unused -> !(change instanceof DeviceChange.Deletion))
        .map(
            device ->
                new Device(
                    name,
                    device.number,
                    device.description,
                    device.computeProgress(change, time, zone)));
  }

  private Device applyEdit(DeviceChange.Description edit, Instant time, ZoneId zone) {
    var rules = new EventRules(this, time, zone);
    if (!edit.description().equals(description)) {
      rules.applyEdit(edit.description());
    }
    return new Device(
        name, Math.max(number, edit.number()), edit.description(), rules.getProgress());
  }

  private DeviceProgress computeProgress(DeviceChange change, Instant time, ZoneId zone) {
    var rules = new EventRules(this, time, zone);
    if (change instanceof DeviceChange.Checkpoint checkpoint) {
      return checkpoint.progress();
    } else if (change instanceof DeviceChange.Event event) {
      rules.applyEvent(event);
    } else if (change instanceof DeviceChange.Report report) {
      rules.applyReport(report.report());
    } else if (change instanceof DeviceChange.Undelivered undelivered) {
      rules.addUndelivered(undelivered.range());
    }
    return rules.getProgress();
  }
}
