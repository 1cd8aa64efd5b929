package org.treeplan.node.config;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Optional;
import org.treeplan.node.http.Json;
import org.treeplan.node.storage.DurableFiles;
import org.treeplan.protocol.runtime.RefusedException;

/** Reads and writes versioned JSON configuration files, which only their owner can access. */
public final class ConfigFiles {
  /** The {@code version} field of every configuration file. */
  public static final int VERSION = 1;

  @JsonIgnoreProperties(ignoreUnknown = true)
  private record Header(int version) {}

  private ConfigFiles() {}

  /** Throws {@link IllegalArgumentException} if {@code file} is missing or invalid. */
  public static <T> T readFile(Path file, Class<T> type) throws IOException {
    try {
      byte[] content = Files.readAllBytes(file);
      requireVersion(file, Json.parse(content, Header.class).version());
      return Json.parse(content, type);
    } catch (NoSuchFileException e) {
      throw new IllegalArgumentException(
          file
              + " does not exist; expected a directory written by 'treeplan init' or 'treeplan enroll'",
          e);
    } catch (RefusedException e) {
      throw new IllegalArgumentException(file + ": " + e.getMessage(), e);
    }
  }

  public static <T> Optional<T> readFileIfPresent(Path file, Class<T> type) throws IOException {
    return Files.exists(file) ? Optional.of(readFile(file, type)) : Optional.empty();
  }

  public static void writeFile(Path file, Object config) throws IOException {
    DurableFiles.writeAtomically(file, formatFile(config));
  }

  static byte[] formatFile(Object config) throws IOException {
    return Json.MAPPER.writerWithDefaultPrettyPrinter().writeValueAsBytes(config);
  }

  private static void requireVersion(Path file, int version) {
    if (version != VERSION) {
      throw new IllegalArgumentException(
          file + ": version is " + version + ", expected " + VERSION);
    }
  }
}
