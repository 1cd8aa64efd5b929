package org.treeplan.cli.command;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Instant;
import java.time.LocalDate;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.treeplan.cli.client.ClientOptions;
import org.treeplan.cli.client.RunClient;
import org.treeplan.cli.export.TotalExport;
import org.treeplan.cli.export.UftpPrognosis;
import org.treeplan.node.http.Json;
import org.treeplan.node.ledgerapi.RunView;
import org.treeplan.node.storage.DurableFiles;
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

  @Spec private CommandSpec spec = CommandSpec.create();

  @Option(
      names = "--date",
      paramLabel = "DATE",
      description = "Export the newest final run for this delivery day.")
  private @Nullable LocalDate date;

  @Option(names = "--run", paramLabel = "ID", description = "Export this final run.")
  private @Nullable String runId;

  @Option(names = "--format", paramLabel = "FORMAT", description = "csv (default), json or uftp.")
  private Format format = Format.CSV;

  @Option(
      names = "--output",
      paramLabel = "FILE",
      description = "Replace this file atomically (default: standard output).")
  private @Nullable Path outputFile;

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
      description = "UFTP: an entity address, such as ean.871234567890123456.")
  private String congestionPoint = "";

  @Mixin private ClientOptions client = new ClientOptions();

  @Override
  public Integer call() throws IOException, InterruptedException {
    if ((date == null) == (runId == null)) {
      throw new IllegalArgumentException("pass exactly one of --date and --run");
    }
    if (outputFile != null && Files.exists(outputFile) && !Files.isRegularFile(outputFile)) {
      throw new IllegalArgumentException("--output is " + outputFile + ", expected a regular file");
    }
    RunClient runs = new RunClient(client.createClient());
    RunView run =
        selectFinalRun(
            date == null
                ? List.of(runs.getRun(Objects.requireNonNull(runId)))
                : runs.listRuns(date));
    String text = formatTotal(TotalExport.create(run, runs.getLatestRound(run.id())));
    writeOutput(text);
    return ExitCode.OK;
  }

  private void writeOutput(String text) throws IOException {
    if (outputFile == null) {
      spec.commandLine().getOut().append(text).flush();
      if (System.out.checkError()) {
        throw new IOException("the export is incomplete: writing to standard output failed");
      }
      return;
    }
    // The umask decides, because a gateway under another user has to read this file.
    DurableFiles.writeAtomically(
        outputFile,
        text.getBytes(StandardCharsets.UTF_8),
        PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-rw-rw-")));
  }

  private RunView selectFinalRun(List<RunView> newestFirst) {
    for (RunView run : newestFirst) {
      if (run.isFinal()) {
        return run;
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
    return switch (format) {
      case CSV -> total.formatCsv();
      case JSON -> Json.format(total) + "\n";
      case UFTP ->
          new UftpPrognosis(senderDomain, recipientDomain, congestionPoint)
              .formatMessage(total, Instant.now());
    };
  }
}
