package org.treeplan.cli.command;

import java.io.IOException;
import java.nio.file.Path;
import java.time.LocalDate;
import java.time.ZoneId;
import java.util.concurrent.Callable;
import org.treeplan.cli.local.ClusterManifest;
import org.treeplan.cli.local.ClusterSpec;
import org.treeplan.cli.local.ExitCleanup;
import org.treeplan.cli.local.LocalCluster;
import org.treeplan.cli.local.PlanDirectory;
import org.treeplan.cli.solve.ProgressLog;
import org.treeplan.core.calendar.DeliveryDay;
import org.treeplan.protocol.run.TreeSettings;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "cluster",
    description =
        "Start or restart a local cluster with the agents of the plan files. Opens no run.")
public final class ClusterCommand implements Callable<Integer> {
  private static final int SECONDS_PER_MINUTE = 60;

  @Mixin private PlanFileOptions planOptions = new PlanFileOptions();

  @Option(
      names = "--date",
      required = true,
      paramLabel = "YYYY-MM-DD",
      description = "Delivery date of the plans.")
  private LocalDate date = LocalDate.EPOCH;

  @Option(
      names = "--data-dir",
      required = true,
      paramLabel = "DIR",
      description = "Directory for cluster.json, credentials, data and logs.")
  private Path dataDirectory = Path.of("");

  @Option(
      names = "--time-zone",
      paramLabel = "ZONE",
      description = "IANA time zone of the delivery days (default: ${DEFAULT-VALUE}).")
  private ZoneId timeZone = ZoneId.of("UTC");

  @Mixin private LocalClusterOptions clusterOptions = new LocalClusterOptions();

  @Option(
      names = "--min-movers",
      paramLabel = "N",
      description =
          "Lowest min_movers of a run that the agents accept (default: ${DEFAULT-VALUE}).")
  private int minMovers = TreeSettings.DEFAULT_MIN_MOVERS;

  // Lets a test delay single agents and cut links. Off because any holder of an API token could
  // then disrupt a run; turn it on for fault tests only (journal/0027-fault-injection.md).
  @Option(
      names = "--enable-fault-injection",
      description = "Serve the /v1/faults routes at every process. For tests only.")
  private boolean enablesFaultInjection;

  @Override
  public Integer call() throws IOException, InterruptedException {
    TreeSettings tree =
        TreeSettings.create(
            TreeSettings.DEFAULT_FANOUT,
            Math.max(TreeSettings.DEFAULT_COHORT_SIZE, minMovers),
            minMovers,
            0);
    PlanDirectory plans =
        PlanDirectory.validateFiles(planOptions.getDirectory(), planOptions.getWattsPerUnit());
    ClusterSpec spec =
        clusterOptions.createSpec(plans, createDay(plans.slotCount()), tree, enablesFaultInjection);
    try (ExitCleanup cleanup = new ExitCleanup()) {
      ProgressLog.printStep("Starting " + spec.describeSize());
      ClusterManifest manifest = LocalCluster.start(dataDirectory, spec, cleanup).getManifest();
      System.out.println(
          "Dashboard and API: " + manifest.listProcesses(ClusterManifest.Role.LEDGER).get(0).url());
      System.out.println(
          "Processes and tokens: " + dataDirectory.resolve(ClusterManifest.FILE_NAME));
      System.out.println("Operator credentials: " + Path.of(manifest.caCertificate()).getParent());
      ProgressLog.printStep("The cluster is ready; press Ctrl-C to stop it");
      Thread.currentThread().join();
    }
    return 0;
  }

  private DeliveryDay createDay(int slotCount) {
    int minuteCount = (int) DeliveryDay.computeDaySeconds(date, timeZone) / SECONDS_PER_MINUTE;
    if (minuteCount % slotCount != 0) {
      throw new IllegalArgumentException(
          "the plans have %s slots, which do not divide the %s minutes of --date %s in --time-zone %s into whole minutes"
              .formatted(slotCount, minuteCount, date, timeZone));
    }
    return new DeliveryDay(date, timeZone, minuteCount / slotCount * SECONDS_PER_MINUTE);
  }
}
