package org.treeplan.node.devices;

import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.IntStream;
import org.treeplan.core.calendar.DeliveryDay;
import org.treeplan.core.calendar.Horizon;
import org.treeplan.core.devices.EnergyTask;
import org.treeplan.core.devices.PausableTask;
import org.treeplan.core.devices.Task;

/**
 * What a home's devices must do in the plans of one date. A date owns the sessions that start on
 * it, until the end of its lookahead. Energy that does not fit by then goes to the next date.
 *
 * @param setpointNames by the device index of a task
 * @param baseWatts the other load in each minute of the plans
 */
public record DayTasks(
    DeliveryDay day, List<String> setpointNames, List<Task> tasks, int[] baseWatts) {
  /**
   * The part of a window, at its start or its end, that an adjacent date's explicit plans control.
   */
  public record ExplicitPeriod(Instant start, Instant end, long wattMinutes) {}

  /** Reads the home's instructions. */
  public interface Deliveries {
    /** Returns the energy that {@code device} has been told to draw in a period. */
    long sumWattMinutes(Device device, Instant from, Instant to);

    /**
     * Empty unless explicit plans run {@code device} in the period, or replace its runs there.
     *
     * @param isEvent whether an event asks for the period, which a mere replacement does not cancel
     */
    Optional<ExplicitPeriod> findExplicitPeriod(
        Device device, Instant from, Instant to, boolean isEvent);
  }

  /** {@code now} is the whole minute from which plans can change. */
  public static DayTasks create(
      HomeDevices home, DeliveryDay day, Instant now, Deliveries deliveries) {
    Horizon horizon = createHorizon(day);
    int[] slotWatts = Horizon.fitValues(home.computeBaseWatts(day), horizon.mapToDaySlots());
    int[] baseWatts =
        IntStream.range(0, toMinute(day, horizon.getEnd()))
            .map(minute -> slotWatts[60 * minute / day.slotSeconds()])
            .toArray();
    var names = new ArrayList<String>();
    var tasks = new ArrayList<Task>();
    int midnight = toMinute(day, new Horizon(day, 0).getEnd());
    for (Device device : home.devices()) {
      if (device.description() instanceof HeatPump pump) {
        Instant first =
            deliveries
                .findExplicitPeriod(device, day.getStart(), toInstant(day, midnight), false)
                .map(ExplicitPeriod::end)
                .orElse(day.getStart());
        int start = Math.max(toMinute(day, first), toMinute(day, device.describedAt()));
        if (start < midnight && pump.months().contains(day.date().getMonthValue())) {
          tasks.add(
              new PausableTask(
                  names.size(),
                  start,
                  midnight,
                  pump.powerWatts(),
                  pump.maxPowerWatts(),
                  (int) pump.maxPause().toMinutes(),
                  pump.maxPausesPerDay()));
          device.findSetpointName().ifPresent(names::add);
        }
        // The next date plans the pauses after midnight.
        if (pump.months().contains(day.date().plusDays(1).getMonthValue())) {
          IntStream.range(midnight, baseWatts.length)
              .forEach(minute -> baseWatts[minute] += pump.powerWatts());
        }
      } else {
        for (Session session : device.listSessions(day.date(), day.timeZone())) {
          createTask(names.size(), device, session, horizon, now, deliveries).ifPresent(tasks::add);
        }
        device.findSetpointName().ifPresent(names::add);
      }
    }
    return new DayTasks(day, names, tasks, baseWatts);
  }

  /** Identifies the inputs of the candidates, and is never 0. */
  public long computeDigest() {
    String text = setpointNames + " " + tasks + " " + Arrays.toString(baseWatts);
    return UUID.nameUUIDFromBytes(text.getBytes(StandardCharsets.UTF_8)).getLeastSignificantBits();
  }

  /** Returns where a device's setpoint ends. After that a heat pump is uncontrolled, not off. */
  public int getSetpointEnd(int device) {
    return tasks.stream()
        .filter(task -> task.device() == device && task instanceof PausableTask)
        .mapToInt(Task::endMinute)
        .findFirst()
        .orElse(baseWatts.length);
  }

  /**
   * Returns what a device has drawn before a date's first plans: only a heat pump runs by itself.
   */
  public int getUnplannedWatts(int device, int minute) {
    for (Task task : tasks) {
      if (task instanceof PausableTask pump
          && pump.device() == device
          && minute >= pump.startMinute()) {
        return pump.watts();
      }
    }
    return 0;
  }

  /** Returns the setpoint in the middle of each minute of the plans. */
  public int[] toSchedule(List<Dispatch> dispatches) {
    int[] schedule = new int[baseWatts.length];
    for (Dispatch dispatch : dispatches) {
      Arrays.fill(schedule, toIndex(dispatch.start()), toIndex(dispatch.end()), dispatch.watts());
    }
    return schedule;
  }

  /** Returns the minute of {@code time}, or the nearest bound of the plans. */
  public int toIndex(Instant time) {
    return Math.max(0, Math.min(baseWatts.length, toMinute(day, time.plusSeconds(29))));
  }

  private static Optional<Task> createTask(
      int index,
      Device device,
      Session session,
      Horizon horizon,
      Instant now,
      Deliveries deliveries) {
    DeviceDescription description = device.description();
    DeliveryDay day = horizon.day();
    int maxWatts = description.computeMaxWatts();
    int start = toMinute(day, session.start());
    int end = Math.min(toMinute(day, session.end()), toMinute(day, horizon.getEnd()));
    long wattMinutes = session.wattMinutes();
    if (start < 0) {
      var previous = new DeliveryDay(day.date().minusDays(1), day.timeZone(), day.slotSeconds());
      Instant nightEnd = createHorizon(previous).getEnd();
      start = toMinute(day, nightEnd);
      wattMinutes = start < end ? computeRest(device, session, nightEnd, now, deliveries) : 0;
    }
    Optional<ExplicitPeriod> explicit =
        start < end
            ? deliveries.findExplicitPeriod(
                device, toInstant(day, start), toInstant(day, end), session.event() != null)
            : Optional.empty();
    if (explicit.isPresent()) {
      ExplicitPeriod period = explicit.get();
      boolean hasRun = description instanceof Appliance && period.wattMinutes() > 0;
      wattMinutes = hasRun ? 0 : wattMinutes - period.wattMinutes();
      if (toMinute(day, period.start()) <= start) {
        start = toMinute(day, period.end().plusSeconds(59));
      } else {
        end = toMinute(day, period.start());
      }
    }
    if (wattMinutes <= 0
        || start >= end
        || LocalDate.ofInstant(session.start(), day.timeZone()).isAfter(day.date())) {
      return Optional.empty();
    }
    int minWatts = description instanceof Car car ? car.minPowerWatts() : maxWatts;
    EnergyTask.Mode mode =
        description instanceof Car
            ? EnergyTask.Mode.INTERRUPTIBLE
            : EnergyTask.Mode.UNINTERRUPTIBLE;
    return Optional.of(
        new EnergyTask(
            index,
            start,
            end,
            wattMinutes,
            minWatts,
            maxWatts,
            session.event() == DeviceEvent.Type.CHARGE_NOW ? EnergyTask.Mode.IMMEDIATE : mode));
  }

  /** Returns the energy that earlier dates can no longer deliver by {@code nightEnd}. */
  private static long computeRest(
      Device device, Session session, Instant nightEnd, Instant now, Deliveries deliveries) {
    Instant first =
        Collections.min(List.of(nightEnd, Collections.max(List.of(session.start(), now))));
    long delivered = deliveries.sumWattMinutes(device, session.start(), first);
    long capacity =
        device.description().computeMaxWatts() * Duration.between(first, nightEnd).toMinutes();
    long rest = session.wattMinutes() - delivered - capacity;
    if (device.description() instanceof Appliance) {
      return rest > 0 && delivered == 0 ? session.wattMinutes() : 0;
    }
    return rest;
  }

  private static Horizon createHorizon(DeliveryDay day) {
    return Horizon.ofHours(day, Horizon.DEFAULT_LOOKAHEAD_HOURS);
  }

  private static Instant toInstant(DeliveryDay day, int minute) {
    return day.getStart().plusSeconds(60L * minute);
  }

  private static int toMinute(DeliveryDay day, Instant time) {
    long minutes = Math.floorDiv(Duration.between(day.getStart(), time).toSeconds(), 60);
    return (int) Math.max(Integer.MIN_VALUE / 2, Math.min(Integer.MAX_VALUE / 2, minutes));
  }
}
