package org.treeplan.node.ledgerapi;

import java.time.LocalDate;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.treeplan.protocol.ledger.LedgerState;
import org.treeplan.protocol.run.RunPhase;
import org.treeplan.protocol.run.RunStatus;
import org.treeplan.protocol.runtime.RefusedException;

/**
 * The final results of a period against the default plans, as JSON. The figures are null without
 * any.
 *
 * @param baselinePeakWatts the highest peak of any day's round 0
 * @param peakWatts the highest final peak of any day
 * @param days the days with a final result, by ascending date
 */
public record SavingsView(
    LocalDate from,
    LocalDate to,
    @Nullable Long baselinePeakWatts,
    @Nullable Long peakWatts,
    @Nullable Long meanPeakSavedWatts,
    long shiftedWattHours,
    List<Day> days) {
  private static final int MAX_DAY_COUNT = 366;

  /**
   * The run that stands for one date.
   *
   * @param shiftedWattHours the energy that left the slots in which the total fell
   * @param baselineRun the first final run of the date that homes joined. Only its round 0 is the
   *     total of their default plans
   */
  public record Day(
      LocalDate date,
      String run,
      long baselinePeakWatts,
      long peakWatts,
      long shiftedWattHours,
      String baselineRun) {}

  static SavingsView create(LedgerState state, LocalDate from, LocalDate to) {
    long dayCount = ChronoUnit.DAYS.between(from, to) + 1;
    if (dayCount < 1 || dayCount > MAX_DAY_COUNT) {
      throw new RefusedException(
          RefusedException.Reason.INVALID,
          "from is %s and to is %s, expected a period of 1 to %s days"
              .formatted(from, to, MAX_DAY_COUNT));
    }
    Map<List<?>, String> baselineRuns =
        state.listRuns().stream()
            .filter(run -> run.phase() == RunPhase.FINAL && run.joinedCount() > 0)
            .collect(
                Collectors.toMap(SavingsView::getDayKey, RunStatus::id, (first, later) -> first));
    List<Day> days =
        state
            .listResults(
                LongStream.range(0, dayCount)
                    .mapToObj(offset -> from.plusDays(offset).toString())
                    .toList())
            .stream()
            .map(run -> createDay(state, run, baselineRuns.getOrDefault(getDayKey(run), run.id())))
            .toList();
    return new SavingsView(
        from,
        to,
        days.stream().map(Day::baselinePeakWatts).max(Long::compare).orElse(null),
        days.stream().map(Day::peakWatts).max(Long::compare).orElse(null),
        days.isEmpty()
            ? null
            : days.stream().mapToLong(day -> day.baselinePeakWatts - day.peakWatts).sum()
                / days.size(),
        days.stream().mapToLong(Day::shiftedWattHours).sum(),
        days);
  }

  /** Runs are comparable only if they divide the same date into the same slots. */
  private static List<?> getDayKey(RunStatus run) {
    return List.of(run.request().date(), run.request().getSlotCount());
  }

  private static Day createDay(LedgerState state, RunStatus run, String firstJoinedRun) {
    // A result without homes moves nobody, whatever an earlier run found.
    String baselineRun = run.joinedCount() > 0 ? firstJoinedRun : run.id();
    long[] before = state.getRounds(baselineRun).get(0).total();
    long[] after = run.latestRound().orElseThrow().total();
    double reductionWatts =
        IntStream.range(0, run.request().getDaySlotCount())
            .mapToDouble(slot -> (double) Math.max(0, before[slot] - after[slot]))
            .sum();
    return new Day(
        LocalDate.parse(run.request().date()),
        run.id(),
        run.request().computeDayPeakWatts(before),
        run.request().computeDayPeakWatts(after),
        Math.round(reductionWatts * run.request().slotSeconds() / 3600),
        baselineRun);
  }
}
