package org.treeplan.testkit.benchmark;

import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.DoubleSummaryStatistics;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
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
 * What is feasible comes from {@link PeakBound}, not from the product.
 *
 * <p>The quarter hours follow each other at once. A run's cutoff is the played time, which freezes
 * the slots before it, and every run but the cap's is {@code rolling}: it ends once the limits are
 * met. The cap's also restores the cost, as {@code treeplan run --reduce} does.
 */
final class EveningMeasurement {
  private static final int SLOT_MINUTES = 15;
  private static final int SLOT_COUNT = 96;
  private static final int REQUEST_SLOT = 72;
  private static final int FIRST_CAPPED_SLOT = 80;
  private static final int END_CAPPED_SLOT = 88;
  private static final double MARGIN_SHARE = 0.01;
  private static final double MAX_REDUCTION_SHARE = 0.06;

  /** Of the largest possible reduction. The rest is room for the later revisions. */
  private static final double REQUESTED_SHARE = 2.0 / 3;

  private static final double TIGHT_SHARE = 0.9;

  /**
   * Stands for the two minutes of a scheduled amendment, since the played cutoffs are far ahead.
   */
  private static final int MAX_ROLLING_ITERATION_COUNT = 100;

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
    Arguments.requireRange("--amendments", quarterCount, 1, SLOT_COUNT);
    int firstSlot = Math.max(0, Math.min(REQUEST_SLOT, END_CAPPED_SLOT - quarterCount));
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
    double boundWatts = -computeMinExcessWatts(instructions, resultWatts, REQUEST_SLOT);
    AssessmentView tight =
        executeDiscardedRun(
            "tight_dry_run_s", (long) (TIGHT_SHARE * boundWatts), body -> body.dryRun = true);
    long marginWatts = (long) (MARGIN_SHARE * meanWatts);
    long requestedWatts =
        (long) Math.min(MAX_REDUCTION_SHARE * meanWatts, REQUESTED_SHARE * boundWatts);
    capWatts =
        Arrays.stream(resultWatts).map(watts -> watts - requestedWatts + marginWatts).toArray();
    figures.put("bound_percent", 100 * boundWatts / meanWatts);
    figures.put(
        "assessed_percent",
        100.0 * Objects.requireNonNull(forecast.minReductionWatts()) / meanWatts);
    figures.put("tight_cap_met", tight.meetsLimits() ? 1.0 : 0.0);
    figures.put("requested_percent", 100.0 * requestedWatts / meanWatts);

    Instant start = Instant.now();
    cluster.startMeasurement(start);
    RunView run =
        executeRun(
            REQUEST_SLOT,
            body -> {
              body.onlyIfMet = true;
              body.rolling = false;
              body.maxIterations = null;
              body.finalize = OpenRunBody.Finalization.CONVERGED;
              body.reduce = createReduction(requestedWatts);
            });
    figures.put("cap_final_s", computeSeconds(start));
    if (!run.isFinal()) {
      throw new IllegalStateException("a feasible cap is discarded: " + run.assessment());
    }
    Map<String, int[]> capped = cluster.fetchInstructions(date);
    while (computeExcessPercent(capped, REQUEST_SLOT) > 0) {
      requireTime(start, "the instructions exceed the cap of run " + run.id());
      capped = cluster.fetchInstructions(date);
    }
    figures.put("cap_met_s", computeSeconds(start));
    figures.put(
        "cap_polls_per_home", Arrays.stream(cluster.fetchPollCounts()).average().orElseThrow());
    requireFrozenSlots(instructions, capped, run.id());
    figures.put("cap_changed_homes", (double) countChanges(instructions, capped));
  }

  /**
   * Returns a lower bound on the excess over {@code limitWatts} in the worst capped slot. A home
   * can take the plans that equal its instruction before {@code firstFreeSlot}.
   */
  private double computeMinExcessWatts(
      Map<String, int[]> instructions, long[] limitWatts, int firstFreeSlot) {
    int firstSlot = Math.max(firstFreeSlot, FIRST_CAPPED_SLOT);
    List<int[][]> choices = new ArrayList<>();
    instructions.forEach(
        (id, followed) ->
            choices.add(
                Arrays.stream(Workload.listWatts(revisions.getPlans(id)))
                    .filter(
                        watts -> Arrays.equals(watts, 0, firstFreeSlot, followed, 0, firstFreeSlot))
                    .map(watts -> Arrays.copyOfRange(watts, firstSlot, END_CAPPED_SLOT))
                    .toArray(int[][]::new)));
    choices.add(
        new int[][] {
          Arrays.stream(limitWatts, firstSlot, END_CAPPED_SLOT)
              .mapToInt(watts -> Math.toIntExact(-watts))
              .toArray()
        });
    return PeakBound.computeBound(choices);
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
    if (capWatts.length > 0 && slot < END_CAPPED_SLOT) {
      addSample(
          "cap_excess_percent",
          Math.max(computeExcessPercent(before, slot), computeExcessPercent(after, slot)));
      addSample("amended_excess_percent", computeExcessPercent(after, slot));
      addSample(
          "bound_excess_percent",
          100 * computeMinExcessWatts(before, capWatts, slot) / capWatts[END_CAPPED_SLOT - 1]);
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
    body.maxIterations = MAX_ROLLING_ITERATION_COUNT;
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

  /**
   * An instruction may change before {@link #REQUEST_SLOT} only if the home is waiting, or if its
   * distance there from the plan that run {@code runId} counts does not grow.
   */
  private void requireFrozenSlots(
      Map<String, int[]> before, Map<String, int[]> after, String runId) {
    Set<String> waitingIds = cluster.fetchWaitingIds(date);
    Map<String, int[]> countedById = cluster.fetchCountedWatts(runId);
    before.forEach(
        (id, watts) -> {
          int[] countedWatts = Objects.requireNonNull(countedById.get(id));
          double oldDistance = computeFrozenDistance(watts, countedWatts);
          double newDistance =
              computeFrozenDistance(Objects.requireNonNull(after.get(id)), countedWatts);
          if (newDistance > oldDistance && !waitingIds.contains(id)) {
            throw new IllegalStateException(
                "the frozen slots of %s were %.0f W from its counted plan, and are now %.0f W"
                    .formatted(id, oldDistance, newDistance));
          }
        });
  }

  /** Returns the Euclidean distance in the slots before {@link #REQUEST_SLOT}. */
  private static double computeFrozenDistance(int[] watts, int[] countedWatts) {
    return Math.sqrt(
        IntStream.range(0, REQUEST_SLOT)
            .mapToDouble(slot -> Math.pow((double) watts[slot] - countedWatts[slot], 2))
            .sum());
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
