package org.treeplan.cli.local;

import java.io.File;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.stream.Collectors;
import org.treeplan.cli.Main;

/** Builds a command line that runs the CLI with this process's Java runtime and class path. */
public final class JavaCommand {
  private JavaCommand() {}

  /** Returns a mutable list, to which the caller appends the arguments. */
  public static List<String> createCliCommand(List<String> jvmOptions) {
    return createCommand(Main.class, jvmOptions);
  }

  /** Like {@link #createCliCommand}, with another entry point. */
  public static List<String> createCommand(Class<?> mainClass, List<String> jvmOptions) {
    String classPath =
        Arrays.stream(System.getProperty("java.class.path").split(File.pathSeparator))
            .map(entry -> Path.of(entry).toAbsolutePath().toString())
            .collect(Collectors.joining(File.pathSeparator));
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.add("--enable-native-access=ALL-UNNAMED");
    command.add("-Dsun.misc.unsafe.memory.access=allow");
    command.addAll(jvmOptions);
    Collections.addAll(command, "-cp", classPath, mainClass.getName());
    return command;
  }
}
