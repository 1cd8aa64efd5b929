package org.treeplan.cli.command;

import java.io.IOException;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.treeplan.node.process.HostProcess;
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

  @Option(
      names = "--extra-config",
      paramLabel = "DIR",
      description =
          "Also run the host of this configuration directory, with 'data' beside it; repeatable.")
  private List<Path> extraConfigDirectories = new ArrayList<>();

  @Override
  public Integer call() throws IOException {
    if ((planFiles == null) != dates.isEmpty()) {
      throw new IllegalArgumentException("--plans and --date must be given together");
    }
    return ProcessOptions.serveUntilStopped(
        HostProcess.start(
            Stream.concat(
                    Stream.of(options.toSettings()),
                    extraConfigDirectories.stream().map(options::toSettings))
                .toList(),
            planFiles == null ? (agents, store) -> {} : new PlanFileImporter(planFiles, dates)));
  }
}
