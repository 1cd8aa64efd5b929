package org.treeplan.testkit.simulation.scenario;

import static org.treeplan.testkit.simulation.AgentFaultTable.PERMANENT_NANOS;
import static org.treeplan.testkit.simulation.EventQueue.MILLISECOND;
import static org.treeplan.testkit.simulation.EventQueue.SECOND;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.ToIntFunction;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.treeplan.cli.generate.HomeGenerator;
import org.treeplan.core.cost.Objective;
import org.treeplan.core.optimize.SearchSettings;
import org.treeplan.protocol.message.IterationKind;
import org.treeplan.protocol.message.Message;
import org.treeplan.protocol.message.RoleResult;
import org.treeplan.protocol.message.RoleTask;
import org.treeplan.protocol.run.RunRequest;
import org.treeplan.protocol.run.TreeSettings;
import org.treeplan.testkit.simulation.ClusterShape;
import org.treeplan.testkit.simulation.LinkModel;
import org.treeplan.testkit.simulation.Simulation;
import org.treeplan.testkit.simulation.check.CheckedCluster;
import org.treeplan.testkit.simulation.device.DeviceFault;
import org.treeplan.testkit.simulation.device.DeviceFaultInjector;

/** Builds the scenarios that docs/testing.md describes. */
public final class NamedScenarios {
  /** The available scenarios. A random one draws its own agent count. */
  public enum Name {
    RANDOM,
    RANDOM_LONG,
    RANDOM_ENROLLED,
    RANDOM_GRID,
    RANDOM_DATE,
    FAULT_FREE,
    STRAGGLERS,
    SUBTREE_LOSS,
    CHURN,
    OUTAGE,
    ROOT_AND_LEDGER,
    STANDARD,
    GRID,
    DEEP_TREE,
    HOME_LINKS,
    SMALL_MACHINES,
    DEVICE_FAULTS,
    SHORT_RUN;

    public boolean isRandom() {
      return name().startsWith("RANDOM");
    }
  }

  private static final long START_NANOS = 60 * SECOND;
  private static final long CUTOFF_NANOS = 300 * SECOND;
  private static final int SHORT_ITERATION_COUNT = 4;
  private static final int MAX_HOST_COUNT = 100;
  private static final double GRID_HEADROOM = 0.1;
  private static final int AGENTS_PER_SMALL_MACHINE = 40;

  /** The messages of one cohort in a move iteration, in order. */
  private static final List<Class<?>> COLLECTOR_STEPS =
      List.of(
          Message.RelayPoll.class,
          Message.HostPoll.class,
          Message.RelayReply.class,
          RoleTask.CheckList.class,
          RoleResult.ListChecked.class,
          RoleTask.ReleaseMasks.class,
          RoleTask.Collect.class);

  private final CheckedCluster cluster;
  private final Simulation simulation;
  private final RandomGenerator random;
  private final StepObserver steps = new StepObserver();
  private final int agentCount;
  private final RunRequest request;

  private NamedScenarios(Name name, long seed, int agentCount) {
    this.agentCount = agentCount;
    boolean atHome = name == Name.HOME_LINKS || name == Name.DEVICE_FAULTS;
    boolean onSmallMachines = name == Name.SMALL_MACHINES;
    int standInHostCount =
        onSmallMachines
            ? agentCount / AGENTS_PER_SMALL_MACHINE
            : Math.min(agentCount, MAX_HOST_COUNT);
    cluster =
        new CheckedCluster(
            seed,
            new ClusterShape(
                agentCount,
                atHome ? agentCount : standInHostCount,
                atHome ? agentCount : 0,
                3,
                HomeGenerator.SLOT_COUNT,
                atHome ? LinkModel.HOME : LinkModel.DATA_CENTER));
    simulation = cluster.getSimulation();
    random = simulation.getRandom().split();
    simulation.addObserver(steps);
    if (onSmallMachines) {
      simulation.getNetwork().limitProcessors();
    }
    // A small roster keeps two levels below the root, and the default ratio of movers to members.
    int cohortSize =
        name == Name.DEEP_TREE
            ? 1
            : agentCount < 4_000 ? Math.max(1, agentCount / 14) : TreeSettings.DEFAULT_COHORT_SIZE;
    int minMovers =
        Math.max(
            1, cohortSize * TreeSettings.DEFAULT_MIN_MOVERS / TreeSettings.DEFAULT_COHORT_SIZE);
    // The root opens up to fanout pools itself, which would leave no collector to fail.
    int fanout =
        name == Name.DEEP_TREE
                || name == Name.SUBTREE_LOSS
                || (name == Name.GRID && agentCount < 4_000)
            ? 4
            : TreeSettings.DEFAULT_FANOUT;
    // A run that starts at once has no warm-up iterations.
    boolean isShort = name == Name.SHORT_RUN;
    Objective peak = Objective.of("peak");
    request =
        cluster.createRequest(
            TreeSettings.create(fanout, cohortSize, minMovers, seed),
            isShort
                ? new SearchSettings(peak, SHORT_ITERATION_COUNT, false)
                : SearchSettings.create(peak),
            isShort ? 0 : START_NANOS,
            CUTOFF_NANOS,
            isShort || atHome || name == Name.FAULT_FREE);
    cluster.openRunWithPlans(request);
  }

  private NamedScenarios(CheckedCluster cluster, RunRequest request) {
    this.cluster = cluster;
    this.request = request;
    simulation = cluster.getSimulation();
    random = simulation.getRandom().split();
    agentCount = simulation.getShape().agentCount();
    simulation.addObserver(steps);
  }

  /**
   * Adds the standard faults, except for the churn, to another scenario, and returns their
   * triggers. A child of the root crashes in the second move or later, and the root pauses in the
   * fourth. With few pools, that child is a holder.
   */
  public static StepObserver addRoleFaults(CheckedCluster cluster, RunRequest request) {
    NamedScenarios builder = new NamedScenarios(cluster, request);
    builder.rotateStragglers();
    StepObserver steps = builder.steps;
    Set<Long> moves = new HashSet<>();
    ToIntFunction<ProtocolStep> countMoves =
        step ->
            step.poll().kind() == IterationKind.MOVE && moves.add(step.poll().iteration())
                ? moves.size()
                : 0;
    steps.addTrigger(
        1,
        step -> countMoves.applyAsInt(step) == 4,
        step -> builder.injectFault(Fault.AGENT_PAUSE, step.getRoot(), 5 * SECOND));
    steps.addTrigger(
        1,
        step -> moves.size() >= 2 && step.isRootChild(),
        step -> builder.injectFault(Fault.AGENT_CRASH, step.agent(), 5 * SECOND));
    return steps;
  }

  private void addRoleFaults(Class<?> stepType) {
    rotateStragglers();
    failRootChild(stepType, 2, Fault.AGENT_CRASH, 5 * SECOND);
    runAfterRounds(4, step -> injectFault(Fault.AGENT_PAUSE, step.getRoot(), 5 * SECOND));
  }

  public static Scenario createScenario(Name name, long seed, int agentCount) {
    Scenario scenario = createWithoutGrid(name, seed, agentCount);
    boolean hasRandomGrid = name == Name.RANDOM_GRID || (name == Name.RANDOM_DATE && seed % 3 == 0);
    if (hasRandomGrid && seed % 5 % 3 == 1) {
      new RandomSmallZones(scenario.cluster(), new SplittableRandom(seed * 31)).setGrid();
    } else if (hasRandomGrid || name == Name.GRID) {
      scenario
          .cluster()
          .setGrid(StressGrid.createDefinition(scenario.cluster().getSimulation(), GRID_HEADROOM));
    }
    return scenario;
  }

  private static Scenario createWithoutGrid(Name name, long seed, int agentCount) {
    if (name.isRandom()) {
      return new RandomScenario(seed, name).createScenario();
    }
    NamedScenarios builder = new NamedScenarios(name, seed, agentCount);
    builder.addFaults(name, COLLECTOR_STEPS.get(Math.floorMod(seed, COLLECTOR_STEPS.size())));
    return new Scenario(builder.cluster, 0);
  }

  private void addFaults(Name name, Class<?> stepType) {
    switch (name) {
      case RANDOM,
          RANDOM_LONG,
          RANDOM_ENROLLED,
          RANDOM_GRID,
          RANDOM_DATE,
          FAULT_FREE,
          HOME_LINKS,
          SHORT_RUN -> {}
      case STRAGGLERS -> {
        rotateStragglers();
        drawAgents(0.005).forEach(agent -> delayAgent(agent, PERMANENT_NANOS));
      }
      case SUBTREE_LOSS, DEEP_TREE -> {
        failRootChild(stepType, 1, Fault.AGENT_CRASH, 300 * MILLISECOND);
        // It resumes after its replacement, so the old and the new collector both speak.
        failRootChild(stepType, 3, Fault.AGENT_PAUSE, 300 * MILLISECOND);
      }
      case DEVICE_FAULTS ->
          DeviceFaultInjector.attachTo(cluster, random, true)
              .addFault(
                  DeviceFault.ALL.get(Math.floorMod(request.tree().seed(), DeviceFault.ALL.size())),
                  1);
      case CHURN -> addChurn();
      case OUTAGE -> {
        simulation
            .getEvents()
            .schedule(0, () -> injectFault(Fault.CORRELATED_OUTAGE, 0, START_NANOS + 53 * SECOND));
        runAfterRounds(2, step -> injectFault(Fault.CORRELATED_OUTAGE, 0, 20 * SECOND));
      }
      case ROOT_AND_LEDGER -> {
        runAfterRounds(1, step -> injectFault(Fault.HOST_PAUSE, step.getRoot(), 65 * SECOND));
        runAfterRounds(
            2, step -> simulation.getLog().findLeader().orElseThrow().pauseFor(65 * SECOND));
        runAfterRounds(
            3, step -> injectFault(Fault.HOST_INBOUND_LOSS, step.getRoot(), 20 * SECOND));
        runAfterRounds(5, step -> injectFault(Fault.POWER_LOSS, 0, 10 * SECOND));
      }
      case STANDARD, GRID, SMALL_MACHINES -> {
        addRoleFaults(stepType);
        addChurn();
      }
    }
  }

  private void rotateStragglers() {
    drawAgents(0.01).forEach(agent -> delayAgent(agent, SECOND));
    simulation.getEvents().schedule(SECOND, this::rotateStragglers);
  }

  private void delayAgent(int agent, long durationNanos) {
    simulation
        .getAgentFaults()
        .delayAgent(agent, random.nextLong(SECOND / 5, 5 * SECOND), durationNanos);
  }

  private void addChurn() {
    Runnable crashAgents =
        () ->
            drawAgents(0.01)
                .forEach(agent -> simulation.getAgentFaults().crashAgent(agent, PERMANENT_NANOS));
    crashAgents.run();
    runAfterRounds(3, step -> simulation.getEvents().schedule(2 * MILLISECOND, crashAgents));
  }

  /** Fails the collector of cohort 1 when that cohort has a message of {@code type}. */
  private void failRootChild(Class<?> type, int roundCount, Fault fault, long durationNanos) {
    steps.addTrigger(
        1,
        step ->
            isMoveAfter(roundCount, step)
                && step.cohort() == 1
                && step.type() == type
                && steps.findCollector(1).isPresent(),
        step -> injectFault(fault, steps.findCollector(1).orElseThrow(), durationNanos));
  }

  private void runAfterRounds(int roundCount, Consumer<ProtocolStep> action) {
    steps.addTrigger(1, step -> isMoveAfter(roundCount, step), action);
  }

  private boolean isMoveAfter(int roundCount, ProtocolStep step) {
    return step.poll().kind() == IterationKind.MOVE
        && cluster.getLatestRun().getRounds().size() >= roundCount;
  }

  private void injectFault(Fault fault, int agent, long durationNanos) {
    fault.inject(simulation, request.date(), agent, durationNanos);
  }

  private IntStream drawAgents(double share) {
    return random.ints((long) Math.ceil(share * agentCount), 0, agentCount);
  }
}
