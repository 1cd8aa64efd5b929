package org.treeplan.testkit.simulation.scenario;

import static org.treeplan.testkit.simulation.EventQueue.MILLISECOND;
import static org.treeplan.testkit.simulation.EventQueue.SECOND;

import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.treeplan.protocol.message.IterationKind;
import org.treeplan.protocol.message.RoleResult;
import org.treeplan.testkit.simulation.AgentFaultTable;
import org.treeplan.testkit.simulation.SimulatedNetwork;
import org.treeplan.testkit.simulation.Simulation;

/**
 * Draws the faults of one run of {@code date}. The temporary ones end by {@code healNanos}. Noise
 * and the faults of moves end later by the delay of the search, up to {@code maxExtensionNanos}, so
 * that a search cannot avoid them by waiting.
 */
final class RandomFaults {
  private static final List<Fault> FAULTS = List.of(Fault.values());

  private static final List<Fault> UPDATE_FAULTS =
      List.of(
          Fault.HOST_CRASH,
          Fault.HOST_PAUSE,
          Fault.REPLICA_CRASH,
          Fault.REPLICA_ISOLATION,
          Fault.HOST_OLD_DISK,
          Fault.HOST_EMPTY_DISK);

  private final Simulation simulation;
  private final RandomGenerator random;
  private final String date;
  private final long healNanos;
  private final long maxExtensionNanos;
  private final SearchDelayObserver searchDelay;
  private final int agentCount;
  private final StepObserver steps = new StepObserver();

  RandomFaults(Simulation simulation, RandomGenerator random, String date, long healNanos) {
    this(simulation, random, date, healNanos, 0);
  }

  RandomFaults(
      Simulation simulation,
      RandomGenerator random,
      String date,
      long healNanos,
      long maxExtensionNanos) {
    this.simulation = simulation;
    this.random = random;
    this.date = date;
    this.healNanos = healNanos;
    agentCount = simulation.getShape().agentCount();
    this.maxExtensionNanos = maxExtensionNanos;
    searchDelay = new SearchDelayObserver(simulation.getEvents());
    simulation.addObserver(searchDelay);
    simulation.addObserver(steps);
  }

  /** Adds 3 to 11 faults of up to 8 s. */
  void addTemporaryFaults() {
    for (int remaining = random.nextInt(3, 12); remaining > 0; remaining--) {
      addFault(drawLogUniform(random, 10 * MILLISECOND, 8 * SECOND));
    }
  }

  void addNoise() {
    simulation
        .getReplicas()
        .forEach(replica -> replica.setClockSkewMillis(random.nextLong(-1_500, 1_500)));
    simulation.getLog().setMaxLagNanos(drawLogUniform(random, MILLISECOND, 300 * MILLISECOND));
    simulation.getLog().setAnomalyRate(drawRate(0.3));
    simulation
        .getNetwork()
        .setNoise(
            new SimulatedNetwork.Noise(
                drawRate(0.05),
                drawRate(0.2),
                drawRate(0.2),
                drawLogUniform(random, MILLISECOND, SECOND)));
    simulation.getEvents().scheduleAt(healNanos, this::endNoise);
  }

  private void endNoise() {
    if (simulation.getEvents().getNanos() < getExtendedHealNanos()) {
      simulation.getEvents().scheduleAt(getExtendedHealNanos(), this::endNoise);
    } else {
      simulation.getLog().setAnomalyRate(0);
      simulation.getNetwork().setNoise(SimulatedNetwork.Noise.NONE);
    }
  }

  private long getExtendedHealNanos() {
    return healNanos + Math.min(searchDelay.getDelayNanos(), maxExtensionNanos);
  }

  void addPermanentFaults() {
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

  /** Loses the root, the leader or the disk of a host that is polled at one step of an update. */
  private void addUpdateFault() {
    Fault fault = UPDATE_FAULTS.get(random.nextInt(UPDATE_FAULTS.size()));
    Class<?> type = ProtocolStep.TYPES.get(random.nextInt(ProtocolStep.TYPES.size()));
    long durationNanos = drawLogUniform(random, 10 * MILLISECOND, 4 * SECOND);
    boolean damagesDisk = fault == Fault.HOST_OLD_DISK || fault == Fault.HOST_EMPTY_DISK;
    steps.addTrigger(
        random.nextInt(1, 4),
        step ->
            step.type() == type
                && step.poll().kind() == IterationKind.UPDATE
                && step.poll().hasRounds(),
        step ->
            injectFault(
                fault, damagesDisk ? step.agent() : step.getRoot(), durationNanos, healNanos));
  }

  /** Adds up to two faults in updates, and up to two totals that are revealed and then lost. */
  void addRoundFaults() {
    IntStream.range(0, random.nextInt(3)).forEach(unused -> addUpdateFault());
    for (int remaining = random.nextInt(3); remaining > 0; remaining--) {
      steps.addTrigger(
          random.nextInt(1, 4),
          step -> step.type() == RoleResult.RevealedRound.class,
          step -> loseTotal());
    }
  }

  /**
   * The leader fails before the total reaches it. A home goes offline, so that a repetition lacks
   * it.
   */
  private void loseTotal() {
    long remainingNanos = getExtendedHealNanos() - simulation.getEvents().getNanos();
    if (remainingNanos > SECOND) {
      simulation.getLog().findLeader().ifPresent(leader -> leader.killFor(SECOND));
      Fault.AGENT_CRASH.inject(simulation, date, random.nextInt(agentCount), remainingNanos);
    }
  }

  private void injectFault(Fault fault, int agent, long maxDurationNanos, long endNanos) {
    long durationNanos = Math.min(maxDurationNanos, endNanos - simulation.getEvents().getNanos());
    if (durationNanos > MILLISECOND) {
      fault.inject(simulation, date, agent, durationNanos);
    }
  }

  /** A fault that occurs while the search waits is repeated equally long after its first move. */
  private void injectTimedFault(Fault fault, int agent, long maxDurationNanos) {
    injectFault(fault, agent, maxDurationNanos, healNanos);
    if (maxExtensionNanos > 0 && searchDelay.isWaiting()) {
      long delayNanos = searchDelay.getDelayNanos();
      steps.addTrigger(
          1,
          step -> step.poll().kind() == IterationKind.MOVE,
          step ->
              simulation
                  .getEvents()
                  .schedule(
                      delayNanos,
                      () -> injectFault(fault, agent, maxDurationNanos, getExtendedHealNanos())));
    }
  }

  /**
   * Adds a fault at a random time of the run or of its search, or at the sender or receiver of a
   * random protocol step.
   */
  void addFault(long maxDurationNanos) {
    Fault fault = FAULTS.get(random.nextInt(FAULTS.size()));
    if (random.nextInt(3) == 0) {
      StepObserver.scheduleAfterMove(
          simulation,
          drawLogUniform(random, MILLISECOND, 2 * SECOND),
          () ->
              injectFault(
                  fault, random.nextInt(agentCount), maxDurationNanos, getExtendedHealNanos()));
      return;
    } else if (random.nextInt(3) == 0) {
      simulation
          .getEvents()
          .schedule(
              random.nextLong(2 * RandomScenario.START_NANOS),
              () -> injectTimedFault(fault, random.nextInt(agentCount), maxDurationNanos));
      return;
    }
    Class<?> type = ProtocolStep.TYPES.get(random.nextInt(ProtocolStep.TYPES.size()));
    boolean duringUpdate = random.nextInt(4) == 0;
    steps.addTrigger(
        drawLogUniform(random, 1, duringUpdate ? 8 : 60),
        step ->
            step.type() == type
                && step.poll().kind() == (duringUpdate ? IterationKind.UPDATE : IterationKind.MOVE),
        step ->
            injectFault(
                fault,
                random.nextInt(3) < 2 ? step.agent() : step.getRoot(),
                maxDurationNanos,
                duringUpdate ? healNanos : getExtendedHealNanos()));
  }

  private double drawRate(double maxRate) {
    return random.nextBoolean() ? 0 : random.nextDouble(maxRate);
  }

  static long drawLogUniform(RandomGenerator random, long min, long max) {
    return (long) (min * StrictMath.pow((double) max / min, random.nextDouble()));
  }
}
