package org.treeplan.cli.command;

import java.io.IOException;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.treeplan.node.process.HostProcess;
import org.treeplan.node.process.HostRuntime;
import org.treeplan.node.process.NodeProcess;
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
      names = "--date",
      paramLabel = "YYYY-MM-DD",
      description =
          "Delivery date of --plans; repeatable. Agents with stored plans for it keep those.")
  private List<LocalDate> dates = new ArrayList<>();

  @Mixin private ExtraConfigOptions extraConfigs = new ExtraConfigOptions();

  @Override
  public Integer call() throws IOException {
    if ((planFiles == null) != dates.isEmpty()) {
      throw new IllegalArgumentException("--plans and --date must be given together");
    }
    HostRuntime.PlanImporter importer =
        planFiles == null ? (agents, store) -> {} : new PlanFileImporter(planFiles, dates);
    return ProcessOptions.serveUntilStopped(
        NodeProcess.startGroup(
            extraConfigs.listSettings(options), settings -> HostProcess.start(settings, importer)));
  }
}
