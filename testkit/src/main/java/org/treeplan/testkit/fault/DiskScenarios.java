package org.treeplan.testkit.fault;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import org.treeplan.cli.local.ClusterManifest.ProcessEntry;
import org.treeplan.cli.local.ClusterManifest.Role;
import org.treeplan.cli.local.ExitCleanup;
import org.treeplan.node.storage.DurableFiles;

/** Damaged and full disks. */
record DiskScenarios(FaultCluster cluster, FaultRun run, Random random) {
  /** The time for a restarted replica to win an election and answer clients, if it could. */
  private static final int EXPOSURE_SECONDS = 6;

  /**
   * Two replicas commit rounds, and one of them loses those rounds. With the third replica it then
   * forms a majority that lacks them, and that must not answer until the leader returns.
   */
  void damageReplica(DiskDamage damage) throws IOException, InterruptedException {
    ProcessFaults processes = cluster.processes();
    run.startOptimizing();
    List<ProcessEntry> replicas = run.orderReplicas();
    ProcessEntry leader = replicas.get(0);
    ProcessEntry lagging = replicas.get(1);
    ProcessEntry damaged = replicas.get(2);
    processes.pauseProcess(damaged);
    Path oldCopy = copyData(damaged);
    processes.resumeProcess(damaged);
    processes.killProcesses(List.of(lagging));
    run.waitForCommits();
    processes.killProcesses(List.of(damaged));
    processes.pauseProcess(leader);
    damage.damageDirectory(Path.of(damaged.dataDirectory()), oldCopy, random);
    processes.restartProcess(damaged, damaged.command());
    processes.restartProcess(lagging, lagging.command());
    for (ProcessEntry replica : List.of(damaged, lagging)) {
      Polling.waitUntil(
          replica.name() + " serves HTTP",
          () -> cluster.local().getClient(replica).sendRequest("GET", "/metrics", null).length > 0);
    }
    TimeUnit.SECONDS.sleep(EXPOSURE_SECONDS);
    processes.resumeProcess(leader);
  }

  /** A host takes part with a damaged disk, and then imports the same plan files again. */
  void damageHost(DiskDamage damage) throws IOException, InterruptedException {
    ProcessFaults processes = cluster.processes();
    ProcessEntry host = run.chooseElement(cluster.listProcesses(Role.HOST));
    Path oldCopy = copyData(host);
    run.startOptimizing();
    processes.killProcesses(List.of(host));
    // The old disk predates the submission of this run's plans.
    DurableFiles.deleteRecursively(
        oldCopy.resolve("plans").resolve(run.fetchStatus().date().toString()));
    damage.damageDirectory(Path.of(host.dataDirectory()), oldCopy, random);
    processes.restartWithoutPlans(host);
    run.waitForCommits();
    processes.restartProcess(host, host.command());
  }

  /** Fills the disks of all replicas and one host. */
  void fillDisks() throws IOException, InterruptedException {
    ProcessFaults processes = cluster.processes();
    List<ProcessEntry> targets = new ArrayList<>(cluster.listProcesses(Role.LEDGER));
    targets.add(run.chooseElement(cluster.listProcesses(Role.HOST)));
    processes.killProcesses(targets);
    try (ExitCleanup mounts = new ExitCleanup()) {
      List<SmallDisk> disks = new ArrayList<>();
      for (ProcessEntry process : targets) {
        disks.add(mounts.addResource(new SmallDisk(Path.of(process.dataDirectory()))));
      }
      processes.recoverProcesses(targets);
      run.startOptimizing();
      // The open Raft segment is preallocated. After a restart, the next append needs a new one.
      processes.killProcesses(targets);
      for (int index = 0; index < targets.size(); index++) {
        disks.get(index).fillDisk();
        processes.restartProcess(targets.get(index), targets.get(index).command());
      }
      Polling.waitUntil(
          "a replica exits on its full disk",
          () -> !cluster.listProcesses(Role.LEDGER).stream().allMatch(processes::isAlive));
      processes.killProcesses(targets);
    }
    processes.recoverProcesses(targets);
  }

  private static Path copyData(ProcessEntry process) throws IOException {
    Path copy = Path.of(process.dataDirectory() + ".old");
    DiskDamage.copyDirectory(Path.of(process.dataDirectory()), copy);
    return copy;
  }
}
