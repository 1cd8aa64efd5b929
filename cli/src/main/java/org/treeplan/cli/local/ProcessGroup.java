package org.treeplan.cli.local;

import java.io.Closeable;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;

/** Child processes that end when this group is closed or this process dies. Thread-safe. */
public final class ProcessGroup implements Closeable {
  private static final int LOG_TAIL_LINE_COUNT = 10;

  private final Map<Path, Process> processesByLogFile = new LinkedHashMap<>();
  private boolean isClosed;

  /** Starts {@code command}, appends its output to {@code logFile} and returns its pid. */
  public long startProcess(List<String> command, Path logFile) throws IOException {
    return startProcess(command, logFile, logFile);
  }

  /** Appends the output to {@code initialFile}, which the caller will move to {@code logFile}. */
  synchronized long startProcess(List<String> command, Path logFile, Path initialFile)
      throws IOException {
    if (isClosed) {
      throw new IOException("the cluster was stopped");
    }
    ProcessBuilder builder =
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(Redirect.appendTo(initialFile.toFile()));
    builder.environment().put(ParentWatchdog.ENVIRONMENT_VARIABLE, "1");
    Process process = builder.start();
    processesByLogFile.put(logFile, process);
    return process.pid();
  }

  /** Sends SIGKILL and waits for the exit, which {@link #requireAllAlive} then ignores. */
  public synchronized void killProcess(Path logFile) {
    waitForExit(
        Objects.requireNonNull(processesByLogFile.remove(logFile)).destroyForcibly().toHandle());
  }

  /** Ends the input of every process, and waits up to {@code timeout} for each to halt. */
  void haltProcesses(Duration timeout) throws IOException, InterruptedException {
    List<Process> processes;
    synchronized (this) {
      processes = List.copyOf(processesByLogFile.values());
    }
    for (Process process : processes) {
      process.getOutputStream().close();
    }
    for (Process process : processes) {
      process.waitFor(timeout.toMillis(), TimeUnit.MILLISECONDS);
    }
  }

  /** After an earlier exit, {@code onExit} alone would wait for the pid's next owner. */
  public static void waitForExit(ProcessHandle process) {
    if (process.isAlive()) {
      process.onExit().join();
    }
  }

  /** Throws an exception with the end of the log if a process has exited. */
  public synchronized void requireAllAlive() throws IOException {
    for (var entry : processesByLogFile.entrySet()) {
      if (!entry.getValue().isAlive()) {
        List<String> lines =
            new String(Files.readAllBytes(entry.getKey()), StandardCharsets.UTF_8).lines().toList();
        List<String> tail =
            lines.subList(Math.max(0, lines.size() - LOG_TAIL_LINE_COUNT), lines.size());
        throw new IOException(
            "a cluster process exited with status %s; %s ends with:%n%s"
                .formatted(entry.getValue().exitValue(), entry.getKey(), String.join("\n", tail)));
      }
    }
  }

  /** Sends SIGKILL, which also ends a paused process. Hosts and replicas are crash-safe. */
  @Override
  public synchronized void close() {
    isClosed = true;
    processesByLogFile.values().forEach(Process::destroyForcibly);
    processesByLogFile.values().forEach(process -> waitForExit(process.toHandle()));
    processesByLogFile.clear();
  }
}
