package org.treeplan.cli.command;

import java.io.IOException;
import java.time.Instant;
import java.time.LocalDate;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.treeplan.cli.client.ApiClient;
import org.treeplan.cli.client.ClientOptions;
import org.treeplan.cli.client.RunClient;
import org.treeplan.cli.export.PeriodExport;
import org.treeplan.cli.export.TotalExport;
import org.treeplan.cli.export.UftpPrognosis;
import org.treeplan.node.http.Json;
import org.treeplan.node.ledgerapi.RoundView;
import org.treeplan.node.ledgerapi.RunView;
import org.treeplan.node.series.InputErrors;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(name = "export", description = "Write a final total as CSV, JSON or a UFTP D-Prognosis.")
public final class ExportCommand implements Callable<Integer> {
  enum Format {
    CSV,
    JSON,
    UFTP
  }

  private static final String NODE_PLACEHOLDER = "{node}";

  @Spec private CommandSpec spec = CommandSpec.create();

  @Option(
      names = "--date",
      paramLabel = "DATE",
      description = "Export the newest final run for this delivery day.")
  private @Nullable LocalDate date;

  @Option(names = "--run", paramLabel = "ID", description = "Export this final run.")
  private @Nullable String runId;

  @Option(
      names = "--from",
      paramLabel = "DATE",
      description = "Export each day from this one, with the curve before and after.")
  private @Nullable LocalDate firstDate;

  @Option(names = "--to", paramLabel = "DATE", description = "The last day of --from, inclusive.")
  private @Nullable LocalDate lastDate;

  @Option(names = "--node", paramLabel = "ID", description = "Export this congestion point.")
  private @Nullable String nodeId;

  @Option(names = "--format", paramLabel = "FORMAT", description = "csv (default), json or uftp.")
  private Format format = Format.CSV;

  @Mixin private OutputOption output = new OutputOption();

  @Option(
      names = "--sender-domain",
      paramLabel = "DOMAIN",
      description = "UFTP: the aggregator's domain.")
  private String senderDomain = "";

  @Option(
      names = "--recipient-domain",
      paramLabel = "DOMAIN",
      description = "UFTP: the grid operator's domain.")
  private String recipientDomain = "";

  @Option(
      names = "--congestion-point",
      paramLabel = "ADDRESS",
      description =
          "UFTP: an entity address, such as ean.871234567890123456. {node} stands for the node id, and without --node gives one file per node in the directory --output (default: {node}).")
  private String congestionPoint = NODE_PLACEHOLDER;

  @Mixin private ClientOptions client = new ClientOptions();

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (Stream.of(date, runId, firstDate).filter(Objects::nonNull).count() != 1
        || (firstDate == null) != (lastDate == null)) {
      throw new IllegalArgumentException(
          "pass exactly one of --date and --run, or both --from and --to");
    }
    boolean isPerNode =
        format == Format.UFTP && nodeId == null && congestionPoint.contains(NODE_PLACEHOLDER);
    if (!isPerNode) {
      output.validate();
    }
    RunClient runs = new RunClient(client.createClient());
    if (firstDate != null && lastDate != null) {
      exportPeriod(runs, firstDate, lastDate);
      return ExitCode.OK;
    }
    RunView run =
        selectFinalRun(
            date == null
                ? List.of(runs.getRun(Objects.requireNonNull(runId)))
                : runs.listRuns(date));
    RoundView round = runs.getLatestRound(run.id());
    if (isPerNode) {
      exportNodes(run, round);
    } else {
      output.writeText(formatTotal(TotalExport.create(run, round, nodeId)));
    }
    return ExitCode.OK;
  }

  private void exportNodes(RunView run, RoundView round) throws IOException {
    if (run.nodes().isEmpty()) {
      throw new IllegalArgumentException(
          "run "
              + run.id()
              + " enforces no nodes; pass --congestion-point with the address of its total");
    }
    Map<String, String> files = new LinkedHashMap<>();
    for (RoundView.NodeTotal node : round.nodes()) {
      files.put(
          run.id() + "_" + ApiClient.encodeSegment(node.nodeId()) + ".xml",
          formatTotal(TotalExport.create(run, round, node.nodeId())));
    }
    output.writeFiles(files);
    if (round.nodes().size() < run.nodes().size()) {
      spec.commandLine()
          .getErr()
          .printf(
              "Warning: %s nodes have no file, because only an operator credential reads their totals.%n",
              run.nodes().size() - round.nodes().size())
          .flush();
    }
    if (!run.omittedNodeIds().isEmpty()) {
      spec.commandLine()
          .getErr()
          .printf(
              "Warning: run %s has no total for %s, so no file replaces an earlier prognosis there.%n",
              run.id(), InputErrors.quoteItems(run.omittedNodeIds()))
          .flush();
    }
  }

  private void exportPeriod(RunClient runs, LocalDate first, LocalDate last)
      throws IOException, InterruptedException {
    if (format == Format.UFTP) {
      throw new IllegalArgumentException(
          "--format uftp covers one day; pass --date instead of --from and --to");
    }
    PeriodExport period = PeriodExport.fetch(runs, first, last, nodeId);
    output.writeText(format == Format.CSV ? period.formatCsv() : Json.format(period) + "\n");
    spec.commandLine().getErr().append(period.describeSavings()).flush();
  }

  private RunView selectFinalRun(List<RunView> newestFirst) {
    for (RunView run : newestFirst) {
      if (run.isFinal()) {
        return run;
      }
      if (run.isCancelled()) {
        continue;
      }
      if (run.isAbandoned()) {
        throw new IllegalStateException(StatusPrinter.describeAbandonedRun(run));
      }
      spec.commandLine()
          .getErr()
          .printf(
              "treeplan: run %s is still %s; its cutoff is %s%n",
              run.id(), run.state(), run.cutoff());
    }
    throw new IllegalStateException("no final result for " + (date == null ? runId : date));
  }

  private String formatTotal(TotalExport total) {
    total
        .describeEstimate()
        .ifPresent(text -> spec.commandLine().getErr().printf("Warning: %s.%n", text).flush());
    return switch (format) {
      case CSV -> total.formatCsv();
      case JSON -> Json.format(total) + "\n";
      case UFTP ->
          new UftpPrognosis(
                  senderDomain,
                  recipientDomain,
                  congestionPoint.replace(
                      NODE_PLACEHOLDER, Objects.requireNonNullElse(total.nodeId(), "")))
              .formatMessage(total, Instant.now());
    };
  }
}
