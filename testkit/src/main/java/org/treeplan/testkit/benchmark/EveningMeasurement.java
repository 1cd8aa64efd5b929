package org.treeplan.testkit.benchmark;

import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.DoubleSummaryStatistics;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.treeplan.cli.client.RunClient;
import org.treeplan.core.validation.Arguments;
import org.treeplan.node.ledgerapi.AssessmentView;
import org.treeplan.node.ledgerapi.OpenRunBody;
import org.treeplan.node.ledgerapi.RunView;
import org.treeplan.testkit.fleet.FleetCluster;
import org.treeplan.testkit.fleet.HomeActivity;

/**
 * Plays the evening of a date that has a result. At 18:00 the operator asks for too much, first in
 * a dry run and then with {@code only_if_met}; both must leave every instruction as it is. It then
 * caps 20:00 to 22:00 with a margin, and a rolling amendment follows each quarter hour's revisions.
 *
 * <p>The quarter hours follow each other at once. A run's cutoff is the played time, which freezes
 * the slots before it, and every run is {@code rolling}: it ends once the limits are met.
 */
final class EveningMeasurement {
  private static final int SLOT_MINUTES = 15;
  private static final int REQUEST_SLOT = 72;
  private static final int FIRST_CAPPED_SLOT = 80;
  private static final int END_CAPPED_SLOT = 88;
  private static final double MARGIN_SHARE = 0.01;
  private static final double MAX_REDUCTION_SHARE = 0.06;
  private static final long POLL_MILLIS = 100;
  private static final Duration TIMEOUT = Duration.ofMinutes(5);

  private final FleetCluster cluster;
  private final RunClient runs;
  private final LocalDate date;
  private final ForecastRevisions revisions;
  private final Map<String, Double> figures = new LinkedHashMap<>();
  private final Map<String, DoubleSummaryStatistics> samples = new LinkedHashMap<>();

  /** What the instructions must stay below. Empty until the operator has asked for it. */
  private long[] capWatts = {};

  EveningMeasurement(FleetCluster cluster, LocalDate date, ForecastRevisions revisions) {
    this.cluster = cluster;
    this.date = date;
    this.revisions = revisions;
    runs = new RunClient(cluster.getLedgerClient());
  }

  /**
   * Plays {@code quarterCount} quarter hours from the request, or earlier if they exceed the cap.
   */
  Map<String, Double> measureEvening(int quarterCount) throws IOException, InterruptedException {
    Arguments.requireRange("--amendments", quarterCount, 1, END_CAPPED_SLOT);
    int firstSlot = Math.min(REQUEST_SLOT, END_CAPPED_SLOT - quarterCount);
    for (int slot = firstSlot; slot < firstSlot + quarterCount; slot++) {
      if (slot == REQUEST_SLOT) {
        revisions.submitRevisions(slot);
        setCap();
      }
      measureRollingAmendment(slot);
    }
    samples.forEach(
        (name, sample) -> {
          figures.put("mean_" + name, sample.getAverage());
          figures.put("max_" + name, sample.getMax());
        });
    return figures;
  }

  private void setCap() throws IOException, InterruptedException {
    long[] resultWatts = fetchResultWatts();
    long meanWatts =
        (long)
            Arrays.stream(resultWatts, FIRST_CAPPED_SLOT, END_CAPPED_SLOT).average().orElseThrow();
    Map<String, int[]> instructions = cluster.fetchInstructions(date);
    AssessmentView forecast =
        executeDiscardedRun("dry_run_s", meanWatts, body -> body.dryRun = true);
    executeDiscardedRun("rejected_run_s", meanWatts, body -> body.onlyIfMet = true);
    if (countChanges(instructions, cluster.fetchInstructions(date)) > 0
        || !Arrays.equals(resultWatts, fetchResultWatts())) {
      throw new IllegalStateException("a discarded run has changed the result or an instruction");
    }
    long marginWatts = (long) (MARGIN_SHARE * meanWatts);
    long reductionWatts = findFeasibleWatts(forecast, meanWatts) - marginWatts;
    capWatts = Arrays.stream(resultWatts).map(watts -> watts - reductionWatts).toArray();
    figures.put(
        "deliverable_percent",
        100.0 * Objects.requireNonNull(forecast.meanReductionWatts()) / meanWatts);
    figures.put("reduction_percent", 100.0 * reductionWatts / meanWatts);

    Instant start = Instant.now();
    cluster.startMeasurement(start);
    RunView run =
        executeRun(
            REQUEST_SLOT,
            body -> {
              body.onlyIfMet = true;
              body.reduce = createReduction(reductionWatts + marginWatts);
            });
    figures.put("cap_final_s", computeSeconds(start));
    Map<String, int[]> capped = cluster.fetchInstructions(date);
    while (computeExcessPercent(capped, REQUEST_SLOT) > 0) {
      requireTime(start, "the instructions exceed the cap of run " + run.id());
      capped = cluster.fetchInstructions(date);
    }
    figures.put("cap_met_s", computeSeconds(start));
    figures.put(
        "cap_polls_per_home", Arrays.stream(cluster.fetchPollCounts()).average().orElseThrow());
    figures.put("cap_changed_homes", (double) countChanges(instructions, capped));
    figures.put(
        "cap_assessed_homes", (double) Objects.requireNonNull(run.assessment()).movedCount());
  }

  /** Returns a reduction that a dry run can exceed by half, as room for the later revisions. */
  private long findFeasibleWatts(AssessmentView forecast, long meanWatts)
      throws IOException, InterruptedException {
    long watts =
        Math.min(
            (long) (MAX_REDUCTION_SHARE * meanWatts),
            Objects.requireNonNull(forecast.meanReductionWatts()) / 2);
    for (; watts >= MARGIN_SHARE * meanWatts / 2; watts = watts * 2 / 3) {
      if (executeDiscardedRun("feasible_dry_run_s", watts * 3 / 2, body -> body.dryRun = true)
          .meetsLimits()) {
        return watts;
      }
    }
    throw new IllegalStateException("the homes cannot deliver half of the margin: " + forecast);
  }

  private AssessmentView executeDiscardedRun(
      String name, long watts, Consumer<OpenRunBody> setCondition)
      throws IOException, InterruptedException {
    Instant start = Instant.now();
    RunView run =
        executeRun(
            REQUEST_SLOT, setCondition.andThen(body -> body.reduce = createReduction(watts)));
    figures.put(name, computeSeconds(start));
    if (!run.isDiscarded() || run.assessment() == null) {
      throw new IllegalStateException(
          "run " + run.id() + " is " + run.state() + ", expected an assessment");
    }
    return run.assessment();
  }

  /** The instructions are furthest from the counted plans just before an amendment. */
  private void measureRollingAmendment(int slot) throws IOException, InterruptedException {
    cluster.startMeasurement(Instant.now());
    revisions.submitRevisions(slot);
    Map<String, int[]> before = cluster.fetchInstructions(date);
    Instant start = Instant.now();
    RunView run = executeRun(slot, body -> {});
    addSample("rolling_s", computeSeconds(start));
    Map<String, int[]> after = cluster.fetchInstructions(date);
    if (capWatts.length > 0) {
      addSample(
          "cap_excess_percent",
          Math.max(computeExcessPercent(before, slot), computeExcessPercent(after, slot)));
    }
    List<HomeActivity> homes =
        cluster.awaitActivities(date).stream().flatMap(List::stream).toList();
    addSample(
        "polls_per_home",
        homes.stream().mapToInt(home -> home.answerMillis().length).average().orElseThrow());
    addSample(
        "home_kb", homes.stream().mapToLong(HomeActivity::byteCount).average().orElseThrow() / 1e3);
    addSample("changed_homes", (double) countChanges(before, after));
    addSample("waiting_homes", run.offsetCount());
    addSample("peak_mw", Objects.requireNonNull(run.peakWatts()) / 1e6);
  }

  private RunView executeRun(int firstFreeSlot, Consumer<OpenRunBody> complete)
      throws IOException, InterruptedException {
    OpenRunBody body = new OpenRunBody();
    body.date = date;
    body.cutoff = date.atTime(toTime(firstFreeSlot)).atOffset(ZoneOffset.UTC);
    body.leadMinutes = 0;
    body.rolling = true;
    complete.accept(body);
    Instant start = Instant.now();
    RunView run = runs.getRun(runs.openRun(body));
    while (!run.isFinal() && !run.isAbandoned()) {
      requireTime(start, "run " + run.id() + " is " + run.state());
      Thread.sleep(POLL_MILLIS);
      run = runs.getRun(run.id());
    }
    return run;
  }

  private long[] fetchResultWatts() throws IOException, InterruptedException {
    RunView result =
        runs.listRuns(date).stream().filter(RunView::isFinal).findFirst().orElseThrow();
    return runs.getLatestRound(result.id()).totalWatts();
  }

  /** Returns the worst capped slot from {@code firstSlot} on; negative below the cap. */
  private double computeExcessPercent(Map<String, int[]> instructions, int firstSlot) {
    return IntStream.range(Math.max(firstSlot, FIRST_CAPPED_SLOT), END_CAPPED_SLOT)
        .mapToDouble(
            slot -> {
              long watts = instructions.values().stream().mapToLong(plan -> plan[slot]).sum();
              return 100.0 * (watts - capWatts[slot]) / capWatts[slot];
            })
        .max()
        .orElseThrow();
  }

  private static long countChanges(Map<String, int[]> before, Map<String, int[]> after) {
    return before.entrySet().stream()
        .filter(entry -> !Arrays.equals(entry.getValue(), after.get(entry.getKey())))
        .count();
  }

  private static OpenRunBody.Reduction createReduction(long watts) {
    return new OpenRunBody.Reduction(
        watts, toTime(FIRST_CAPPED_SLOT), toTime(END_CAPPED_SLOT), null);
  }

  private static LocalTime toTime(int slot) {
    return LocalTime.MIDNIGHT.plusMinutes((long) slot * SLOT_MINUTES);
  }

  private void addSample(String name, double value) {
    samples.computeIfAbsent(name, unused -> new DoubleSummaryStatistics()).accept(value);
  }

  private static double computeSeconds(Instant start) {
    return Duration.between(start, Instant.now()).toMillis() / 1e3;
  }

  private static void requireTime(Instant start, String state) {
    if (start.plus(TIMEOUT).isBefore(Instant.now())) {
      throw new IllegalStateException(state + " after " + TIMEOUT);
    }
  }
}
