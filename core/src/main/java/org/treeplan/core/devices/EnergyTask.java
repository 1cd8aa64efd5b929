package org.treeplan.core.devices;

import java.util.Arrays;
import java.util.BitSet;
import java.util.Optional;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * Energy that a device takes in one run of constant power. A run lasts whole minutes, so it may
 * exceed the energy by less than one minute's. If the window is too short, it is used in full.
 */
public record EnergyTask(
    int device,
    int startMinute,
    int endMinute,
    long wattMinutes,
    int minWatts,
    int maxWatts,
    Mode mode)
    implements Task {

  /** When the device may run. */
  public enum Mode {
    /** At any time. A revision may interrupt it, as a car. */
    INTERRUPTIBLE,
    /** At any time, but whole or not at all, as a dishwasher. */
    UNINTERRUPTIBLE,
    /** At once, at its highest power. */
    IMMEDIATE
  }

  /** Returns the energy that the record before {@code nowMinute} lacks. */
  public long computeLackingWattMinutes(int[] schedule, int nowMinute) {
    return Math.max(0, wattMinutes - sumWatts(schedule, startMinute, getFirstMinute(nowMinute)));
  }

  @Override
  public boolean isCompletedBy(int[] schedule, int nowMinute) {
    int first = getFirstMinute(nowMinute);
    long needed = computeNeededWattMinutes(schedule, nowMinute);
    long excess = sumWatts(schedule, first, endMinute) - needed;
    return excess >= 0
        && excess < maxWatts
        && Arrays.stream(schedule, first, endMinute)
            .allMatch(watts -> watts == 0 || (watts >= minWatts && watts <= maxWatts))
        && (mode != Mode.IMMEDIATE
            || Arrays.stream(schedule, first, first + divideUp(needed, maxWatts))
                .allMatch(watts -> watts == maxWatts));
  }

  @Override
  public void writeEarliest(int[] schedule, int nowMinute) {
    int first = getFirstMinute(nowMinute);
    int minutes = divideUp(computeNeededWattMinutes(schedule, nowMinute), maxWatts);
    Arrays.fill(schedule, first, first + minutes, maxWatts);
  }

  @Override
  public void writeCheapest(
      int[] schedule, int nowMinute, PriceCurve prices, RandomGenerator random) {
    long needed = computeNeededWattMinutes(schedule, nowMinute);
    if (needed == 0 || mode == Mode.IMMEDIATE || hasBegunWholeRun(schedule, nowMinute)) {
      writeEarliest(schedule, nowMinute);
      return;
    }
    int first = getFirstMinute(nowMinute);
    int shortest = divideUp(needed, maxWatts);
    int longest =
        (int) Math.min(needed / minWatts, endMinute - first - PriceCurve.MAX_DELAY_MINUTES);
    // Short runs reach narrow valleys, and long ones level a few homes.
    int extraMinutes = (int) (Math.pow(random.nextDouble(), 2) * Math.max(0, longest - shortest));
    int watts =
        minWatts == maxWatts
            ? maxWatts
            : Math.max(minWatts, divideUp(needed, shortest + extraMinutes));
    int minutes = divideUp(needed, watts);
    int start =
        PriceCurve.findCheapestStart(
            first,
            endMinute - minutes,
            unused -> true,
            from -> prices.sumPrices(from, from + minutes),
            random);
    Arrays.fill(schedule, start, start + minutes, watts);
  }

  @Override
  public void writeNearest(int[] schedule, int nowMinute, int[] planned, BitSet cappedMinutes) {
    long needed = computeNeededWattMinutes(schedule, nowMinute);
    if (needed == 0 || mode == Mode.IMMEDIATE || hasBegunWholeRun(schedule, nowMinute)) {
      writeEarliest(schedule, nowMinute);
      return;
    }
    int first = getFirstMinute(nowMinute);
    int[] minutes = listNearestMinutes(first, planned);
    if (mode == Mode.UNINTERRUPTIBLE) {
      int length = divideUp(needed, maxWatts);
      int[] starts = Arrays.stream(minutes).filter(start -> start + length <= endMinute).toArray();
      int start =
          Arrays.stream(starts)
              .filter(
                  from ->
                      cappedMinutes.get(from, from + length).stream()
                          .allMatch(offset -> planned[from + offset] > 0))
              .findFirst()
              .orElse(starts[0]);
      Arrays.fill(schedule, start, start + length, maxWatts);
      return;
    }
    int[] free = Arrays.stream(minutes).filter(minute -> !cappedMinutes.get(minute)).toArray();
    int[] capped = Arrays.stream(minutes).filter(cappedMinutes::get).toArray();
    // Cars that arrive after their planned runs would otherwise all start at their highest power.
    boolean hasRun = sumWatts(planned, first, planned.length) > 0;
    int runWatts = hasRun ? maxWatts : computeLowestWatts(needed, free.length);
    long lacking = needed;
    for (int minute = first; minute < endMinute && lacking > 0; minute++) {
      if (planned[minute] > 0) {
        runWatts = Math.max(minWatts, Math.min(maxWatts, planned[minute]));
        lacking -= raisePower(schedule, minute, runWatts);
      }
    }
    lacking = addEnergy(schedule, free, runWatts, lacking);
    // An even spread exceeds a cap the least.
    long cappedEnergy = lacking + Arrays.stream(capped).mapToLong(minute -> schedule[minute]).sum();
    addEnergy(schedule, capped, computeLowestWatts(cappedEnergy, capped.length), lacking);
  }

  @Override
  public Optional<Task> findPartBefore(int frozenMinute, int[] planned) {
    if (startMinute >= frozenMinute) {
      return Optional.empty();
    }
    int end = Math.min(endMinute, frozenMinute);
    long frozen = sumWatts(planned, end, endMinute);
    return frozen > 0 && mode != Mode.INTERRUPTIBLE
        ? Optional.empty()
        : Optional.of(
            new EnergyTask(
                device, startMinute, end, wattMinutes - frozen, minWatts, maxWatts, mode));
  }

  /** Returns this task with another energy, for a device that may be interrupted. */
  public EnergyTask withInterruptibleEnergy(long otherWattMinutes) {
    return new EnergyTask(
        device, startMinute, endMinute, otherWattMinutes, minWatts, maxWatts, Mode.INTERRUPTIBLE);
  }

  /** Returns the window's minutes from the start of the planned run on, and then backward. */
  private int[] listNearestMinutes(int first, int[] planned) {
    int anchor =
        Math.min(
            endMinute,
            IntStream.range(first, planned.length)
                .filter(minute -> planned[minute] > 0)
                .findFirst()
                .orElse(first));
    return IntStream.concat(
            IntStream.range(anchor, endMinute),
            IntStream.range(0, anchor - first).map(distance -> anchor - 1 - distance))
        .toArray();
  }

  /**
   * Raises {@code minutes}, in their order, to {@code watts} and then to the highest power, until
   * they have {@code addedWattMinutes} more. Returns what did not fit.
   */
  private long addEnergy(int[] schedule, int[] minutes, int watts, long addedWattMinutes) {
    long lacking = addedWattMinutes;
    for (int level : new int[] {watts, maxWatts}) {
      for (int index = 0; index < minutes.length && lacking > 0; index++) {
        lacking -= raisePower(schedule, minutes[index], level);
      }
    }
    return lacking;
  }

  private int computeLowestWatts(long energyWattMinutes, int minuteCount) {
    long watts = Math.floorDiv(energyWattMinutes - 1, Math.max(1, minuteCount)) + 1;
    return (int) Math.max(minWatts, Math.min(maxWatts, watts));
  }

  /** Returns the added power. */
  private static int raisePower(int[] schedule, int minute, int watts) {
    int added = Math.max(0, watts - schedule[minute]);
    schedule[minute] += added;
    return added;
  }

  /** Returns the part of the lacking energy that the device can still take. */
  private long computeNeededWattMinutes(int[] schedule, int nowMinute) {
    int first = getFirstMinute(nowMinute);
    long lacking = computeLackingWattMinutes(schedule, nowMinute);
    long capacity = (long) maxWatts * (endMinute - first);
    boolean isOver =
        hasBegunWholeRun(schedule, nowMinute)
            ? schedule[first - 1] == 0
            : mode == Mode.UNINTERRUPTIBLE && lacking > capacity;
    return isOver ? 0 : Math.min(lacking, capacity);
  }

  private boolean hasBegunWholeRun(int[] schedule, int nowMinute) {
    return mode == Mode.UNINTERRUPTIBLE
        && computeLackingWattMinutes(schedule, nowMinute) < wattMinutes;
  }

  private int getFirstMinute(int nowMinute) {
    return Math.min(endMinute, Math.max(startMinute, nowMinute));
  }

  static long sumWatts(int[] schedule, int fromMinute, int toMinute) {
    return Arrays.stream(schedule, fromMinute, toMinute).asLongStream().sum();
  }

  static int divideUp(long dividend, int divisor) {
    return (int) ((dividend + divisor - 1) / divisor);
  }
}
