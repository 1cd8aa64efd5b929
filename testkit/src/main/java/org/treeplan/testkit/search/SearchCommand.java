package org.treeplan.testkit.search;

import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.treeplan.cli.generate.PlanFileWriter;
import org.treeplan.core.cost.Objective;
import org.treeplan.core.optimize.SearchSettings;
import org.treeplan.core.plan.Aggregate;
import org.treeplan.core.plan.PlanSet;
import org.treeplan.node.plans.PlanFiles;
import org.treeplan.protocol.model.SearchModel;
import org.treeplan.protocol.run.RunGrid;
import org.treeplan.protocol.run.TreeSettings;
import org.treeplan.testkit.benchmark.PeakBound;
import org.treeplan.testkit.benchmark.Workload;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** Prints the quality of the search, from {@link SearchModel}, for directories of plan files. */
@Command(
    name = "search",
    description = "Measure the search without a cluster.",
    showDefaultValues = true)
public final class SearchCommand implements Callable<Integer> {
  private static final int MAX_REPLY_DELAY = 30;

  @Spec private @Nullable CommandSpec spec;

  @Parameters(arity = "1..*", paramLabel = "DIR", description = "Directories of plan files in kW.")
  private List<Path> directories = new ArrayList<>();

  @Mixin private GridOption gridOption = new GridOption();

  @Option(names = "--cost", description = "The cost to minimize.")
  private String cost = "peak";

  @Option(names = "--runs", description = "Runs per directory, each with its own tree seed.")
  private int runCount = 3;

  @Option(names = "--copies", description = "Agents per plan file.")
  private int copyCount = 1;

  @Option(
      names = "--drop-rate",
      description = "Share of members, and of subtrees, lost in each iteration.")
  private double dropRate;

  @Option(
      names = "--cohort-drop-rate",
      description = "Share of whole cohorts lost in each iteration.")
  private double cohortDropRate;

  @Option(
      names = "--late-share",
      description = "Share of agents that join after convergence; the recovery is measured.")
  private double lateShare;

  @Option(
      names = "--slow-share",
      description =
          "Share of agents that always reply 1 to " + MAX_REPLY_DELAY + " iterations late.")
  private double slowShare;

  @Option(names = "--no-comfort", description = "Skip the comfort phase.")
  private boolean skipsComfort;

  @Override
  public Integer call() {
    PrintWriter output = Objects.requireNonNull(spec).commandLine().getOut();
    output.println(
        "| workload | seed | iterations to 1% | iterations | polls | gap | excess | certificate below bound | mean local cost | moved | cost | limits met | stop reason |");
    output.println("| --- ".repeat(13) + "|");
    for (Path directory : directories) {
      List<PlanSet> distinct = readPlans(directory);
      double bound =
          copyCount * PeakBound.computeBound(distinct.stream().map(Workload::listWatts).toList());
      List<PlanSet> plans =
          Collections.nCopies(copyCount, distinct).stream().flatMap(List::stream).toList();
      IntStream.range(0, runCount)
          .parallel()
          .mapToObj(seed -> "| " + directory.getFileName() + " | " + measureRun(plans, bound, seed))
          .forEachOrdered(output::println);
    }
    return 0;
  }

  static List<PlanSet> readPlans(Path directory) {
    return PlanFiles.listFiles(directory).values().parallelStream()
        .map(file -> PlanFiles.readPlans(file, PlanFileWriter.WATTS_PER_UNIT))
        .toList();
  }

  static long computeDefaultPeakWatts(List<PlanSet> plans) {
    long[] total = new long[Aggregate.getWidth(plans.get(0).getSlotCount())];
    plans.forEach(planSet -> planSet.addTo(total, planSet.getDefaultIndex(), 1));
    return Aggregate.getPeakWatts(total);
  }

  private String measureRun(List<PlanSet> plans, double bound, int seed) {
    SearchSettings search =
        new SearchSettings(
            Objective.of(cost), SearchSettings.DEFAULT_MAX_ITERATIONS, !skipsComfort);
    TreeSettings tree =
        TreeSettings.create(
            TreeSettings.DEFAULT_FANOUT,
            TreeSettings.DEFAULT_COHORT_SIZE,
            TreeSettings.DEFAULT_MIN_MOVERS,
            seed);
    RunGrid grid = gridOption.planRun(plans.size(), plans.size() / copyCount, tree);
    SearchModel model =
        new SearchModel(
            plans,
            (int) (plans.size() * (1 - lateShare)),
            search,
            tree,
            grid.grid(),
            grid::getZone,
            grid.zoneMinMovers());

    model.enableDisclosureRule();
    model.setDropRate(dropRate);
    model.setCohortDropRate(cohortDropRate);
    SplittableRandom random = new SplittableRandom(seed).split();
    int[] delays =
        IntStream.generate(
                () -> random.nextDouble() < slowShare ? 1 + random.nextInt(MAX_REPLY_DELAY) : 0)
            .limit(plans.size())
            .toArray();
    model.setReplyDelays(agent -> delays[agent]);
    if (lateShare > 0) {
      model.runUntilConverged();
      model.joinRemainingAgents();
    }
    double earlierPollCount = model.getPollsPerAgent();
    List<long[]> totals = model.runUntilConverged();
    long[] result = model.getCommittedTotal();

    long defaultPeakWatts = computeDefaultPeakWatts(plans);
    double targetWatts = bound + 0.01 * (defaultPeakWatts - bound);
    long missCount =
        totals.stream().filter(total -> Aggregate.getPeakWatts(total) > targetWatts).count();
    return String.format(
        Locale.ROOT,
        "%d | %s | %d | %.1f | %s | %s | %s | %.3f | %s | %s | %d of %d | %s |",
        seed,
        missCount < totals.size() ? String.valueOf(missCount + 1) : "never",
        totals.size(),
        model.getPollsPerAgent() - earlierPollCount,
        formatPercent((Aggregate.getPeakWatts(result) - bound) / (defaultPeakWatts - bound)),
        formatPercent((Aggregate.getPeakWatts(result) - bound) / Math.abs(bound)),
        model
            .getLoop()
            .getCertificate()
            .map(proof -> formatPercent((bound - proof.lowerBoundWatts()) / Math.abs(bound)))
            .orElse("none"),
        (double) Aggregate.getLocalCost(result) / Aggregate.LOCAL_COST_SCALE / plans.size(),
        formatPercent((double) Aggregate.getMovedCount(result) / plans.size()),
        search.objective().computeCost(result).terms().get(0),
        grid.grid().nodes().size()
            - grid.grid().findViolations(model.getCommittedZoneTotals(), 0).size(),
        grid.grid().nodes().size(),
        model.getLoop().getStopReport().orElseThrow().reason());
  }

  private static String formatPercent(double share) {
    return String.format(Locale.ROOT, "%.3f%%", 100 * share);
  }
}
