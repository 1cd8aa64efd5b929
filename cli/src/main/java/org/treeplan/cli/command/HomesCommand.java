package org.treeplan.cli.command;

import java.io.IOException;
import java.time.LocalDate;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.treeplan.cli.client.ClientOptions;
import org.treeplan.cli.client.RunClient;
import org.treeplan.node.ledgerapi.RunView;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "homes", description = "List each home's status in a run as CSV.")
public final class HomesCommand implements Callable<Integer> {
  @Option(
      names = "--date",
      paramLabel = "DATE",
      description = "Use the newest run for this delivery day (default: the newest run).")
  private @Nullable LocalDate date;

  @Option(names = "--run", paramLabel = "ID", description = "Use this run.")
  private @Nullable String runId;

  @Option(
      names = "--status",
      paramLabel = "STATUS",
      description =
          "Only these, comma-separated: selected, offline, waiting, no_plans, faulty, incompatible.")
  private @Nullable String status;

  @Option(
      names = "--missed-days",
      paramLabel = "N",
      description = "Only homes that got no plan on at least the last N delivery days.")
  private int missedDays;

  @Option(
      names = "--search",
      paramLabel = "TEXT",
      description = "Only homes whose id contains TEXT, or whose software version is TEXT.")
  private String search = "";

  @Option(
      names = "--sort",
      paramLabel = "ORDER",
      description = "roster (default), or missed_days for the most missed days first.")
  private String sort = "roster";

  @Mixin private OutputOption output = new OutputOption();
  @Mixin private ClientOptions client = new ClientOptions();

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (date != null && runId != null) {
      throw new IllegalArgumentException("pass at most one of --date and --run");
    }
    output.validate();
    RunClient runs = new RunClient(client.createClient());
    Map<String, String> parameters =
        new HashMap<>(
            Map.of("missed_days", Integer.toString(missedDays), "search", search, "sort", sort));
    if (status != null) {
      parameters.put("status", status);
    }
    output.writeText(runs.getAgentCsv(runId == null ? findRunId(runs) : runId, parameters));
    return ExitCode.OK;
  }

  private String findRunId(RunClient runs) throws IOException, InterruptedException {
    Optional<RunView> run =
        date == null
            ? runs.findNewestRun()
            : runs.listRuns(date).stream().filter(other -> !other.isCancelled()).findFirst();
    return run.orElseThrow(
            () ->
                new IllegalStateException("there is no run" + (date == null ? "" : " for " + date)))
        .id();
  }
}
