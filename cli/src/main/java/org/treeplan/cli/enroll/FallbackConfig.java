package org.treeplan.cli.enroll;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import org.treeplan.core.validation.Arguments;
import org.treeplan.node.config.ConfigFiles;

/**
 * The file {@code fallback.json} in a home's configuration directory. Only {@code --restore} reads
 * it, because the ledger forgets the curve of a home that is removed. Earlier releases wrote none.
 *
 * @param hourlyWatts empty for the standard profile
 */
record FallbackConfig(int version, int[] hourlyWatts) {
  private static final String FILE_NAME = "fallback.json";

  FallbackConfig {
    Arguments.requirePresent("hourly_watts", hourlyWatts);
  }

  static Optional<FallbackConfig> readIfPresent(Path configDirectory) throws IOException {
    return ConfigFiles.readFileIfPresent(configDirectory.resolve(FILE_NAME), FallbackConfig.class);
  }

  void write(Path configDirectory) throws IOException {
    ConfigFiles.writeFile(configDirectory.resolve(FILE_NAME), this);
  }
}
