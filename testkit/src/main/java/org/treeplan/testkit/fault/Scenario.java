package org.treeplan.testkit.fault;

import java.io.IOException;
import java.util.List;
import java.util.Random;
import org.treeplan.testkit.fault.NetworkFaults.Direction;
import org.treeplan.testkit.fault.ProcessScenarios.Target;

/** The faults of one run. */
enum Scenario {
  KILL_ROOT,
  KILL_ROOT_CHILD,
  KILL_LEADER,
  KILL_ALL,
  PAUSE_ROOT,
  PAUSE_ROOT_CHILD,
  PAUSE_LEADER,
  LONG_PAUSE,
  ISOLATE_ROOT,
  ISOLATE_ROOT_INBOUND,
  ISOLATE_ROOT_OUTBOUND,
  ISOLATE_JOINING_ROOT,
  ISOLATE_ROOT_CHILD,
  ISOLATE_LEADER,
  ISOLATE_LEADER_INBOUND,
  ISOLATE_LEADER_OUTBOUND,
  OLD_REPLICA,
  EMPTY_REPLICA,
  TORN_REPLICA,
  CORRUPT_REPLICA,
  OLD_HOST,
  EMPTY_HOST,
  TORN_HOST,
  CORRUPT_HOST,
  FULL_DISKS,
  WRONG_CLOCKS,
  STANDARD_FAULTS,
  OUTAGE,
  UPDATE_ROOT,
  UPDATE_LEADER,
  WAITING_DISK,
  OVERLAPPING,
  AMENDMENT,
  LOOKAHEAD,
  DAILY_INPUTS,
  GRID;

  /** These share a cluster whose first date is today, in this order. */
  static final List<Scenario> DATED = List.of(AMENDMENT, LOOKAHEAD, DAILY_INPUTS, GRID);

  /** Opens {@code run}, injects the faults and ends them. */
  void injectFaults(FaultCluster cluster, FaultRun run, Random random)
      throws IOException, InterruptedException {
    var processes = new ProcessScenarios(cluster, run, random);
    var disks = new DiskScenarios(cluster, run, random);
    var agents = new AgentScenarios(cluster, run, random);
    var updates = new UpdateScenarios(cluster, run, random);
    switch (this) {
      case KILL_ROOT -> processes.killTarget(Target.ROOT);
      case KILL_ROOT_CHILD -> processes.killTarget(Target.ROOT_CHILD);
      case KILL_LEADER -> processes.killTarget(Target.LEADER);
      case KILL_ALL -> processes.killAllProcesses();
      case PAUSE_ROOT -> processes.pauseTarget(Target.ROOT);
      case PAUSE_ROOT_CHILD -> processes.pauseTarget(Target.ROOT_CHILD);
      case PAUSE_LEADER -> processes.pauseTarget(Target.LEADER);
      case LONG_PAUSE -> processes.pauseRootAndLeader();
      case ISOLATE_ROOT -> processes.isolateTarget(Target.ROOT, Direction.BOTH);
      case ISOLATE_ROOT_INBOUND -> processes.isolateTarget(Target.ROOT, Direction.INBOUND);
      case ISOLATE_ROOT_OUTBOUND -> processes.isolateTarget(Target.ROOT, Direction.OUTBOUND);
      case ISOLATE_JOINING_ROOT -> processes.isolateJoiningRoot();
      case ISOLATE_ROOT_CHILD ->
          processes.isolateTarget(
              Target.ROOT_CHILD, run.chooseElement(List.of(Direction.values())));
      case ISOLATE_LEADER -> processes.isolateTarget(Target.LEADER, Direction.BOTH);
      case ISOLATE_LEADER_INBOUND -> processes.isolateTarget(Target.LEADER, Direction.INBOUND);
      case ISOLATE_LEADER_OUTBOUND -> processes.isolateTarget(Target.LEADER, Direction.OUTBOUND);
      case OLD_REPLICA -> disks.damageReplica(DiskDamage.OLD);
      case EMPTY_REPLICA -> disks.damageReplica(DiskDamage.EMPTY);
      case TORN_REPLICA -> disks.damageReplica(DiskDamage.TORN);
      case CORRUPT_REPLICA -> disks.damageReplica(DiskDamage.CORRUPT);
      case OLD_HOST -> disks.damageHost(DiskDamage.OLD);
      case EMPTY_HOST -> disks.damageHost(DiskDamage.EMPTY);
      case TORN_HOST -> disks.damageHost(DiskDamage.TORN);
      case CORRUPT_HOST -> disks.damageHost(DiskDamage.CORRUPT);
      case FULL_DISKS -> disks.fillDisks();
      case WRONG_CLOCKS -> processes.offsetClocks();
      case STANDARD_FAULTS -> agents.injectStandardFaults();
      case AMENDMENT -> new DayScenarios(cluster, run, random).amendToday();
      case LOOKAHEAD -> new DayScenarios(cluster, run, random).restartWithLookahead();
      case DAILY_INPUTS -> new DayScenarios(cluster, run, random).setLateInputs();
      case GRID -> new GridScenario(cluster, run, random).injectFaults();
      case OUTAGE -> agents.injectOutage();
      case UPDATE_ROOT -> updates.killAroundUpdate(Target.ROOT);
      case UPDATE_LEADER -> updates.killAroundUpdate(Target.LEADER);
      case WAITING_DISK -> updates.emptyDiskWhileWaiting();
      case OVERLAPPING -> new OverlappingFaults(cluster, run, random).injectFaults();
    }
  }
}
