package org.treeplan.cli.client;

import java.nio.file.Path;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The configuration and data directories of a host or a ledger replica. */
public final class DirectoryOptions {
  @Option(
      names = "--config",
      required = true,
      paramLabel = "DIR",
      description = "Configuration directory, which 'init' or 'enroll' writes.")
  private Path configDirectory = Path.of("");

  @Option(
      names = "--data-dir",
      paramLabel = "DIR",
      description = "Data directory. Default: 'data' beside the configuration directory.")
  private @Nullable Path dataDirectory;

  public Path getConfigDirectory() {
    return configDirectory;
  }

  public Path getDataDirectory() {
    return Objects.requireNonNullElse(dataDirectory, getDefaultDataDirectory(configDirectory));
  }

  /**
   * Returns the data directory of a process that is started separately. The default applies only to
   * the layout that {@code init} writes.
   */
  public Path requireKnownDataDirectory() {
    if (dataDirectory == null && !configDirectory.toAbsolutePath().normalize().endsWith("config")) {
      throw new IllegalArgumentException(
          "--data-dir is required, because "
              + configDirectory
              + " is not named 'config'. Pass the data directory with which the replica is started; that of the systemd unit is /var/lib/treeplan/ledger");
    }
    return getDataDirectory();
  }

  public String formatOptions() {
    return "--config "
        + configDirectory
        + (dataDirectory == null ? "" : " --data-dir " + dataDirectory);
  }

  public static Path getDefaultDataDirectory(Path configDirectory) {
    return configDirectory.toAbsolutePath().normalize().resolveSibling("data");
  }
}
