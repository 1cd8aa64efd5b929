package org.treeplan.node.devices;

import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.treeplan.core.calendar.DeliveryDay;
import org.treeplan.core.calendar.Horizon;
import org.treeplan.core.devices.EnergyTask;
import org.treeplan.core.devices.PausableTask;
import org.treeplan.core.devices.Task;
import org.treeplan.node.devices.DeviceNeeds.Need;
import org.treeplan.node.devices.DeviceProgress.ImmediateCharge;

/**
 * What a home's devices must do in the plans of one date. A date owns the sessions that start on
 * it, until the end of its lookahead. Energy that does not fit by then goes to the next date.
 *
 * @param setpointNames by the device index of a task
 * @param baseWatts the other load in each minute of the plans
 * @param origins for the task of a session, when that session would first have started
 * @param digest identifies the inputs of the candidates, and is positive. It does not change while
 *     time passes and the devices draw what they are told
 */
public record DayTasks(
    DeliveryDay day,
    List<String> setpointNames,
    List<Task> tasks,
    int[] baseWatts,
    Map<Task, Instant> origins,
    long digest) {
  /**
   * The part of a window, at its start or its end, that an adjacent date's explicit plans control.
   *
   * @param wattMinutes what those have yet to deliver in it
   */
  public record ExplicitPeriod(Instant start, Instant end, long wattMinutes) {}

  /** Reads the instructions of the date, and of those around it. */
  public interface Deliveries extends DeviceNeeds.Instructions {
    /**
     * Empty unless explicit plans run {@code device} in the period, or replace its runs there.
     *
     * @param isEvent whether an event asks for the period, which a mere replacement does not cancel
     */
    Optional<ExplicitPeriod> findExplicitPeriod(
        Device device, Instant from, Instant to, boolean isEvent);

    /** Identifies the adjacent dates' explicit instructions. */
    List<Long> listExplicitIds();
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
    var origins = new HashMap<Task, Instant>();
    var inputs = new ArrayList<Object>(deliveries.listExplicitIds());
    int midnight = toMinute(day, new Horizon(day, 0).getEnd());
    for (Device device : home.devices()) {
      if (device.description() instanceof HeatPump pump) {
        Instant first =
            deliveries
                .findExplicitPeriod(device, day.getStart(), toInstant(day, midnight), false)
                .map(ExplicitPeriod::end)
                .orElse(day.getStart());
        int start = Math.max(toMinute(day, first), toMinute(day, device.progress().describedAt()));
        if (start < midnight && pump.months().contains(day.date().getMonthValue())) {
          int pauseMinutes = (int) pump.maxPause().toMinutes();
          tasks.add(
              new PausableTask(
                  names.size(),
                  start,
                  midnight,
                  pump.powerWatts(),
                  pump.maxPowerWatts(),
                  pauseMinutes,
                  pump.maxPausesPerDay()));
          device.findSetpointName().ifPresent(names::add);
          Collections.addAll(
              inputs,
              start,
              pump.powerWatts(),
              pump.maxPowerWatts(),
              pauseMinutes,
              pump.maxPausesPerDay());
        }
        // The next date plans the pauses after midnight.
        if (pump.months().contains(day.date().plusDays(1).getMonthValue())) {
          IntStream.range(midnight, baseWatts.length)
              .forEach(minute -> baseWatts[minute] += pump.powerWatts());
        }
      } else if (device.findSetpointName().isPresent()) {
        var needs = new DeviceNeeds(device, now, day.timeZone(), deliveries);
        for (Need need : needs.listNeeds(day.date())) {
          createTask(names.size(), device, need, horizon, now, deliveries)
              .ifPresent(
                  task -> {
                    tasks.add(task);
                    origins.put(task, need.origin());
                  });
        }
        device.findSetpointName().ifPresent(names::add);
        inputs.addAll(listInputs(needs, horizon));
      }
    }
    String text = names + " " + inputs + " " + Arrays.toString(baseWatts);
    long hash =
        UUID.nameUUIDFromBytes(text.getBytes(StandardCharsets.UTF_8)).getLeastSignificantBits();
    return new DayTasks(day, names, tasks, baseWatts, origins, (hash & Long.MAX_VALUE) | 1);
  }

  /** Returns the numbers that a device's tasks and its load in the lookahead depend on. */
  private static List<Object> listInputs(DeviceNeeds needs, Horizon horizon) {
    DeviceDescription description = needs.device().description();
    var inputs =
        new ArrayList<Object>(List.of(description.computeMaxWatts(), getMinWatts(description)));
    DeliveryDay day = horizon.day();
    var previous = new DeliveryDay(day.date().minusDays(1), day.timeZone(), day.slotSeconds());
    BiPredicate<Instant, Instant> isPlanned =
        (start, end) ->
            start.isBefore(horizon.getEnd())
                && (!start.isBefore(day.getStart())
                    || end.isAfter(createHorizon(previous).getEnd()));
    for (Session session : needs.listSessions(day.date())) {
      if (session.expectsEnergy() && isPlanned.test(session.start(), session.end())) {
        Stream.of(session.countedFrom(), session.start(), session.end())
            .forEach(time -> inputs.add(time.getEpochSecond()));
        inputs.add(session.wattMinutes());
      }
    }
    ImmediateCharge charge = needs.device().progress().immediate();
    if (charge != null && isPlanned.test(charge.start(), charge.end())) {
      Collections.addAll(inputs, charge.start().getEpochSecond(), charge.end().getEpochSecond());
    }
    return inputs;
  }

  public Instant getOrigin(Task task) {
    return Objects.requireNonNull(origins.get(task));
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
  public int[] createUnplannedSchedule(int device) {
    int[] schedule = new int[getSetpointEnd(device)];
    for (Task task : tasks) {
      if (task instanceof PausableTask pump && pump.device() == device) {
        Arrays.fill(schedule, pump.startMinute(), schedule.length, pump.watts());
      }
    }
    return schedule;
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

  /**
   * A need without energy has a task too, which an instruction that still runs does not complete.
   */
  private static Optional<Task> createTask(
      int index, Device device, Need need, Horizon horizon, Instant now, Deliveries deliveries) {
    DeviceDescription description = device.description();
    DeliveryDay day = horizon.day();
    int maxWatts = description.computeMaxWatts();
    int start = toMinute(day, need.range().start());
    int end = Math.min(toMinute(day, need.range().end()), toMinute(day, horizon.getEnd()));
    int nowMinute = toMinute(day, now);
    long wattMinutes = need.wattMinutes();
    boolean isWholeRun = description instanceof Appliance && !need.isImmediate();
    if (need.date().isBefore(day.date())) {
      var previous = new DeliveryDay(day.date().minusDays(1), day.timeZone(), day.slotSeconds());
      int nightEnd = toMinute(day, createHorizon(previous).getEnd());
      long rest = wattMinutes - maxWatts * Math.max(0L, nightEnd - Math.max(start, nowMinute));
      wattMinutes = isWholeRun && rest > 0 ? wattMinutes : rest;
      start = Math.max(start, nightEnd);
    }
    if (need.date().isAfter(day.date()) || start >= end) {
      return Optional.empty();
    }
    Optional<ExplicitPeriod> explicit =
        deliveries.findExplicitPeriod(
            device, toInstant(day, start), toInstant(day, end), need.isEvent());
    if (explicit.isPresent()) {
      ExplicitPeriod period = explicit.get();
      if (!need.isImmediate() && period.wattMinutes() > 0) {
        wattMinutes = isWholeRun ? 0 : wattMinutes - period.wattMinutes();
      }
      if (toMinute(day, period.start()) <= start) {
        start = toMinute(day, period.end().plusSeconds(59));
      } else {
        end = toMinute(day, period.start());
      }
    }
    start = Math.max(start, nowMinute);
    EnergyTask.Mode mode =
        isWholeRun ? EnergyTask.Mode.UNINTERRUPTIBLE : EnergyTask.Mode.INTERRUPTIBLE;
    return start >= end
        ? Optional.empty()
        : Optional.of(
            new EnergyTask(
                index,
                start,
                end,
                Math.max(0, wattMinutes),
                getMinWatts(description),
                maxWatts,
                need.isImmediate() ? EnergyTask.Mode.IMMEDIATE : mode));
  }

  private static int getMinWatts(DeviceDescription description) {
    return description instanceof Car car ? car.minPowerWatts() : description.computeMaxWatts();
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
