package org.treeplan.node.devices;

import java.time.LocalDate;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.treeplan.core.calendar.DeliveryDay;
import org.treeplan.core.calendar.StandardProfile;
import org.treeplan.core.validation.Arguments;

/**
 * All that a home has stated about its devices. Immutable. Changes throw an {@link
 * IllegalArgumentException} for bad input.
 *
 * @param nextNumber of the next new device
 * @param forecasts by date, the power that no setpoint controls, per slot from midnight on
 */
public record HomeDevices(int nextNumber, DeviceLog log, Map<LocalDate, List<Integer>> forecasts) {
  /** Keeps an instruction's payload below 12 KiB. */
  private static final int MAX_DEVICE_COUNT = 12;

  private static final double MICROWATTS_PER_WATT = 1e6;

  /** Returns the devices in the order of their setpoints. */
  public List<Device> devices() {
    return log.getDevices();
  }

  public Optional<Device> findDevice(String name) {
    return devices().stream().filter(device -> device.name().equals(name)).findFirst();
  }

  /** Returns the change that adds or edits a device. One that keeps its type keeps its setpoint. */
  public DeviceChange createChange(String name, DeviceDescription description) {
    if (!name.matches("[a-z0-9][a-z0-9_-]{0,31}")) {
      throw new IllegalArgumentException(
          "the name must have 1 to 32 of the characters a-z, 0-9, _ and -, and start with a letter or digit");
    }
    Optional<Device> known = findDevice(name);
    if (known.isEmpty()) {
      Arguments.requireRange("the number of devices", devices().size() + 1L, 1, MAX_DEVICE_COUNT);
    }
    return new DeviceChange.Description(
        known
            .filter(device -> device.description().getClass() == description.getClass())
            .map(Device::number)
            .orElse(nextNumber),
        description);
  }

  public HomeDevices withLog(DeviceLog other) {
    return new HomeDevices(other.computeFreeNumber(nextNumber), other, forecasts);
  }

  /** Sets the forecast of {@code date}, or removes it, and drops those before {@code firstDate}. */
  public HomeDevices withForecast(LocalDate date, Optional<int[]> watts, LocalDate firstDate) {
    var changed = new TreeMap<>(forecasts);
    changed.remove(date);
    watts.ifPresent(values -> changed.put(date, Arrays.stream(values).boxed().toList()));
    changed.headMap(firstDate).clear();
    return new HomeDevices(nextNumber, log, changed);
  }

  /**
   * Returns the forecast, or else the scaled standard profile, for at least the slots of {@code
   * day}.
   */
  public int[] computeBaseWatts(DeliveryDay day) {
    List<Integer> forecast = forecasts.get(day.date());
    return forecast == null
        ? computeProfileWatts(day)
        : forecast.stream().mapToInt(Integer::intValue).toArray();
  }

  /** Throws if the devices, all at once, could exceed {@code limitWatts} on {@code day}. */
  public void requirePowerLimit(DeliveryDay day, int limitWatts) {
    long watts =
        devices().stream().mapToLong(device -> device.description().computeMaxWatts()).sum()
            + Arrays.stream(computeProfileWatts(day)).max().orElseThrow();
    if (watts > limitWatts) {
      throw new IllegalArgumentException(
          "the devices and the base load can draw %s W at once, expected at most the power_limit_watts of %s"
              .formatted(watts, limitWatts));
    }
  }

  private int[] computeProfileWatts(DeliveryDay day) {
    double dailyKwh =
        devices().stream()
            .map(Device::description)
            .filter(BaseLoad.class::isInstance)
            .map(description -> ((BaseLoad) description).dailyKwh())
            .reduce(Double::sum)
            .orElse(BaseLoad.DEFAULT.dailyKwh());
    return Arrays.stream(StandardProfile.createShape(day))
        .map(shape -> (int) Math.round(shape * 1000.0 * dailyKwh / MICROWATTS_PER_WATT))
        .toArray();
  }
}
