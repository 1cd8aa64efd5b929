package org.treeplan.testkit.fault;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import org.treeplan.cli.local.ClusterClient;
import org.treeplan.cli.local.ClusterManifest.ProcessEntry;
import org.treeplan.cli.local.ProcessGroup;

/** Kills, pauses and restarts the processes of a manifest. */
public final class ProcessFaults implements Closeable {
  private final ClusterClient cluster;
  private final ProcessGroup restartedProcesses = new ProcessGroup();
  private final Map<String, ProcessHandle> handles = new ConcurrentHashMap<>();

  public ProcessFaults(ClusterClient cluster) {
    this.cluster = cluster;
    cluster
        .getManifest()
        .processes()
        .forEach(
            process -> handles.put(process.name(), ProcessHandle.of(process.pid()).orElseThrow()));
  }

  /** Sends SIGKILL to all {@code processes} before it waits for any. */
  public void killProcesses(List<ProcessEntry> processes) {
    processes.forEach(process -> getHandle(process).destroyForcibly());
    processes.forEach(process -> ProcessGroup.waitForExit(getHandle(process)));
  }

  public void pauseProcess(ProcessEntry process) throws IOException {
    sendSignal(process, "STOP");
  }

  public void resumeProcess(ProcessEntry process) throws IOException {
    sendSignal(process, "CONT");
  }

  /** Kills {@code process} if it is alive, and starts {@code command} without waiting for it. */
  public void restartProcess(ProcessEntry process, List<String> command) throws IOException {
    killProcesses(List.of(process));
    long pid = restartedProcesses.startProcess(command, Path.of(process.logFile()));
    handles.put(process.name(), ProcessHandle.of(pid).orElseThrow());
  }

  /** Restarts {@code host} without importing its plan files, and waits until it serves requests. */
  public void restartWithoutPlans(ProcessEntry host) throws IOException, InterruptedException {
    restartProcess(host, host.command().subList(0, host.command().indexOf("--plans")));
    waitUntilHealthy(List.of(host));
  }

  /** Restarts {@code process} under libfaketime, which offsets only its wall clock. */
  void restartWithClockOffset(ProcessEntry process, long offsetSeconds) throws IOException {
    List<String> command = new ArrayList<>(ClockOffset.createCommandPrefix(offsetSeconds));
    command.addAll(process.command());
    restartProcess(process, command);
  }

  /** Starts those of {@code processes} that have exited, and waits until all serve requests. */
  public void recoverProcesses(List<ProcessEntry> processes)
      throws IOException, InterruptedException {
    for (ProcessEntry process : processes) {
      if (!isAlive(process)) {
        restartProcess(process, process.command());
      }
    }
    waitUntilHealthy(processes);
  }

  void waitUntilHealthy(List<ProcessEntry> processes) throws InterruptedException {
    for (ProcessEntry process : processes) {
      Polling.waitUntil(
          process.name() + " is healthy",
          () -> {
            if (!isAlive(process)) {
              throw new IllegalStateException(
                  process.name() + " has exited; see " + process.logFile());
            }
            cluster.getClient(process).sendRequest("GET", "/health", null);
            return true;
          });
    }
  }

  boolean isAlive(ProcessEntry process) {
    return getHandle(process).isAlive();
  }

  @Override
  public void close() {
    restartedProcesses.close();
  }

  private void sendSignal(ProcessEntry process, String signal) throws IOException {
    SystemCommand.runCommand("sh", "-c", "kill -" + signal + " " + getHandle(process).pid());
  }

  private ProcessHandle getHandle(ProcessEntry process) {
    return Objects.requireNonNull(handles.get(process.name()));
  }
}
