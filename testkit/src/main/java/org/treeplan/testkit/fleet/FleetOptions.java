package org.treeplan.testkit.fleet;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.treeplan.cli.local.ConcurrentCalls;
import org.treeplan.cli.local.ExitCleanup;
import org.treeplan.node.storage.DurableFiles;
import picocli.CommandLine.Option;

/** The options of the processes that run the homes. */
public final class FleetOptions {
  @Option(
      names = "--homes-dir",
      paramLabel = "DIR",
      description =
          "Keep the homes' files below DIR until the end, such as /dev/shm, so that they do not share one disk (default: in the data directory).")
  private @Nullable Path homesParent;

  @Option(
      names = "--fleet-jvm-option",
      paramLabel = "OPTION",
      description = "Additional JVM option of every fleet.")
  private List<String> jvmOptions = new ArrayList<>();

  Path createHomesDirectory(Path clusterDirectory, ExitCleanup cleanup) throws IOException {
    if (homesParent == null) {
      return clusterDirectory.resolve("homes");
    }
    Path directory = Files.createTempDirectory(homesParent.toAbsolutePath(), "treeplan-homes-");
    cleanup.<Closeable>addResource(() -> deleteHomes(directory));
    return directory;
  }

  private static void deleteHomes(Path directory) throws IOException {
    try (Stream<Path> homes = Files.list(directory)) {
      ConcurrentCalls.mapItems(
          homes.toList(),
          Runtime.getRuntime().availableProcessors(),
          home -> {
            DurableFiles.deleteRecursively(home);
            return home;
          });
    }
    Files.delete(directory);
  }

  List<String> appendJvmOptions(String... computedOptions) {
    return Stream.concat(Arrays.stream(computedOptions), jvmOptions.stream()).toList();
  }
}
