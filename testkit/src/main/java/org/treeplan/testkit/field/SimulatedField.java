package org.treeplan.testkit.field;

import static org.treeplan.testkit.simulation.EventQueue.MILLISECOND;
import static org.treeplan.testkit.simulation.EventQueue.SECOND;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.treeplan.core.cost.Objective;
import org.treeplan.core.grid.Grid;
import org.treeplan.core.optimize.SearchSettings;
import org.treeplan.core.plan.PlanSet;
import org.treeplan.protocol.attendance.AgentStatus;
import org.treeplan.protocol.attendance.RunAttendance;
import org.treeplan.protocol.grid.GridDefinition;
import org.treeplan.protocol.message.IterationKind;
import org.treeplan.protocol.message.Message;
import org.treeplan.protocol.message.RoleTask;
import org.treeplan.protocol.run.RunRequest;
import org.treeplan.protocol.run.RunStatus;
import org.treeplan.protocol.run.TreeSettings;
import org.treeplan.protocol.runtime.Peers;
import org.treeplan.protocol.timing.Timeouts;
import org.treeplan.testkit.simulation.ClusterShape;
import org.treeplan.testkit.simulation.LinkModel;
import org.treeplan.testkit.simulation.Observer;
import org.treeplan.testkit.simulation.Population;
import org.treeplan.testkit.simulation.SimulatedHost;
import org.treeplan.testkit.simulation.Simulation;
import org.treeplan.testkit.simulation.Violation;
import org.treeplan.testkit.simulation.check.CheckedCluster;
import org.treeplan.testkit.simulation.check.RunTruth;
import org.treeplan.testkit.simulation.device.DeviceFault;
import org.treeplan.testkit.simulation.device.DeviceFaultInjector;
import org.treeplan.testkit.simulation.scenario.NamedScenarios;
import org.treeplan.testkit.simulation.scenario.StepObserver;

/** One simulated run under {@link FieldConditions}, with every home enrolled on its own host. */
public final class SimulatedField {
  private static final LinkModel LINK =
      new LinkModel(FieldConditions.ROUND_TRIP_MILLIS * MILLISECOND, 10_000_000, 0);

  private static final long CUTOFF_NANOS =
      FieldConditions.computeCutoffSeconds(FieldConditions.LEAD_SECONDS) * SECOND;

  private final List<PlanSet> plans;
  private final long seed;
  private final CheckedCluster cluster;
  private final Simulation simulation;

  private final int[] pollCounts;
  private FieldConditions conditions;
  private RunRequest request;
  private GridDefinition grid = GridDefinition.NONE;
  private double gateSeconds = FieldConditions.GATE_SECONDS;
  private int riseWatts;

  public SimulatedField(long seed, List<PlanSet> plans) {
    this(
        seed,
        plans,
        TreeSettings.create(
            TreeSettings.DEFAULT_FANOUT,
            TreeSettings.DEFAULT_COHORT_SIZE,
            TreeSettings.DEFAULT_MIN_MOVERS,
            seed));
  }

  public SimulatedField(long seed, List<PlanSet> plans, TreeSettings tree) {
    this.plans = plans;
    this.seed = seed;
    conditions = FieldConditions.draw(seed, plans);
    int agentCount = plans.size();
    pollCounts = new int[agentCount];
    cluster =
        new CheckedCluster(
            new Simulation(
                seed,
                new ClusterShape(
                    agentCount, agentCount, agentCount, 3, plans.get(0).getSlotCount(), LINK),
                Optional.of(
                    agent -> conditions.homes().get(agent).declareWattHours(plans.get(agent)))));
    simulation = cluster.getSimulation();
    simulation.getNetwork().setJitterNanos(FieldConditions.JITTER_MILLIS * MILLISECOND);
    request =
        cluster.createRequest(
            tree, SearchSettings.create(Objective.of("peak")), toNanos(0), CUTOFF_NANOS, false);
  }

  SimulatedField withGate(double secondsAfterStart) {
    gateSeconds = secondsAfterStart;
    return this;
  }

  SimulatedField withRepeatedFailures() {
    conditions = conditions.withRepeatedFailures(seed);
    return this;
  }

  /** Has nine homes in ten raise their plans by {@code watts} in each slot before gate closure. */
  SimulatedField withRise(int watts) {
    riseWatts = watts;
    return this;
  }

  /** Spreads the homes over {@code zoneCount} feeders whose limits never bind. */
  SimulatedField withZones(int zoneCount) {
    if (zoneCount > 1) {
      withGrid(
          new GridDefinition(
              IntStream.range(0, zoneCount)
                  .mapToObj(
                      zone ->
                          new GridDefinition.Entry(
                              new Grid.Node(
                                  "feeder-" + zone,
                                  Grid.NO_NODE,
                                  Objective.MAX_CURVE_VALUE,
                                  Objective.MAX_CURVE_VALUE),
                              IntStream.iterate(
                                      zone,
                                      agent -> agent < plans.size(),
                                      agent -> agent + zoneCount)
                                  .mapToObj(Population::formatAgentId)
                                  .toList()))
                  .toList(),
              1));
    }
    return this;
  }

  public SimulatedField withGrid(GridDefinition definition) {
    if (!definition.nodes().isEmpty()) {
      grid = definition;
      cluster.setGrid(definition);
    }
    return this;
  }

  public CheckedCluster getCluster() {
    return cluster;
  }

  static long toNanos(double secondsAfterStart) {
    return (long) ((FieldConditions.LEAD_SECONDS + secondsAfterStart) * SECOND);
  }

  /** Returns the conditions and the score, or throws the first {@link Violation}. */
  public Map<String, Number> execute() {
    request = request.withGateClosure(request.startAtMillis() + (long) (1000 * gateSeconds));
    cluster.openRun(request, 0);
    IntStream.range(0, plans.size()).forEach(this::scheduleHome);
    StepObserver roleFaults = NamedScenarios.addRoleFaults(cluster, request);
    DeviceFaultInjector devices = addDeviceFaults(roleFaults);
    schedule(
        conditions.gatewayKillSeconds(),
        () -> simulation.getReplicas().get(simulation.getRandom().nextInt(3)).killFor(20 * SECOND));
    simulation.addObserver(
        new Observer() {
          @Override
          public void onSend(int from, int to, Message message, byte[] bytes) {
            if (Peers.isHost(from) && message instanceof Message.MemberAnswer) {
              pollCounts[from]++;
            }
          }
        });
    simulation.startMachines();
    simulation.getEvents().runUntil(() -> false, CUTOFF_NANOS);
    Map<String, Number> figures = computeFigures(cluster.getLatestRun());
    figures.put(
        "unfired_faults", roleFaults.getPendingTriggerCount() + devices.listPendingFaults().size());
    return figures;
  }

  private int[] getInstructedWatts(int agent) {
    return simulation.getHost(agent).getFollowedWatts(agent, request.date());
  }

  private Map<String, Number> computeFigures(RunTruth run) {
    Violation.require(
        run.isFinal(),
        Violation.Invariant.LIVE,
        () -> "run " + run.getId() + " is not final at its cutoff");
    List<RunTruth.CommittedRound> rounds = run.getRounds();
    FieldScore score = new FieldScore(plans, this::isFixed, grid);
    Map<String, Number> figures =
        score.computeFigures(
            new FieldScore.Result(
                rounds.stream()
                    .mapToDouble(round -> (double) (round.commitNanos() - toNanos(0)) / SECOND)
                    .toArray(),
                number -> rounds.get(number).watts(),
                IntStream.range(0, plans.size())
                    .mapToObj(this::getInstructedWatts)
                    .toArray(int[][]::new)),
            conditions.findLastArrivalSeconds(gateSeconds));
    figures.putAll(score.summarizePolls(pollCounts));
    run.getLatestRound()
        .certificate()
        .ifPresent(proof -> figures.put("published_bound_watts", proof.lowerBoundWatts()));
    RunStatus status =
        simulation
            .getLog()
            .findLeader()
            .orElseThrow()
            .getLedger()
            .getLocalState()
            .getRun(run.getId());
    figures.put("unreported", countUnreportedHomes(run));
    figures.put("max_zone_missed_gate", countMaxUncountedHomes(run));
    figures.put("iterations", status.health().iterationCount());
    figures.put("rounds", rounds.size());
    figures.put("zones", run.getGrid().grid().getZoneCount());
    figures.put("epochs", status.epoch());
    figures.put("named_faulty", status.health().faultyAgents().length);
    figures.putAll(conditions.summarize());
    return figures;
  }

  /**
   * The first messages of their kind come from homes that the seed has drawn. If the root opens the
   * pools itself, a holder gets the fault of a collector.
   */
  private DeviceFaultInjector addDeviceFaults(StepObserver steps) {
    DeviceFaultInjector injector =
        DeviceFaultInjector.attachTo(cluster, simulation.getRandom(), false);
    conditions.deviceFaults().forEach(fault -> injector.addFault(fault, 1));
    steps.addTrigger(
        1,
        step -> step.poll().kind() == IterationKind.MOVE && step.isRootChild(),
        step -> {
          if (step.type() == RoleTask.ReleaseMasks.class) {
            injector.replaceOutput(
                DeviceFault.Output.COLLECTOR_REPORT, DeviceFault.Output.HOLDER_MASKS);
          }
        });
    return injector;
  }

  /**
   * Counts the healthy homes that wait without that status, although even a slow one has had the
   * time to report its plans.
   */
  private long countUnreportedHomes(RunTruth run) {
    RunAttendance attendance = simulation.getLog().getCommittedState().getAttendance(run.getId());
    double reportSeconds =
        (run.getSpec().getCloseAtMillis() - request.startAtMillis()) / 1000.0
            - 2.0 * Timeouts.MAX_LATENCY_NANOS / SECOND;
    return IntStream.range(0, plans.size())
        .filter(
            agent ->
                !isFixed(agent) && conditions.homes().get(agent).submitSeconds() < reportSeconds)
        .filter(agent -> run.isWaiting(agent) && attendance.getStatus(agent) != AgentStatus.WAITING)
        .count();
  }

  /** Returns the most healthy homes of a zone that wait, although their plans preceded the gate. */
  private long countMaxUncountedHomes(RunTruth run) {
    return IntStream.range(0, plans.size())
        .filter(agent -> !isFixed(agent) && run.isWaiting(agent))
        .filter(agent -> conditions.homes().get(agent).submitSeconds() < gateSeconds)
        .boxed()
        .collect(
            Collectors.groupingBy(run.getSpec().createZoneIndex()::getZone, Collectors.counting()))
        .values()
        .stream()
        .max(Long::compare)
        .orElse(0L);
  }

  private boolean isFixed(int agent) {
    return conditions.homes().get(agent).offlineSeconds().isPresent()
        || simulation.getDeviceFaults().isFaulty(agent);
  }

  private void scheduleHome(int agent) {
    FieldConditions.Home home = conditions.homes().get(agent);
    SimulatedHost host = simulation.getHosts().get(agent);
    simulation.getAgentFaults().setPermanentDelay(agent, (long) (home.delaySeconds() * SECOND));
    for (int index = 0; index < home.draftSeconds().size(); index++) {
      int draftIndex = index;
      schedule(
          home.draftSeconds().get(index),
          () ->
              simulation.submitPlans(
                  agent,
                  request.date(),
                  FieldConditions.createDraft(plans.get(agent), agent, draftIndex)));
    }
    scheduleLastPlans(agent, home.submitSeconds());
    home.failures()
        .forEach(failure -> schedule(failure.startSeconds(), () -> failHost(agent, failure)));
    home.offlineSeconds()
        .ifPresent(seconds -> schedule(seconds, () -> host.crashFor(2 * CUTOFF_NANOS)));
    conditions
        .outage()
        .filter(outage -> home.isInOutage())
        .ifPresent(
            outage ->
                schedule(
                    outage.startSeconds(),
                    () ->
                        host.crashFor(
                            toNanos(outage.endSeconds()) - toNanos(outage.startSeconds()))));
  }

  /** A third each of the failing homes is restarted, loses power, and loses its link. */
  private void failHost(int agent, FieldConditions.Outage failure) {
    SimulatedHost host = simulation.getHosts().get(agent);
    long durationNanos = toNanos(failure.endSeconds()) - toNanos(failure.startSeconds());
    switch (agent % 3) {
      case 0 -> host.killFor(durationNanos);
      case 1 -> host.crashFor(durationNanos);
      default -> host.pauseFor(durationNanos);
    }
  }

  private void scheduleLastPlans(int agent, double submitSeconds) {
    PlanSet last = plans.get(agent);
    double lastSeconds = submitSeconds;
    if (riseWatts != 0 && agent % 10 != 0 && submitSeconds < gateSeconds) {
      lastSeconds = simulation.getRandom().nextDouble(Math.max(0, submitSeconds), gateSeconds);
      PlanSet lower =
          last.withWatts(
              index ->
                  Arrays.stream(last.getWatts(index)).map(watts -> watts - riseWatts).toArray());
      schedule(submitSeconds, () -> simulation.submitPlans(agent, request.date(), lower));
    }
    schedule(lastSeconds, () -> simulation.submitPlans(agent, request.date(), last));
  }

  private void schedule(double secondsAfterStart, Runnable event) {
    simulation.getEvents().scheduleAt(toNanos(secondsAfterStart), event);
  }
}
