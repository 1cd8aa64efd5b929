package org.treeplan.cli.local;

import java.io.File;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import javax.management.JMException;
import javax.management.ObjectName;

/**
 * Class-data archives of the child processes, one per subcommand, beside the jar. They halve the
 * start of each process (journal/0243-jvm-start.md). A JVM ignores an archive that does not match
 * it.
 */
public final class ClassArchives {
  /** Lets a process write its archive. */
  public static final String RECORD_OPTION = "-XX:+RecordDynamicDumpInfo";

  private static final Path JAR = Path.of(System.getProperty("java.class.path")).toAbsolutePath();
  private static final Path LIBRARY_DIRECTORY = JAR.resolveSibling("lib");

  private ClassArchives() {}

  /** Returns the JVM options that read the archive, if it is newer than every jar. */
  static List<String> createJvmOptions(String subcommand) {
    File archive = getFile(subcommand).toFile();
    boolean isCurrent =
        Stream.concat(
                Stream.of(JAR.toFile()),
                Stream.ofNullable(LIBRARY_DIRECTORY.toFile().listFiles()).flatMap(Arrays::stream))
            .allMatch(jar -> jar.lastModified() < archive.lastModified());
    return isCurrent ? List.of("-XX:SharedArchiveFile=" + archive) : List.of();
  }

  static Path getFile(String subcommand) {
    return JAR.resolveSibling(subcommand + "-" + Runtime.version() + ".jsa");
  }

  /** Archives the classes of this process, which must have {@link #RECORD_OPTION}. */
  static void writeArchive(String file) throws JMException {
    ManagementFactory.getPlatformMBeanServer()
        .invoke(
            new ObjectName("com.sun.management:type=DiagnosticCommand"),
            "vmCds",
            new Object[] {new String[] {"dynamic_dump", '"' + file + '"'}},
            new String[] {String[].class.getName()});
  }
}
