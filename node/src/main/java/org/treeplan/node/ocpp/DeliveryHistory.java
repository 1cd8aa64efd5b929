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
      int allowedWatts =
          findValue(state.transactions, start).orElse(true) ? getLimitWatts(start) : 0;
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

  void recordReport(TimeRange range) {
    state.reportedRanges =
        new ArrayList<>(
            TimeRange.mergeRanges(Stream.concat(state.reportedRanges.stream(), Stream.of(range))));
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
