package org.treeplan.testkit.simulation.scenario;

import static org.treeplan.testkit.simulation.EventQueue.MILLISECOND;
import static org.treeplan.testkit.simulation.EventQueue.SECOND;

import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntConsumer;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.treeplan.core.cost.Objective;
import org.treeplan.core.optimize.SearchSettings;
import org.treeplan.protocol.message.IterationKind;
import org.treeplan.protocol.run.RunRequest;
import org.treeplan.protocol.run.TreeSettings;
import org.treeplan.testkit.simulation.AgentFaultTable;
import org.treeplan.testkit.simulation.ClusterShape;
import org.treeplan.testkit.simulation.LinkModel;
import org.treeplan.testkit.simulation.SimulatedNetwork;
import org.treeplan.testkit.simulation.Simulation;
import org.treeplan.testkit.simulation.check.CheckedCluster;
import org.treeplan.testkit.simulation.device.DeviceFault;
import org.treeplan.testkit.simulation.device.DeviceFaultInjector;

/**
 * Draws a small cluster, its runs and its faults from a seed. Temporary faults end well before the
 * cutoff, so that progress can be required.
 */
final class RandomScenario {
  private static final long START_NANOS = 4 * SECOND;
  private static final long LONG_FAULT_NANOS = 65 * SECOND;
  private static final List<Fault> FAULTS = List.of(Fault.values());

  private final RandomGenerator random;

  /** Separate, so that device faults change no other draw of a seed. */
  private final RandomGenerator deviceRandom;

  private final CheckedCluster cluster;
  private final Simulation simulation;
  private final StepObserver steps = new StepObserver();
  private final int agentCount;
  private final boolean hasLongFault;
  private final long healNanos;
  private final long recoveryNanos;

  /**
   * Creates a scenario whose cutoff is {@code recoveryNanos} after its last temporary fault. If it
   * {@code hasEnrolledHomes}, they are the whole roster in half of the seeds, and at least half of
   * it in the others.
   */
  RandomScenario(long seed, long recoveryNanos, boolean hasEnrolledHomes) {
    this.recoveryNanos = recoveryNanos;
    random = new SplittableRandom(seed).split();
    deviceRandom = new SplittableRandom(~seed).split();
    agentCount = (int) drawLogUniform(16, 64);
    int hostCount = random.nextInt(4) == 0 ? agentCount : random.nextInt(8, 14);
    LinkModel link =
        new LinkModel(
            drawLogUniform(MILLISECOND, 40 * MILLISECOND),
            10_000_000,
            random.nextInt(4) == 0 ? 0.01 : 0);
    ClusterShape shape =
        new ClusterShape(
            agentCount,
            hostCount,
            random.nextInt((hostCount - 8) / 2 + 1),
            random.nextInt(4) == 0 ? 5 : 3,
            8,
            link);
    if (hasEnrolledHomes) {
      shape =
          shape.withEnrolledHomes(
              random.nextBoolean() ? agentCount : random.nextInt(agentCount / 2, agentCount));
    }
    cluster = new CheckedCluster(seed, shape);
    simulation = cluster.getSimulation();
    simulation.addObserver(steps);
    hasLongFault = random.nextInt(30) == 0;
    healNanos = 10 * SECOND + (hasLongFault ? LONG_FAULT_NANOS : 0);
  }

  Scenario createScenario() {
    RunRequest request = openRun(0);
    if (random.nextInt(8) == 0) {
      openRun(random.nextLong(healNanos - START_NANOS));
    }
    int lateCount = random.nextInt(3) == 0 ? random.nextInt(agentCount / 2) : 0;
    cluster.submitPlans(request, IntStream.range(lateCount, agentCount), 0);
    simulation
        .getEvents()
        .schedule(
            random.nextLong(healNanos),
            () -> cluster.submitPlans(request, IntStream.range(0, lateCount), 0));
    if (random.nextInt(10) > 0) {
      addNoise();
      addPermanentFaults();
      for (int remaining = random.nextInt(1, 12); remaining > 0; remaining--) {
        addFault(request.date(), drawLogUniform(10 * MILLISECOND, 8 * SECOND));
      }
    }
    if (hasLongFault) {
      addFault(request.date(), LONG_FAULT_NANOS);
    }
    if (deviceRandom.nextInt(3) == 0) {
      addDeviceFaults();
    }
    return new Scenario(cluster, healNanos);
  }

  private void addDeviceFaults() {
    DeviceFaultInjector injector = DeviceFaultInjector.attachTo(cluster, deviceRandom, false);
    for (int remaining = deviceRandom.nextInt(1, 3); remaining > 0; remaining--) {
      injector.addFault(
          DeviceFault.ALL.get(deviceRandom.nextInt(DeviceFault.ALL.size())),
          deviceRandom.nextBoolean() ? 1 : deviceRandom.nextInt(1, 10));
    }
  }

  private RunRequest openRun(long delayNanos) {
    SearchSettings search =
        new SearchSettings(
            Objective.of(random.nextInt(4) == 0 ? "variance" : "peak"),
            random.nextInt(4, 20),
            random.nextBoolean());
    RunRequest request =
        cluster.createRequest(
            drawTree(),
            search,
            delayNanos + START_NANOS,
            healNanos + recoveryNanos,
            random.nextInt(4) == 0);
    cluster.openRun(request, delayNanos);
    return request;
  }

  private TreeSettings drawTree() {
    if (simulation.getShape().enrolledCount() > 0) {
      return new TreeSettings(
          random.nextInt(2, 5),
          random.nextInt(4, agentCount / 3 + 1),
          random.nextInt(2, 5),
          random.nextLong(),
          false,
          0,
          random.nextInt(4) == 0 ? 0.8 : 1);
    }
    int cohortSize = random.nextInt(20) == 0 ? 1 : random.nextInt(3, agentCount / 3 + 1);
    return new TreeSettings(
        random.nextInt(2, 5),
        cohortSize,
        random.nextInt(Math.min(cohortSize, 4)) + 1,
        random.nextLong(),
        random.nextInt(4) == 0,
        random.nextInt(4) > 0 ? 0 : 2,
        random.nextInt(4) == 0 ? 0.8 : 1);
  }

  private void addNoise() {
    simulation
        .getReplicas()
        .forEach(replica -> replica.setClockSkewMillis(random.nextLong(-1_500, 1_500)));
    simulation.getLog().setMaxLagNanos(drawLogUniform(MILLISECOND, 300 * MILLISECOND));
    simulation.getLog().setAnomalyRate(drawRate(0.3));
    simulation
        .getNetwork()
        .setNoise(
            new SimulatedNetwork.Noise(
                drawRate(0.05), drawRate(0.2), drawRate(0.2), drawLogUniform(MILLISECOND, SECOND)));
    simulation
        .getEvents()
        .scheduleAt(
            healNanos,
            () -> {
              simulation.getLog().setAnomalyRate(0);
              simulation.getNetwork().setNoise(SimulatedNetwork.Noise.NONE);
            });
  }

  private void addPermanentFaults() {
    AgentFaultTable faults = simulation.getAgentFaults();
    if (random.nextInt(3) == 0) {
      faults.delayAgent(
          random.nextInt(agentCount),
          random.nextLong(SECOND / 5, SECOND),
          AgentFaultTable.PERMANENT_NANOS);
    }
    if (random.nextInt(3) == 0) {
      simulation
          .getEvents()
          .schedule(
              random.nextBoolean() ? 0 : random.nextLong(healNanos),
              () -> faults.crashAgent(random.nextInt(agentCount), AgentFaultTable.PERMANENT_NANOS));
    }
  }

  /** Adds a fault at a random time, or at the sender or receiver of a random protocol step. */
  private void addFault(String date, long maxDurationNanos) {
    Fault fault = FAULTS.get(random.nextInt(FAULTS.size()));
    IntConsumer injector =
        agent -> {
          long durationNanos =
              Math.min(maxDurationNanos, healNanos - simulation.getEvents().getNanos());
          if (durationNanos > MILLISECOND) {
            fault.inject(simulation, date, agent, durationNanos);
          }
        };
    if (random.nextInt(3) == 0) {
      simulation
          .getEvents()
          .schedule(
              random.nextLong(2 * START_NANOS), () -> injector.accept(random.nextInt(agentCount)));
      return;
    }
    Class<?> type = ProtocolStep.TYPES.get(random.nextInt(ProtocolStep.TYPES.size()));
    boolean duringJoin = random.nextInt(4) == 0;
    steps.addTrigger(
        drawLogUniform(1, duringJoin ? 8 : 60),
        step ->
            step.type() == type
                && step.poll().kind() == (duringJoin ? IterationKind.JOIN : IterationKind.MOVE),
        step -> injector.accept(random.nextInt(3) < 2 ? step.agent() : step.getRoot()));
  }

  private double drawRate(double maxRate) {
    return random.nextBoolean() ? 0 : random.nextDouble(maxRate);
  }

  private long drawLogUniform(long min, long max) {
    return (long) (min * StrictMath.pow((double) max / min, random.nextDouble()));
  }
}
