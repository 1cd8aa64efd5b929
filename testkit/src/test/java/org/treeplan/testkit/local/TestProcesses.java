package org.treeplan.testkit.local;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.treeplan.testkit.fault.Polling;

/** Starts launchers as child processes, and waits for the processes that they leave. */
public final class TestProcesses {
  private TestProcesses() {}

  /** Starts {@code command} in the directory of {@code logFile}, which receives all its output. */
  public static Process startProcess(List<String> command, Path logFile) throws IOException {
    return new ProcessBuilder(command)
        .directory(logFile.getParent().toFile())
        .redirectErrorStream(true)
        .redirectOutput(logFile.toFile())
        .start();
  }

  static void waitUntilExited(List<ProcessHandle> orphans) throws InterruptedException {
    // An orphan stays a zombie until init reaps it, and a zombie has no command.
    Polling.waitUntil(
        "all orphans have exited",
        () -> orphans.stream().allMatch(orphan -> orphan.info().command().isEmpty()));
  }
}
