package org.treeplan.cli.command;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.treeplan.cli.client.DirectoryOptions;
import org.treeplan.node.config.Endpoint;
import org.treeplan.node.process.NodeProcess;
import org.treeplan.node.process.ProcessSettings;
import org.treeplan.node.runtime.FatalErrors;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options and the lifecycle that {@code host} and {@code ledger} share. */
final class ProcessOptions {
  @Mixin private DirectoryOptions directories = new DirectoryOptions();

  @Option(
      names = "--listen",
      paramLabel = "HOST:PORT",
      description =
          "Interface and port for connections from hosts. Default: as configured. A host ignores it.")
  private @Nullable String transportAddress;

  @Option(
      names = "--http-listen",
      paramLabel = "HOST:PORT",
      description = "Interface and port of the HTTP API. Default: as configured.")
  private @Nullable String apiAddress;

  @Option(
      names = "--enable-fault-injection",
      description = "Serve /v1/faults. For tests and benchmarks only.")
  private boolean enablesFaultInjection;

  Path getConfigDirectory() {
    return directories.getConfigDirectory();
  }

  ProcessSettings toSettings() {
    return new ProcessSettings(
        directories.getConfigDirectory(),
        directories.getDataDirectory(),
        Optional.ofNullable(transportAddress).map(Endpoint::parse),
        Optional.ofNullable(apiAddress).map(Endpoint::parse),
        enablesFaultInjection);
  }

  /** Returns the settings of another node in this process, which listens as configured. */
  ProcessSettings toSettings(Path configDirectory) {
    return new ProcessSettings(
        configDirectory,
        DirectoryOptions.getDefaultDataDirectory(configDirectory),
        Optional.empty(),
        Optional.empty(),
        enablesFaultInjection);
  }

  /** Blocks until a signal stops the JVM, or throws if {@code process} fails. */
  static int serveUntilStopped(NodeProcess process) throws IOException {
    FatalErrors.installHandler();
    Runtime.getRuntime().addShutdownHook(new Thread(process::close, "shutdown"));
    process.awaitTermination();
    return 0;
  }
}
