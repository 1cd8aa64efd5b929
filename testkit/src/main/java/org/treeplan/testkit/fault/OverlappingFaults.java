package org.treeplan.testkit.fault;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.treeplan.cli.local.ClusterManifest.ProcessEntry;
import org.treeplan.cli.local.ClusterManifest.Role;
import org.treeplan.node.ledgerapi.OpenRunBody;
import org.treeplan.node.storage.DurableFiles;

/**
 * From the opening of a run until its cutoff, 3 of 8 hosts and 2 of 5 replicas are killed, paused,
 * without their disk or recovering. The processes take turns, so every home must get a plan.
 */
record OverlappingFaults(FaultCluster cluster, FaultRun run, Random random) {
  static final int HOST_COUNT = 8;
  static final int REPLICA_COUNT = 5;

  private static final int FAULTY_HOST_COUNT = 3;
  private static final int FAULTY_REPLICA_COUNT = 2;
  private static final int JOIN_SECONDS = 10;
  private static final int CUTOFF_SECONDS = 90;
  private static final int MIN_FAULT_MILLIS = 1000;
  private static final int MAX_FAULT_MILLIS = 10_000;

  private enum Kind {
    KILL,
    PAUSE,
    DISK_LOSS
  }

  void injectFaults() throws IOException, InterruptedException {
    run.openRun(OpenRunBody.Finalization.CUTOFF, JOIN_SECONDS, CUTOFF_SECONDS);
    Instant end = Instant.now().plusSeconds(CUTOFF_SECONDS);
    List<Callable<Void>> tasks = createTasks(Role.HOST, FAULTY_HOST_COUNT, end);
    tasks.addAll(createTasks(Role.LEDGER, FAULTY_REPLICA_COUNT, end));
    ExecutorService executor = Executors.newCachedThreadPool();
    try {
      for (Future<Void> result : executor.invokeAll(tasks)) {
        result.get();
      }
    } catch (ExecutionException error) {
      throw new IOException(error.getCause());
    } finally {
      executor.shutdownNow();
    }
  }

  /** Each task keeps one process faulty at a time, and takes the one that has run the longest. */
  private List<Callable<Void>> createTasks(Role role, int taskCount, Instant end) {
    List<ProcessEntry> processes = new ArrayList<>(cluster.listProcesses(role));
    Collections.shuffle(processes, random);
    Queue<ProcessEntry> healthyProcesses = new ConcurrentLinkedQueue<>(processes);
    List<Callable<Void>> tasks = new ArrayList<>();
    for (int index = 0; index < taskCount; index++) {
      Random taskRandom = new Random(random.nextLong());
      tasks.add(
          () -> {
            while (Instant.now().isBefore(end)) {
              ProcessEntry process = healthyProcesses.remove();
              injectFault(
                  process,
                  Kind.values()[taskRandom.nextInt(Kind.values().length)],
                  taskRandom.nextInt(MIN_FAULT_MILLIS, MAX_FAULT_MILLIS));
              healthyProcesses.add(process);
            }
            return null;
          });
    }
    return tasks;
  }

  private void injectFault(ProcessEntry process, Kind kind, int durationMillis)
      throws IOException, InterruptedException {
    ProcessFaults processes = cluster.processes();
    if (kind == Kind.PAUSE) {
      processes.pauseProcess(process);
      Thread.sleep(durationMillis);
      processes.resumeProcess(process);
    } else {
      processes.killProcesses(List.of(process));
      if (kind == Kind.DISK_LOSS) {
        DurableFiles.deleteRecursively(Path.of(process.dataDirectory()));
      }
      Thread.sleep(durationMillis);
    }
    processes.recoverProcesses(List.of(process));
  }
}
