package org.treeplan.cli.command;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.treeplan.cli.client.ApiClient;
import org.treeplan.cli.client.ApiException;
import org.treeplan.cli.client.ClientOptions;
import org.treeplan.cli.client.RunClient;
import org.treeplan.node.ledgerapi.ReplicaView;
import org.treeplan.node.ledgerapi.RunView;
import org.treeplan.node.ledgerapi.VersionView;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(name = "status", description = "Show the replicas, the schedule and the current runs.")
public final class StatusCommand implements Callable<Integer> {
  @Spec private CommandSpec spec = CommandSpec.create();

  @Option(names = "--run", paramLabel = "ID", description = "Show only this run.")
  private @Nullable String runId;

  @Mixin private ClientOptions client = new ClientOptions();

  @Override
  public Integer call() throws IOException, InterruptedException {
    ApiClient api = client.createClient();
    StatusPrinter printer = new StatusPrinter(spec.commandLine().getOut());
    HealthPrinter health = new HealthPrinter(printer);
    try {
      // The replicas come first, because only their route responds without a quorum.
      ReplicaView.Listing replicas =
          api.sendJson("GET", "/v1/replicas", null, ReplicaView.Listing.class);
      printer.printReplicas(replicas.replicas());
      health.printWarnings(replicas.warnings());
    } catch (ApiException e) {
      // A grid credential may read all but the replicas.
      if (!e.isForbidden()) {
        throw e;
      }
    }
    health.printVersions(
        api.sendJson("GET", "/v1/versions", null, VersionView.Listing.class).versions());
    printer.printSchedule(ScheduleCommand.sendRequest(api, "GET", null));
    RunClient runs = new RunClient(api);
    List<RunView> shown = runId == null ? runs.listCurrentRuns() : List.of(runs.getRun(runId));
    if (shown.isEmpty()) {
      printer.printRow("Run", "none; open one with 'treeplan run'");
    }
    for (RunView run : shown) {
      spec.commandLine().getOut().println();
      new RunPrinter(printer).printRun(run);
    }
    return ExitCode.OK;
  }
}
