package org.treeplan.testkit.benchmark;

import java.time.LocalDate;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.treeplan.cli.local.PlanDirectory;
import org.treeplan.cli.local.PlanOrigin;

/** The plans of each date of a benchmark. One date's are in memory at a time. */
final class DailyWorkloads {
  private final PlanDirectory plans;
  private final LocalDate firstDate;
  private final boolean reseeds;
  private PlanOrigin loadedOrigin;
  private CompletableFuture<Workload> workload;

  /** With {@code reseeds}, the seed of generated homes rises by one per day. */
  DailyWorkloads(PlanDirectory plans, LocalDate firstDate, boolean reseeds) {
    this.plans = plans;
    this.firstDate = firstDate;
    this.reseeds = reseeds;
    loadedOrigin = plans.origin();
    workload = loadAsync(plans, loadedOrigin);
  }

  LocalDate getFirstDate() {
    return firstDate;
  }

  PlanOrigin getOrigin(LocalDate date) {
    return reseeds
        ? PlanOrigin.ofSeed(plans.origin().seed() + ChronoUnit.DAYS.between(firstDate, date))
        : plans.origin();
  }

  /**
   * Starts to load the plans of {@code date} and to compute their bound, unless they are loaded.
   */
  void selectDate(LocalDate date) {
    if (!getOrigin(date).equals(loadedOrigin)) {
      loadedOrigin = getOrigin(date);
      workload = loadAsync(plans, loadedOrigin);
    }
  }

  /** Returns the plans of the selected date. */
  Workload awaitWorkload() {
    return workload.join();
  }

  private static CompletableFuture<Workload> loadAsync(PlanDirectory plans, PlanOrigin origin) {
    return CompletableFuture.supplyAsync(
        () -> {
          Workload loaded = Workload.load(plans.agents(), origin);
          loaded.computeBound(List.of());
          return loaded;
        });
  }
}
