package org.treeplan.cli.command;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.treeplan.node.config.AgentConfig;
import org.treeplan.node.plans.PlanFiles;
import org.treeplan.node.plans.PlanStore;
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

  @Override
  public Integer call() throws IOException {
    if ((planFiles == null) != dates.isEmpty()) {
      throw new IllegalArgumentException("--plans and --date must be given together");
    }
    return ProcessOptions.serveUntilStopped(
        HostProcess.start(options.toSettings(), this::importPlans));
  }

  private void importPlans(List<AgentConfig> agents, PlanStore store) throws IOException {
    for (LocalDate date : dates) {
      importDate(Objects.requireNonNull(planFiles), date, agents, store);
      store.unloadIdleDates();
    }
  }

  private static void importDate(
      PlanFileOptions planFiles, LocalDate date, List<AgentConfig> agents, PlanStore store)
      throws IOException {
    Path directory = planFiles.getDirectory();
    double wattsPerUnit = planFiles.getWattsPerUnit();
    PlanFiles.checkNotation(
        directory,
        agents.stream()
            .map(agent -> PlanFiles.getFile(directory, agent.id()))
            .filter(Files::exists));
    String isoDate = date.toString();
    store.importPlans(
        isoDate,
        agents.parallelStream()
            .filter(agent -> store.getVersions(agent.number(), isoDate).isEmpty())
            .collect(
                Collectors.toMap(
                    AgentConfig::number,
                    agent ->
                        PlanFiles.readPlans(
                            PlanFiles.getFile(directory, agent.id()), wattsPerUnit))));
  }
}
