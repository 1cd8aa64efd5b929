package org.treeplan.core.devices;

import java.util.Arrays;
import java.util.BitSet;
import java.util.Optional;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * A device that draws {@code watts} throughout its window, except in pauses. Right after each, it
 * makes up the energy at no more than {@code maxWatts}, which must exceed {@code watts}.
 */
public record PausableTask(
    int device,
    int startMinute,
    int endMinute,
    int watts,
    int maxWatts,
    int maxPauseMinutes,
    int maxPauseCount)
    implements Task {

  /** The slowest recovery uses this share of the spare power. */
  private static final double MIN_RECOVERY_SHARE = 0.5;

  @Override
  public boolean isCompletedBy(int[] schedule, int nowMinute) {
    int first = getFirstMinute(nowMinute);
    return EnergyTask.sumWatts(schedule, first, endMinute)
            == (long) watts * (endMinute - first) + computeDeficit(schedule, first)
        && Arrays.stream(schedule, first, endMinute)
            .allMatch(value -> value == 0 || (value >= watts && value <= maxWatts))
        && countPauses(schedule, endMinute) <= Math.max(maxPauseCount, countPauses(schedule, first))
        && IntStream.range(first, endMinute - maxPauseMinutes)
            .filter(minute -> schedule[minute] == 0)
            .allMatch(
                minute -> EnergyTask.sumWatts(schedule, minute, minute + maxPauseMinutes + 1) > 0);
  }

  @Override
  public void writeEarliest(int[] schedule, int nowMinute) {
    int first = getFirstMinute(nowMinute);
    Arrays.fill(schedule, first, endMinute, watts);
    writeRecovery(schedule, first, computeDeficit(schedule, first), maxWatts - watts);
  }

  @Override
  public void writeCheapest(
      int[] schedule, int nowMinute, PriceCurve prices, RandomGenerator random) {
    writeEarliest(schedule, nowMinute);
    // The device runs before each pause, so that two pauses never join, across midnight either.
    int first = getFirstMinute(nowMinute) + 1;
    for (int count = countPauses(schedule, first - 1); count < maxPauseCount; count++) {
      int pauseMinutes =
          random.nextBoolean()
              ? maxPauseMinutes
              : random.nextInt(maxPauseMinutes / 2, maxPauseMinutes) + 1;
      int extraWatts =
          (int)
              Math.ceil(
                  (maxWatts - watts) * Math.min(1, random.nextDouble(MIN_RECOVERY_SHARE, 1.5)));
      int minutes = pauseMinutes + EnergyTask.divideUp((long) watts * pauseMinutes, extraWatts);
      int[] changedCounts = countChangedMinutes(schedule);
      int start =
          PriceCurve.findCheapestStart(
              first,
              endMinute - minutes,
              from -> changedCounts[from + minutes] == changedCounts[from - 1],
              from ->
                  extraWatts * prices.sumPrices(from + pauseMinutes, from + minutes)
                      - watts * prices.sumPrices(from, from + pauseMinutes),
              random);
      if (start >= 0) {
        Arrays.fill(schedule, start, start + pauseMinutes, 0);
        writeRecovery(schedule, start + pauseMinutes, (long) watts * pauseMinutes, extraWatts);
      }
    }
  }

  /** Keeps the pauses that the limits still allow, each with the fastest recovery. */
  @Override
  public void writeNearest(int[] schedule, int nowMinute, int[] planned, BitSet cappedMinutes) {
    writeEarliest(schedule, nowMinute);
    int extraWatts = maxWatts - watts;
    for (int start = getFirstMinute(nowMinute) + 1; start < endMinute; start++) {
      if (planned[start] != 0 || planned[start - 1] == 0) {
        continue;
      }
      int pauseEnd = start;
      while (pauseEnd < Math.min(endMinute, start + maxPauseMinutes) && planned[pauseEnd] == 0) {
        pauseEnd++;
      }
      long deficit = (long) watts * (pauseEnd - start);
      long end = (long) pauseEnd + EnergyTask.divideUp(deficit, extraWatts);
      if (end <= endMinute
          && countPauses(schedule, endMinute) < maxPauseCount
          && Arrays.stream(schedule, start - 1, (int) end).allMatch(value -> value == watts)) {
        Arrays.fill(schedule, start, pauseEnd, 0);
        writeRecovery(schedule, pauseEnd, deficit, extraWatts);
      }
    }
  }

  @Override
  public Optional<Task> findPartBefore(int frozenMinute, int[] planned) {
    return endMinute <= frozenMinute ? Optional.of(this) : Optional.empty();
  }

  private static void writeRecovery(int[] schedule, int first, long wattMinutes, int extraWatts) {
    long remaining = wattMinutes;
    for (int minute = first; remaining > 0; minute++) {
      int added = (int) Math.min(remaining, extraWatts);
      schedule[minute] += added;
      remaining -= added;
    }
  }

  /** Returns how many minutes before each index differ from the usual power. */
  private int[] countChangedMinutes(int[] schedule) {
    int[] counts = new int[endMinute + 1];
    for (int minute = 0; minute < endMinute; minute++) {
      counts[minute + 1] = counts[minute] + (schedule[minute] == watts ? 0 : 1);
    }
    return counts;
  }

  /** Returns what the record lacks and can be made up. It starts when the device first runs. */
  private long computeDeficit(int[] schedule, int first) {
    long deficit =
        Arrays.stream(schedule, startMinute, first)
            .dropWhile(value -> value == 0)
            .mapToLong(value -> watts - value)
            .sum();
    return Math.max(0, Math.min(deficit, (long) (maxWatts - watts) * (endMinute - first)));
  }

  private int countPauses(int[] schedule, int first) {
    return (int)
        IntStream.range(startMinute + 1, first)
            .filter(minute -> schedule[minute] == 0 && schedule[minute - 1] != 0)
            .count();
  }

  private int getFirstMinute(int nowMinute) {
    return Math.min(endMinute, Math.max(startMinute, nowMinute));
  }
}
