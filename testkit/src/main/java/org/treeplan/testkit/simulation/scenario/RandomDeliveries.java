package org.treeplan.testkit.simulation.scenario;

import static org.treeplan.testkit.simulation.EventQueue.MILLISECOND;
import static org.treeplan.testkit.simulation.EventQueue.SECOND;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import org.treeplan.protocol.member.MeterReadings;
import org.treeplan.protocol.message.Command;
import org.treeplan.testkit.simulation.EventQueue;
import org.treeplan.testkit.simulation.SimulatedLog;
import org.treeplan.testkit.simulation.Simulation;
import org.treeplan.testkit.simulation.Violation;
import org.treeplan.testkit.simulation.check.CheckedCluster;
import org.treeplan.testkit.simulation.check.DeliveryChecker;
import org.treeplan.testkit.simulation.check.RunTruth;

/**
 * Draws what follows a delivery day: missing, repeated, late, corrected and withdrawn readings, and
 * up to three delivery runs under faults, some of which a restore of the ledger loses. A last run
 * without faults must count all the readings that the disclosure rule permits.
 */
final class RandomDeliveries {
  private static final long CUTOFF_NANOS = RandomScenario.FAULT_NANOS + 40 * SECOND;
  private static final long RECONNECTION_NANOS = 15 * SECOND;
  private static final int MAX_NOISE_WATTS = 400;

  private final CheckedCluster cluster;
  private final Simulation simulation;
  private final DeliveryChecker checker;
  private final RandomGenerator random;

  /** Without noise, readings repeat a plan, and are not novel. */
  private final double noiseShare;

  RandomDeliveries(CheckedCluster cluster, RandomGenerator random) {
    this.cluster = cluster;
    this.random = random;
    simulation = cluster.getSimulation();
    checker = cluster.getRounds().getDeliveries();
    noiseShare = random.nextBoolean() ? 1 : random.nextDouble();
  }

  /** Ends the delivery day, and returns when the faults of its delivery runs have ended. */
  long executeRuns() {
    EventQueue events = simulation.getEvents();
    RunTruth result = cluster.getLatestRun();
    String date = result.getRequest().date();
    if (simulation.getLog().getCommittedState().listResults(List.of(date)).isEmpty()) {
      return events.getNanos();
    }
    simulation.advanceWallClock(Duration.ofHours(37));
    for (int remaining = random.nextInt(1, 4); remaining > 0; remaining--) {
      SimulatedLog.Backup backup = simulation.getLog().createBackup();
      executeRun(result);
      if (remaining > 1 && random.nextInt(5) == 0) {
        simulation.notifyObservers(observer -> observer.onFault("restore before a delivery run"));
        simulation.getLog().restoreBackup(backup, SECOND);
        events.runFor(5 * SECOND);
      }
    }
    events.runFor(RECONNECTION_NANOS);
    checker.checkCoverage(collectReadings(date));
    return events.getNanos();
  }

  private void executeRun(RunTruth result) {
    EventQueue events = simulation.getEvents();
    String date = result.getRequest().date();
    submitReadings(result, random.nextBoolean() ? 0.95 : random.nextDouble());
    long endNanos = events.getNanos() + RandomScenario.FAULT_NANOS;
    events.schedule(
        RandomFaults.drawLogUniform(random, 10 * MILLISECOND, 3 * SECOND),
        () -> submitReadings(result, random.nextInt(2) * random.nextDouble()));
    RandomFaults faults = new RandomFaults(simulation, random, date, endNanos);
    faults.addRoundFaults();
    if (random.nextInt(4) > 0) {
      faults.addNoise();
      faults.addTemporaryFaults();
    }
    collectReadings(date);
    events.runUntil(() -> false, endNanos);
  }

  /** Opens a delivery run, and returns it once it is final. */
  private RunTruth collectReadings(String date) {
    EventQueue events = simulation.getEvents();
    long cutoffMillis = simulation.getWallClockMillis() + CUTOFF_NANOS / MILLISECOND;
    int earlierCount = checker.getRuns().size();
    var command = new Command.OpenDelivery(random.nextLong(), date, cutoffMillis);
    long deadlineNanos = events.getNanos() + CUTOFF_NANOS;
    while (checker.getRuns().size() == earlierCount && events.getNanos() < deadlineNanos) {
      var unused =
          simulation.getLog().findLeader().map(leader -> leader.getLedger().execute(command));
      events.runFor(SECOND);
    }
    BooleanSupplier isFinal =
        () ->
            checker.getRuns().size() > earlierCount
                && checker.getRuns().get(earlierCount).isFinal();
    events.runUntil(isFinal, deadlineNanos);
    Violation.require(
        isFinal.getAsBoolean(),
        Violation.Invariant.LIVE,
        () -> "the delivery run of " + date + " is not final at its cutoff");
    return checker.getRuns().get(earlierCount);
  }

  /** A fifth of the submissions repeat the stored readings. */
  private void submitReadings(RunTruth result, double share) {
    String date = result.getRequest().date();
    for (int agent = 0; agent < result.getAgentCount(); agent++) {
      if (random.nextDouble() < share) {
        MeterReadings drawn = drawReadings(result, agent);
        Optional<MeterReadings> stored =
            simulation.getHost(agent).getDisk().findReadings(agent, date);
        checker.submitReadings(agent, date, random.nextInt(5) == 0 ? stored.orElse(drawn) : drawn);
      }
    }
  }

  /**
   * A tenth of the homes ignore their instructions, and a fifth have gaps. Some have only gaps,
   * which withdraws their readings.
   */
  private MeterReadings drawReadings(RunTruth result, int agent) {
    int[] followed =
        random.nextInt(10) == 0
            ? simulation.getPopulation().generatePlans(agent, 0).getWatts(0)
            : result.getCountedPlan(agent).getWatts();
    boolean hasNoise = random.nextDouble() < noiseShare;
    double gapShare = random.nextInt(5) == 0 ? random.nextDouble(1.5) : 0;
    int[] watts = new int[simulation.getShape().slotCount()];
    for (int slot = 0; slot < watts.length; slot++) {
      int noiseWatts = hasNoise ? random.nextInt(-MAX_NOISE_WATTS, MAX_NOISE_WATTS + 1) : 0;
      watts[slot] =
          random.nextDouble() < gapShare ? MeterReadings.GAP : followed[slot] + noiseWatts;
    }
    return new MeterReadings(watts);
  }
}
