package org.treeplan.cli.local;

import java.io.File;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/**
 * Class archives of the child processes, one per subcommand, beside the jar. From Java 25 on they
 * are ahead-of-time caches, which also hold linked classes and method profiles
 * (journal/0400-cold-solve.md). A JVM ignores an archive that does not match it.
 */
public final class ClassArchives {
  /** Marks a process that writes its archive when it halts. */
  public static final String RECORD_OPTION = "-Dtreeplan.archive.classes=true";

  private static final boolean HAS_AOT_CACHE = Runtime.version().feature() >= 25;
  private static final Path JAR = Path.of(System.getProperty("java.class.path")).toAbsolutePath();
  private static final Path LIBRARY_DIRECTORY = JAR.resolveSibling("lib");

  private ClassArchives() {}

  /**
   * Returns the JVM options that write the archive, or that read it if it is newer than every jar.
   */
  static List<String> createJvmOptions(String subcommand, boolean isRecording) {
    File archive = getFile(subcommand).toFile();
    if (isRecording) {
      return List.of(
          (HAS_AOT_CACHE ? "-XX:AOTCacheOutput=" : "-XX:ArchiveClassesAtExit=") + archive);
    }
    boolean isCurrent =
        Stream.concat(
                Stream.of(JAR.toFile()),
                Stream.ofNullable(LIBRARY_DIRECTORY.toFile().listFiles()).flatMap(Arrays::stream))
            .allMatch(jar -> jar.lastModified() < archive.lastModified());
    return isCurrent
        ? List.of((HAS_AOT_CACHE ? "-XX:AOTCache=" : "-XX:SharedArchiveFile=") + archive)
        : List.of();
  }

  private static Path getFile(String subcommand) {
    return JAR.resolveSibling(subcommand + "-" + Runtime.version() + ".jsa");
  }
}
