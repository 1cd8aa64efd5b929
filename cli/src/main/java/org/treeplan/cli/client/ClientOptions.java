package org.treeplan.cli.client;

import java.io.IOException;
import java.nio.file.Path;
import picocli.CommandLine.Option;

/** The picocli mixin of every command that calls the ledger. */
public final class ClientOptions {
  @Option(
      names = "--credentials",
      paramLabel = "DIR",
      defaultValue = "${env:TREEPLAN_CREDENTIALS:-operator}",
      description =
          "Directory with client.json and ca.pem (default: TREEPLAN_CREDENTIALS, else ./operator).")
  private Path directory = Path.of("operator");

  public Path getDirectory() {
    return directory;
  }

  public ApiClient createClient() throws IOException {
    return ApiClient.createForLedger(directory);
  }
}
