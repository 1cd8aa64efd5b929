package org.treeplan.node.ocpp;

import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.treeplan.node.devices.Dispatch;
import org.treeplan.node.devices.TimeRange;

/**
 * What a charger has allowed: the limit of its last accepted profile, during a transaction. Where
 * either is unknown, or there is no limit, the instruction counts as carried out.
 */
record DeliveryHistory(ChargerRecord state) {
  /** 63 A on three phases, which a car may draw where no limit is known. */
  private static final int MAX_AC_WATTS = 43_470;

  /** The voltage may be a tenth above the nominal one. */
  private static final double MAX_METERED_RATIO = 1.1;

  int getLimitWatts(Instant time) {
    return findValue(state.limits, time).orElse(ChargePlan.NO_LIMIT);
  }

  /** Empty until a message has told it. */
  Optional<Boolean> findTransactionState() {
    return findValue(state.transactions, Instant.MAX);
  }

  /** Returns when the transaction last started or stopped, or {@code earliest} if that is later. */
  Instant getTransitionTime(Instant earliest) {
    return state.transactions.isEmpty()
        ? earliest
        : TimeRange.findLater(earliest, state.transactions.lastKey());
  }

  /** Replaces what was assumed from {@code time} on. */
  void recordTransaction(Instant time, boolean isActive) {
    replaceTail(state.transactions, time, isActive);
  }

  /** Records that {@code range} had no transaction, and keeps what follows it. */
  void recordGap(TimeRange range) {
    findValue(state.transactions, range.end())
        .ifPresent(
            isActive -> {
              state.transactions.subMap(range.start(), range.end()).clear();
              state.transactions.put(range.start(), false);
              state.transactions.put(range.end(), isActive);
            });
  }

  /** The charger follows {@code limits} from {@code time} on. */
  void recordLimits(Instant time, NavigableMap<Instant, Integer> limits) {
    replaceTail(state.limits, time, findValue(limits, time).orElse(ChargePlan.NO_LIMIT));
    limits.tailMap(time, false).forEach((start, watts) -> replaceTail(state.limits, start, watts));
  }

  /** The charger may or may not have stored {@code limits}, so only the lower of both is sure. */
  void recordUnconfirmedLimits(Instant time, NavigableMap<Instant, Integer> limits) {
    var lower = new TreeMap<Instant, Integer>();
    Stream.concat(state.limits.keySet().stream(), limits.keySet().stream())
        .forEach(
            start ->
                lower.put(
                    start,
                    Math.min(
                        getLimitWatts(start),
                        findValue(limits, start).orElse(ChargePlan.NO_LIMIT))));
    recordLimits(time, lower);
  }

  /**
   * Returns the parts of {@code instruction} in {@code range} whose energy the charger has not
   * allowed, and that are not yet reported. A lower limit gives the equivalent time.
   *
   * @param creditStart from then on, what an outdated profile has allowed beyond the instruction is
   *     deducted
   */
  List<TimeRange> listUndelivered(
      List<Dispatch> instruction, TimeRange range, Instant creditStart) {
    var times = new TreeSet<>(List.of(range.start(), range.end(), creditStart));
    times.addAll(state.limits.keySet());
    times.addAll(state.transactions.keySet());
    instruction.forEach(run -> times.addAll(List.of(run.start(), run.end())));
    state.reportedRanges.forEach(each -> times.addAll(List.of(each.start(), each.end())));
    record Deficit(Instant start, int instructedWatts, long wattSeconds) {}
    var deficits = new ArrayList<Deficit>();
    long lackingWattSeconds = 0;
    for (Instant start : times.stream().filter(range::contains).toList()) {
      long seconds = new TimeRange(start, times.tailSet(start, false).first()).countSeconds();
      int instructedWatts = getCountedWatts(instruction, start);
      int allowedWatts = getAllowedWatts(start);
      long wattSeconds =
          allowedWatts == ChargePlan.NO_LIMIT ? 0 : seconds * (instructedWatts - allowedWatts);
      if (wattSeconds > 0) {
        deficits.add(new Deficit(start, instructedWatts, wattSeconds));
      }
      if (wattSeconds > 0 || !start.isBefore(creditStart)) {
        lackingWattSeconds += wattSeconds;
      }
    }
    var ranges = new ArrayList<TimeRange>();
    for (Deficit deficit : deficits) {
      long wattSeconds = Math.min(lackingWattSeconds, deficit.wattSeconds);
      lackingWattSeconds -= wattSeconds;
      ranges.add(
          new TimeRange(
              deficit.start, deficit.start.plusSeconds(wattSeconds / deficit.instructedWatts)));
    }
    return TimeRange.mergeRanges(ranges.stream());
  }

  /**
   * Returns the first time in {@code bounds} by which the open transaction can have drawn what the
   * meter shows at its stop. Without a plausible reading, that is the start of {@code bounds}.
   */
  Instant computeMeteredEnd(TimeRange bounds, int stopWattHours) {
    ChargerRecord.TransactionStart opened = state.openStart;
    if (opened == null || bounds.countSeconds() == 0) {
      return bounds.start();
    }
    var range = new TimeRange(opened.time(), bounds.end());
    var times = new TreeSet<>(List.of(range.start(), range.end()));
    times.addAll(state.limits.keySet());
    times.addAll(state.transactions.keySet());
    long meteredWattSeconds = 3600 * ((long) stopWattHours - opened.meterWattHours());
    long allowedWattSeconds = 0;
    for (Instant start : times.stream().filter(range::contains).toList()) {
      int watts = Math.min(getAllowedWatts(start), MAX_AC_WATTS);
      long remainingWattSeconds = meteredWattSeconds - allowedWattSeconds;
      allowedWattSeconds +=
          watts * new TimeRange(start, times.tailSet(start, false).first()).countSeconds();
      if (allowedWattSeconds >= meteredWattSeconds) {
        return TimeRange.findLater(
            bounds.start(), start.plusSeconds(remainingWattSeconds / Math.max(1, watts)));
      }
    }
    return meteredWattSeconds <= MAX_METERED_RATIO * allowedWattSeconds
        ? bounds.end()
        : bounds.start();
  }

  void recordReport(TimeRange range) {
    state.reportedRanges =
        new ArrayList<>(
            TimeRange.mergeRanges(Stream.concat(state.reportedRanges.stream(), Stream.of(range))));
  }

  private int getAllowedWatts(Instant time) {
    return findValue(state.transactions, time).orElse(true) ? getLimitWatts(time) : 0;
  }

  private int getCountedWatts(List<Dispatch> instruction, Instant time) {
    return state.reportedRanges.stream().anyMatch(range -> range.contains(time))
        ? 0
        : instruction.stream()
            .filter(run -> new TimeRange(run.start(), run.end()).contains(time))
            .mapToInt(Dispatch::watts)
            .sum();
  }

  private static <T> Optional<T> findValue(NavigableMap<Instant, T> steps, Instant time) {
    return Optional.ofNullable(steps.floorEntry(time)).map(Map.Entry::getValue);
  }

  private static <T> void replaceTail(NavigableMap<Instant, T> steps, Instant time, T value) {
    steps.tailMap(time, true).clear();
    if (!findValue(steps, time).equals(Optional.of(value))) {
      steps.put(time, value);
    }
  }
}
