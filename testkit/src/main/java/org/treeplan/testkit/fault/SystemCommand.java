package org.treeplan.testkit.fault;

import java.io.IOException;
import java.nio.charset.StandardCharsets;

/** Runs a program of the operating system. */
final class SystemCommand {
  private SystemCommand() {}

  /** Returns the output, or throws unless the exit status is 0. */
  static String runCommand(String... command) throws IOException {
    Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
    String output =
        new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8).strip();
    int status = process.onExit().join().exitValue();
    if (status != 0) {
      throw new IOException(
          String.join(" ", command) + " exited with status " + status + ": " + output);
    }
    return output;
  }
}
