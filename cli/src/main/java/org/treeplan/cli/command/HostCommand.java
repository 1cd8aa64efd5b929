package org.treeplan.cli.command;

import java.io.IOException;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.treeplan.cli.local.PlanOrigin;
import org.treeplan.core.calendar.DeliveryDay;
import org.treeplan.node.config.ClusterConfig;
import org.treeplan.node.config.HostConfig;
import org.treeplan.node.process.HostProcess;
import org.treeplan.node.process.HostRuntime;
import org.treeplan.node.process.NodeProcess;
import org.treeplan.node.process.ProcessSettings;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "host", description = "Run a host with its agents in the foreground.")
public final class HostCommand implements Callable<Integer> {
  @Mixin private ProcessOptions options = new ProcessOptions();

  @ArgGroup(exclusive = false)
  private @Nullable PlanFileOptions planFiles;

  @Option(
      names = "--generate-plans",
      paramLabel = "SEED",
      hidden = true,
      description = "Instead of --plans: those that 'treeplan generate --seed SEED' would write.")
  private @Nullable Long populationSeed;

  @Option(
      names = "--date",
      paramLabel = "YYYY-MM-DD",
      description =
          "Delivery date of --plans; repeatable. Agents with stored plans for it keep those.")
  private List<LocalDate> dates = new ArrayList<>();

  @Option(
      names = "--slot-count",
      paramLabel = "N",
      description =
          "Slots that --plans must cover, for runs with their own slot_count (default: those of --date).")
  private @Nullable Integer slotCount;

  @Mixin private ExtraConfigOptions extraConfigs = new ExtraConfigOptions();

  @Override
  public Integer call() throws IOException {
    if ((planFiles == null && populationSeed == null) != dates.isEmpty()) {
      throw new IllegalArgumentException("--plans and --date must be given together");
    }
    return ProcessOptions.serveUntilStopped(
        NodeProcess.startGroup(
            extraConfigs.listSettings(options),
            settings -> HostProcess.start(settings, createImporter(settings))));
  }

  private HostRuntime.PlanImporter createImporter(ProcessSettings settings) throws IOException {
    PlanOrigin origin;
    if (planFiles != null) {
      origin = PlanOrigin.ofFiles(planFiles.getDirectory(), planFiles.getWattsPerUnit());
    } else if (populationSeed != null) {
      origin = PlanOrigin.ofSeed(populationSeed);
    } else {
      return (agents, store) -> {};
    }
    if (slotCount != null) {
      int count = slotCount;
      return new PlanFileImporter(origin, dates, date -> count);
    }
    ClusterConfig cluster = HostConfig.read(settings.configDirectory()).cluster();
    return new PlanFileImporter(
        origin,
        dates,
        date -> new DeliveryDay(date, cluster.timeZone(), cluster.slotSeconds()).getSlotCount());
  }
}
