package org.treeplan.testkit.fault;

import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import org.treeplan.cli.local.ClusterManifest.ProcessEntry;
import org.treeplan.cli.local.ClusterManifest.Role;
import org.treeplan.node.ledgerapi.OpenRunBody;
import org.treeplan.node.ledgerapi.RunView;

/** Crashes, pauses, partitions and wrong clocks of whole processes. */
record ProcessScenarios(FaultCluster cluster, FaultRun run, Random random) {
  private static final int LONG_PAUSE_SECONDS = 65;
  private static final int MAX_CLOCK_OFFSET_HOURS = 20;

  enum Target {
    ROOT,
    ROOT_CHILD,
    LEADER
  }

  void killTarget(Target target) throws IOException, InterruptedException {
    run.startOptimizing();
    List<ProcessEntry> targets = List.of(findProcess(target));
    cluster.processes().killProcesses(targets);
    run.waitForProgress();
    cluster.processes().recoverProcesses(targets);
  }

  void killAllProcesses() throws IOException, InterruptedException {
    run.startOptimizing();
    cluster.processes().killProcesses(cluster.listProcesses());
    cluster.processes().recoverProcesses(cluster.listProcesses());
  }

  /** The target resumes after it has been replaced, so both role holders send messages. */
  void pauseTarget(Target target) throws IOException, InterruptedException {
    run.startOptimizing();
    ProcessEntry process = findProcess(target);
    cluster.processes().pauseProcess(process);
    run.waitForProgress();
    cluster.processes().resumeProcess(process);
  }

  void pauseRootAndLeader() throws IOException, InterruptedException {
    run.startOptimizing(OpenRunBody.Finalization.CUTOFF, LONG_PAUSE_SECONDS + 40);
    List<ProcessEntry> targets = List.of(findProcess(Target.ROOT), findProcess(Target.LEADER));
    for (ProcessEntry process : targets) {
      cluster.processes().pauseProcess(process);
    }
    TimeUnit.SECONDS.sleep(LONG_PAUSE_SECONDS);
    for (ProcessEntry process : targets) {
      cluster.processes().resumeProcess(process);
    }
  }

  void isolateTarget(Target target, NetworkFaults.Direction direction)
      throws IOException, InterruptedException {
    if (target == Target.LEADER) {
      cluster.network().installRaftProxies();
    }
    run.startOptimizing();
    ProcessEntry process = findProcess(target);
    int epoch = run.fetchStatus().tree().epoch();
    cluster.network().isolateProcess(process, direction);
    run.waitForProgress();
    if (target != Target.ROOT_CHILD) {
      // This shows that the partition isolates: an epoch ends with its root or its coordinator.
      run.waitForStatus("has a new epoch", status -> status.tree().epoch() > epoch);
    }
    cluster.network().resetLinks(FaultRun.LINK_DELAY_MILLIS);
    run.waitForProgress();
  }

  /**
   * The hosts' clocks are wrong by hours in alternating directions, and the replicas' by seconds.
   */
  void offsetClocks() throws IOException, InterruptedException {
    int sign = 1;
    for (ProcessEntry process : cluster.listProcesses()) {
      sign = -sign;
      long seconds =
          process.role() == Role.HOST
              ? TimeUnit.HOURS.toSeconds(random.nextInt(2, MAX_CLOCK_OFFSET_HOURS + 1))
              : 2;
      cluster.processes().restartWithClockOffset(process, sign * seconds);
    }
    cluster.processes().waitUntilHealthy(cluster.listProcesses());
    run.startOptimizing(OpenRunBody.Finalization.CUTOFF, 45);
    for (ProcessEntry host : cluster.listProcesses(Role.HOST)) {
      Polling.waitUntil(
          host.name() + " reports its clock skew",
          () ->
              Math.abs(
                      cluster
                          .local()
                          .getClient(host)
                          .getJson("/health")
                          .path("clock_skew_seconds")
                          .asLong())
                  > TimeUnit.HOURS.toSeconds(1));
    }
    run.waitForStatus("is final", RunView::isFinal);
    cluster.processes().killProcesses(cluster.listProcesses());
    cluster.processes().recoverProcesses(cluster.listProcesses());
  }

  /** Before round 0, the root can send heartbeats but receives nothing. */
  void isolateJoiningRoot() throws IOException, InterruptedException {
    cluster.network().resetLinks(FaultRun.LINK_DELAY_MILLIS);
    run.openRun(OpenRunBody.Finalization.CONVERGED, 60, 120);
    ProcessEntry host = run.findRootHost();
    // The run may converge before this host is connected again.
    run.allowAbsence(Objects.requireNonNull(host.agentIds()));
    cluster.network().isolateProcess(host, NetworkFaults.Direction.INBOUND);
    int epoch = run.fetchStatus().tree().epoch();
    run.waitForStatus("has a new root", status -> status.tree().epoch() > epoch);
  }

  ProcessEntry findProcess(Target target) throws IOException, InterruptedException {
    return switch (target) {
      case ROOT -> run.findRootHost();
      case ROOT_CHILD -> cluster.local().getManifest().findHost(run.chooseRootChild());
      case LEADER -> run.orderReplicas().get(0);
    };
  }
}
