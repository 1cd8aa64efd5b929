package org.treeplan.node.ledgerapi;

import java.time.LocalDate;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.treeplan.protocol.ledger.LedgerState;
import org.treeplan.protocol.run.RunRequest;
import org.treeplan.protocol.run.RunStatus;
import org.treeplan.protocol.runtime.RefusedException;

/**
 * The final results of a period against the default plans, as JSON. The figures are null without
 * any.
 *
 * @param baselinePeakWatts the highest peak of any day's {@link BaselineView}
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
   * @param baselineRun see {@link BaselineView#run}
   */
  public record Day(
      LocalDate date,
      String run,
      long baselinePeakWatts,
      long peakWatts,
      long shiftedWattHours,
      String baselineRun) {}

  static SavingsView create(LedgerState state, LocalDate from, LocalDate to) {
    List<Day> days =
        listResults(state, from, to).stream()
            .map(
                run ->
                    createDay(
                        run, new Baselines(state, NodeAccess.READER).createTotalBaseline(run)))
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

  /** Returns the result of each date from {@code from} through {@code to} that has one. */
  static List<RunStatus> listResults(LedgerState state, LocalDate from, LocalDate to) {
    long dayCount = ChronoUnit.DAYS.between(from, to) + 1;
    if (dayCount < 1 || dayCount > MAX_DAY_COUNT) {
      throw new RefusedException(
          RefusedException.Reason.INVALID,
          "from is %s and to is %s, expected a period of 1 to %s days"
              .formatted(from, to, MAX_DAY_COUNT));
    }
    return state.listResults(
        LongStream.range(0, dayCount)
            .mapToObj(offset -> from.plusDays(offset).toString())
            .toList());
  }

  private static Day createDay(RunStatus run, BaselineView baseline) {
    RunRequest request = run.request();
    long[] after = run.latestTotal().orElseThrow();
    return new Day(
        LocalDate.parse(request.date()),
        run.id(),
        baseline.peakWatts(),
        request.computeDayPeakWatts(after),
        LoadChange.compute(
                baseline.totalWatts(), after, request.getDaySlotCount(), request.slotSeconds())
            .reducedWattHours(),
        baseline.run());
  }
}
