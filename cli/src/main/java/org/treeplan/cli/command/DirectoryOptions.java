package org.treeplan.cli.command;

import java.nio.file.Path;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The configuration and data directories of a host or a ledger replica. */
final class DirectoryOptions {
  @Option(
      names = "--config",
      required = true,
      paramLabel = "DIR",
      description = "Configuration directory written by 'init' or 'enroll'.")
  private Path configDirectory = Path.of("");

  @Option(
      names = "--data-dir",
      paramLabel = "DIR",
      description = "Data directory. Default: 'data' beside the configuration directory.")
  private @Nullable Path dataDirectory;

  Path getConfigDirectory() {
    return configDirectory;
  }

  Path getDataDirectory() {
    return Objects.requireNonNullElse(dataDirectory, getDefaultDataDirectory(configDirectory));
  }

  /**
   * Returns the data directory of a process that is started separately. The default applies only to
   * the layout that {@code init} writes.
   */
  Path requireKnownDataDirectory() {
    if (dataDirectory == null && !configDirectory.toAbsolutePath().normalize().endsWith("config")) {
      throw new IllegalArgumentException(
          "--data-dir is required, because "
              + configDirectory
              + " is not named 'config'. Pass the data directory with which the replica is started; that of the systemd unit is /var/lib/treeplan/ledger");
    }
    return getDataDirectory();
  }

  static Path getDefaultDataDirectory(Path configDirectory) {
    return configDirectory.toAbsolutePath().normalize().resolveSibling("data");
  }
}
