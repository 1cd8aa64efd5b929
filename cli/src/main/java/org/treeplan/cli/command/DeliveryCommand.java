package org.treeplan.cli.command;

import java.io.IOException;
import java.time.LocalDate;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.treeplan.cli.client.ApiClient;
import org.treeplan.cli.client.ClientOptions;
import org.treeplan.cli.export.DeliveryExport;
import org.treeplan.node.http.Json;
import org.treeplan.node.ledgerapi.DeliveryRunView;
import org.treeplan.node.ledgerapi.DeliveryView;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "delivery",
    description = "Write the baseline, the plan, the metered load and the delivered flexibility.")
public final class DeliveryCommand implements Callable<Integer> {
  enum Format {
    CSV,
    JSON
  }

  private static final long POLL_MILLIS = 250;

  @Spec private CommandSpec spec = CommandSpec.create();

  @Option(names = "--date", paramLabel = "DATE", description = "The delivery day.")
  private @Nullable LocalDate date;

  @Option(names = "--from", paramLabel = "DATE", description = "The first of up to 366 days.")
  private @Nullable LocalDate firstDate;

  @Option(names = "--to", paramLabel = "DATE", description = "The last day of --from, inclusive.")
  private @Nullable LocalDate lastDate;

  @Option(names = "--node", paramLabel = "ID", description = "Only this congestion point.")
  private @Nullable String nodeId;

  @Option(
      names = "--collect",
      description = "First sum the homes' new readings of each day, and wait for that.")
  private boolean collectsReadings;

  @Option(names = "--format", paramLabel = "FORMAT", description = "csv (default) or json.")
  private Format format = Format.CSV;

  @Mixin private OutputOption output = new OutputOption();
  @Mixin private ClientOptions client = new ClientOptions();

  @Override
  public Integer call() throws IOException, InterruptedException {
    LocalDate from = date == null ? firstDate : date;
    LocalDate to = date == null ? lastDate : date;
    if (from == null || to == null || (date != null && (firstDate != null || lastDate != null))) {
      throw new IllegalArgumentException("pass --date, or both --from and --to");
    }
    output.validate();
    ApiClient api = client.createClient();
    DeliveryView.Listing listing = fetchDays(api, from, to);
    if (collectsReadings) {
      for (DeliveryView day : listing.days()) {
        collectReadings(api, day.date());
      }
      listing = fetchDays(api, from, to);
    }
    var export = new DeliveryExport(listing.days());
    output.writeText(format == Format.CSV ? export.formatCsv() : Json.format(listing) + "\n");
    spec.commandLine().getErr().append(export.describeCoverage()).flush();
    return ExitCode.OK;
  }

  private DeliveryView.Listing fetchDays(ApiClient api, LocalDate from, LocalDate to)
      throws IOException, InterruptedException {
    String node = nodeId == null ? "" : "&node=" + ApiClient.encodeSegment(nodeId);
    DeliveryView.Listing listing =
        api.sendJson(
            "GET",
            "/v1/delivery?from=" + from + "&to=" + to + node,
            null,
            DeliveryView.Listing.class);
    if (listing.days().isEmpty()) {
      throw new IllegalStateException(
          "no final result "
              + (from.equals(to) ? "for " + from : "from " + from + " to " + to)
              + (nodeId == null ? "" : " has a total for node '" + nodeId + "'"));
    }
    return listing;
  }

  private static void collectReadings(ApiClient api, LocalDate day)
      throws IOException, InterruptedException {
    String path = "/v1/delivery/" + day + "/runs";
    String id = api.sendJson("POST", path, Map.of(), DeliveryRunView.class).id();
    while (api.sendJson("GET", path, null, DeliveryRunView.Listing.class).runs().stream()
        .anyMatch(run -> run.id().equals(id) && !run.hasEnded())) {
      Thread.sleep(POLL_MILLIS);
    }
  }
}
