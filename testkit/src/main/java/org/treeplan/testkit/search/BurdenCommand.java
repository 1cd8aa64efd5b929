package org.treeplan.testkit.search;

import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.treeplan.core.plan.Aggregate;
import org.treeplan.core.plan.Burden;
import org.treeplan.core.plan.PlanSet;
import org.treeplan.core.validation.Arguments;
import org.treeplan.testkit.benchmark.PeakBound;
import org.treeplan.testkit.benchmark.Workload;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** Prints what {@code burden_weight} does to the homes' burdens and to the peak over many days. */
@Command(
    name = "burden",
    description = "Measure the burden weight without a cluster.",
    showDefaultValues = true)
public final class BurdenCommand implements Callable<Integer> {
  @Spec private @Nullable CommandSpec spec;

  @Parameters(arity = "1..*", paramLabel = "DIR", description = "Directories of plan files in kW.")
  private List<Path> directories = new ArrayList<>();

  @Option(names = "--days", description = "Consecutive days, all with the same plans.")
  private int dayCount = 30;

  @Option(names = "--weights", split = ",", description = "The burden weights to compare.")
  private double[] weights = {0, 0.1};

  @Override
  public Integer call() {
    Arguments.requirePositive("--days", dayCount);
    PrintWriter output = Objects.requireNonNull(spec).commandLine().getOut();
    output.println(
        "| workload | weight | burden: worst tenth | mean | local cost: worst tenth | mean | moved | burdened on every day | peak above bound | gap |");
    output.println("| --- ".repeat(10) + "|");
    for (Path directory : directories) {
      List<PlanSet> plans = SearchCommand.readPlans(directory);
      double bound = PeakBound.computeBound(plans.stream().map(Workload::listWatts).toList());
      for (double weight : weights) {
        var history = new BurdenHistory(plans, weight, dayCount);
        double excessWatts = history.computeMeanPeakWatts() - bound;
        output.printf(
            Locale.ROOT,
            "| %s | %s | %.3f | %.3f | %.2f | %.2f | %.1f%% | %.1f%% | %.2f%% | %.2f%% |%n",
            directory.getFileName(),
            weight,
            history.computeWorstTenth(Burden::computeBurden),
            history.computeMean(Burden::computeBurden),
            history.computeWorstTenth(PlanSet::getLocalCost) / Aggregate.LOCAL_COST_SCALE,
            history.computeMean(PlanSet::getLocalCost) / Aggregate.LOCAL_COST_SCALE,
            100 * history.computeMean(BurdenHistory.MOVED),
            100 * history.computeAlwaysBurdenedShare(),
            100 * excessWatts / Math.abs(bound),
            100 * excessWatts / (SearchCommand.computeDefaultPeakWatts(plans) - bound));
      }
    }
    return 0;
  }
}
