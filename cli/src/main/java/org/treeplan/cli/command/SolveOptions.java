package org.treeplan.cli.command;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.treeplan.cli.epos.EposTables;
import org.treeplan.cli.grid.GridFiles;
import org.treeplan.cli.grid.GridText;
import org.treeplan.cli.grid.SmallZoneOption;
import org.treeplan.cli.local.ClassArchives;
import org.treeplan.cli.local.ClusterSpec;
import org.treeplan.cli.local.ExitCleanup;
import org.treeplan.cli.local.LocalCluster;
import org.treeplan.cli.local.PlanDirectory;
import org.treeplan.cli.solve.ProgressLog;
import org.treeplan.cli.solve.ResultFiles;
import org.treeplan.cli.solve.ResultSummary;
import org.treeplan.cli.solve.SolveResult;
import org.treeplan.cli.solve.Solver;
import org.treeplan.core.optimize.SearchSettings;
import org.treeplan.core.validation.Arguments;
import org.treeplan.node.enrollment.HostSpec;
import org.treeplan.node.ledgerapi.GridBody;
import org.treeplan.node.ledgerapi.GridView;
import org.treeplan.node.ledgerapi.OpenRunBody;
import org.treeplan.protocol.run.TreeSettings;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options and steps that {@code solve} and {@code demo} share. */
final class SolveOptions {

  @Mixin private LocalClusterOptions clusterOptions = new LocalClusterOptions();
  @Mixin private RunSettingsOptions runOptions = new RunSettingsOptions();
  @Mixin private SmallZoneOption smallZones = new SmallZoneOption();

  @Option(
      names = "--classic",
      description =
          "Run plain I-EPOS, which reveals plans to other agents, and also write its three CSV files.")
  private boolean classic;

  @Option(
      names = "--reshuffle",
      description =
          "With --classic: continue on a new tree after each stall, up to --max-iterations.")
  private boolean reshuffle;

  @Option(
      names = "--grid",
      paramLabel = "DIR",
      description =
          "Enforce the limits in this directory's grid.csv and homes.csv, and write nodes.csv.")
  private @Nullable Path gridDirectory;

  @Option(
      names = "--timeout",
      paramLabel = "SECONDS",
      description = "Time from opening the run to its cutoff (default: ${DEFAULT-VALUE}).")
  private int timeoutSeconds = 900;

  @Option(
      names = "--data-dir",
      paramLabel = "DIR",
      description =
          "Keep the cluster's data and logs in this new directory (default: a temporary directory).")
  private @Nullable Path dataDirectory;

  /**
   * Saves class loading and profiling in each later start (docs/performance.md). Off by default,
   * because writing takes 20 s and 220 MB; use it once before many runs of one build
   * (journal/0400-cold-solve.md).
   */
  @Option(
      names = "--archive-classes",
      description =
          "Afterwards, write class archives beside treeplan.jar, which speed up later local clusters.")
  private boolean archivesClasses;

  /**
   * Solves the plans on a new cluster, which {@code cleanup} stops, prints the result and returns
   * the exit status.
   */
  int solvePlans(
      PlanDirectory plans, boolean isUnitless, @Nullable Path outputDirectory, ExitCleanup cleanup)
      throws IOException, InterruptedException {
    Arguments.requireRange("--timeout", timeoutSeconds, 10, 86_400);
    if (dataDirectory != null && Files.exists(dataDirectory)) {
      throw new IllegalArgumentException(
          "--data-dir " + dataDirectory + " exists, expected a new directory");
    }
    if (smallZones.isSet() && gridDirectory == null) {
      throw new IllegalArgumentException("--min-node-movers requires --grid");
    }
    GridBody grid =
        gridDirectory == null
            ? null
            : smallZones.applyTo(GridFiles.readGrid(gridDirectory, runOptions.getDecimal()));
    double wattsPerUnit = plans.wattsPerUnit();
    OpenRunBody settings = new OpenRunBody();
    runOptions.applyTo(settings, wattsPerUnit, curve -> curve.alignToSlots(plans.slotCount()));
    settings.classic = classic;
    settings.reshuffle = reshuffle;
    SearchSettings search = settings.createSearchSettings();
    if (archivesClasses) {
      clusterOptions.getJvmOptions().add(ClassArchives.RECORD_OPTION);
    }
    ClusterSpec spec = smallZones.lowerFloor(createSpec(plans, settings, clusterOptions));
    if (grid != null) {
      validateGrid(grid, spec.plans());
    }
    if (outputDirectory != null) {
      Files.createDirectories(outputDirectory);
    }
    ProgressLog.printStep("Starting " + spec.describeSize());
    LocalCluster cluster =
        LocalCluster.start(
            dataDirectory == null ? cleanup.createTemporaryDirectory() : dataDirectory,
            spec,
            cleanup);
    if (grid != null) {
      GridCommand.sendRequest(cluster.getLedgerClient(), "PUT", grid);
      String path = "/v1/grid?min_movers=" + settings.createTreeSettings(0).minMovers();
      GridText.describeGrid(cluster.getLedgerClient().sendJson("GET", path, null, GridView.class))
          .lines()
          .forEach(ProgressLog::printStep);
    }
    Double unitlessScale = isUnitless ? wattsPerUnit : null;
    SolveResult result =
        Solver.solvePlans(cluster, settings, Duration.ofSeconds(timeoutSeconds), unitlessScale);
    if (classic) {
      result = result.withBaseline(spec.plans().sumDefaultPlans(), search.objective());
    }
    if (outputDirectory != null) {
      Map<String, String> files = ResultFiles.formatFiles(result, unitlessScale, grid != null);
      if (classic) {
        EposTables tables = new EposTables();
        tables.addRun(result, search, wattsPerUnit);
        files.putAll(tables.formatFiles());
      }
      ResultFiles.writeFiles(outputDirectory, files);
      ProgressLog.printStep("Wrote the result and report.html to " + outputDirectory);
    }
    System.out.print(ResultSummary.describeResult(result, unitlessScale));
    if (!search.objective().isPlainPeak()) {
      System.out.print(ResultSummary.describeCost(result, search.objective()));
    }
    if (archivesClasses) {
      cluster.haltProcesses();
    }
    return RunExitCode.computeExitCode(result.run());
  }

  private static void validateGrid(GridBody grid, PlanDirectory plans) {
    grid.createDefinition(
        plans.agents().stream().map(HostSpec.Agent::id).collect(Collectors.toSet())::contains);
  }

  /** Validates the settings, and returns the cluster that solves {@code plans}. */
  static ClusterSpec createSpec(
      PlanDirectory plans, OpenRunBody settings, LocalClusterOptions clusterOptions) {
    TreeSettings tree = settings.createTreeSettings(0);
    SearchSettings search = settings.createSearchSettings();
    tree.requireSupport(search);
    search.objective().validate(plans.slotCount());
    return clusterOptions.shareProcesses(
        clusterOptions.createSpec(
            search.isClassic() ? plans.withZeroProfiles() : plans,
            ClusterSpec.createNominalDay(),
            tree,
            false));
  }
}
