package org.treeplan.cli.command;

import java.io.IOException;
import java.time.LocalDate;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.treeplan.cli.client.ClientOptions;
import org.treeplan.cli.client.DeliveryClient;
import org.treeplan.cli.export.DeliveryExport;
import org.treeplan.node.http.CsvText;
import org.treeplan.node.http.Json;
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

  @Option(
      names = "--unmetered",
      description = "Instead, list the homes whose readings were never counted.")
  private boolean listsUnmeteredHomes;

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
    if (listsUnmeteredHomes && (date == null || nodeId != null)) {
      throw new IllegalArgumentException("--unmetered needs --date, and takes no --node");
    }
    output.validate();
    var ledger = new DeliveryClient(client.createClient());
    if (collectsReadings) {
      for (DeliveryView day : listDays(ledger, from, to)) {
        // A period may include days that have not ended. For --date, the ledger refuses those.
        if (date != null
            || day.slots()
                .get(day.slots().size() - 1)
                .end()
                .isBefore(OffsetDateTime.now(ZoneOffset.UTC))) {
          ledger.collectReadings(day.date(), run -> {});
        }
      }
    }
    var export = new DeliveryExport(listDays(ledger, from, to));
    if (listsUnmeteredHomes) {
      output.writeText(formatUnmeteredHomes(ledger.listUnmeteredHomes(from)));
    } else {
      output.writeText(format == Format.CSV ? export.formatCsv() : Json.format(export) + "\n");
    }
    spec.commandLine().getErr().append(export.describeCoverage()).flush();
    return ExitCode.OK;
  }

  private List<DeliveryView> listDays(DeliveryClient ledger, LocalDate from, LocalDate to)
      throws IOException, InterruptedException {
    List<DeliveryView> days = ledger.listDays(from, to, nodeId);
    if (days.isEmpty()) {
      throw new IllegalStateException(
          "no final result "
              + (from.equals(to) ? "for " + from : "from " + from + " to " + to)
              + (nodeId == null
                  ? ""
                  : " has a total for node '" + nodeId + "' that these credentials may read"));
    }
    return days;
  }

  private String formatUnmeteredHomes(List<String> agentIds) {
    return format == Format.JSON
        ? Json.format(Map.of("agent_ids", agentIds)) + "\n"
        : agentIds.stream()
            .map(id -> CsvText.FORMAT.format(CsvText.escapeText(id)) + "\n")
            .collect(Collectors.joining("", "agent_id\n", ""));
  }
}
