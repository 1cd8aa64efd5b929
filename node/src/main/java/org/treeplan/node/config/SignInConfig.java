package org.treeplan.node.config;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Optional;
import org.treeplan.core.validation.Arguments;

/**
 * The optional file {@code sign-in.json} in a home's data directory. It lets the enrollment token
 * sign in to the household's page once, and is lost together with the record of that use.
 *
 * @param tokenHash the hash of the enrollment token's secret
 */
public record SignInConfig(int version, String tokenHash, Instant expiresAt) {
  public static final String FILE_NAME = "sign-in.json";

  public SignInConfig {
    Arguments.requirePresent("token_hash", tokenHash);
    Arguments.requirePresent("expires_at", expiresAt);
  }

  public static Optional<SignInConfig> readIfPresent(Path dataDirectory) throws IOException {
    return ConfigFiles.readFileIfPresent(dataDirectory.resolve(FILE_NAME), SignInConfig.class);
  }

  public void write(Path dataDirectory) throws IOException {
    ConfigFiles.writeFile(dataDirectory.resolve(FILE_NAME), this);
  }
}
