package org.treeplan.testkit.simulation.scenario;

import static org.treeplan.testkit.simulation.EventQueue.SECOND;

import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.treeplan.core.cost.Objective;
import org.treeplan.core.optimize.SearchSettings;
import org.treeplan.protocol.message.Command;
import org.treeplan.protocol.registry.RegistryCommand;
import org.treeplan.protocol.run.Amendment;
import org.treeplan.protocol.run.RunRequest;
import org.treeplan.protocol.run.RunTerms;
import org.treeplan.testkit.simulation.AgentFaultTable;
import org.treeplan.testkit.simulation.EventQueue;
import org.treeplan.testkit.simulation.Population;
import org.treeplan.testkit.simulation.SimulatedLog;
import org.treeplan.testkit.simulation.Simulation;
import org.treeplan.testkit.simulation.check.CheckedCluster;
import org.treeplan.testkit.simulation.check.SelectionSpace;

/**
 * Draws what follows a date's first run: amendments and fresh runs, each after new requests of the
 * homes, and some after a change of the roster or a restore of the ledger.
 */
final class LaterRuns {
  private final CheckedCluster cluster;
  private final Simulation simulation;
  private final RandomGenerator random;
  private final RandomRevisions revisions;
  private final RunRequest first;
  private final long recoveryNanos;
  private SimulatedLog.Backup backup;
  private int enrolledAgentCount;
  private int frozenSlotCount;

  /**
   * The checkers need stable indexes, and only an amendment keeps a removed home that has joined.
   */
  private boolean hasRemovedHome;

  /** The last {@code spareCount} homes are not enrolled yet. */
  LaterRuns(
      CheckedCluster cluster,
      RandomGenerator random,
      RunRequest first,
      long recoveryNanos,
      int spareCount) {
    this.cluster = cluster;
    this.random = random;
    this.first = first;
    this.recoveryNanos = recoveryNanos;
    simulation = cluster.getSimulation();
    revisions = new RandomRevisions(simulation, random);
    backup = simulation.getLog().createBackup();
    enrolledAgentCount = simulation.getShape().agentCount() - spareCount;
  }

  /** Opens the next run under new faults, and returns when they end. */
  long openNextRun() {
    if (enrolledAgentCount < simulation.getShape().agentCount()) {
      changeRoster();
    } else if (random.nextInt(3) == 0) {
      backup = simulation.getLog().createBackup();
    }
    if (!hasRemovedHome && random.nextInt(4) == 0) {
      restoreLedger();
    }
    return openRun(/* awaitsRestore= */ false);
  }

  private void changeRoster() {
    int agent = random.nextInt(enrolledAgentCount);
    if (random.nextBoolean() && cluster.getLatestRun().getCountedPlan(agent).isJoined()) {
      simulation.getHost(agent).killFor(AgentFaultTable.PERMANENT_NANOS);
      cluster.executeCommand(new Command.Administer(new RegistryCommand.RemoveAgent(agent)));
      hasRemovedHome = true;
    }
    Population population = simulation.getPopulation();
    for (; enrolledAgentCount < simulation.getShape().agentCount(); enrolledAgentCount++) {
      int host = simulation.getShape().getHost(enrolledAgentCount);
      cluster.executeCommand(
          new Command.Administer(
              population.createHostCommand(
                  host, List.of(population.getEnrollment(enrolledAgentCount)))));
      simulation.startHost(host);
    }
    backup = simulation.getLog().createBackup();
  }

  /** Half of the restores also lose a run that is under way. */
  private void restoreLedger() {
    EventQueue events = simulation.getEvents();
    long healNanos = events.getNanos();
    if (random.nextBoolean()) {
      healNanos = openRun(/* awaitsRestore= */ true);
      events.runFor(RandomScenario.START_NANOS + random.nextLong(RandomScenario.START_NANOS));
    }
    simulation.notifyObservers(
        observer -> observer.onFault("restore of " + backup.entryCount() + " log entries"));
    simulation.getLog().restoreBackup(backup, SECOND);
    events.runFor(Math.max(5 * SECOND, healNanos - events.getNanos()));
  }

  /** A run that adds homes or follows a restore is unconditional, as the checkers need a result. */
  private RunRequest drawTerms(RunRequest request) {
    boolean hasCurrentResult =
        simulation.getLog().getCommittedState().listResults(List.of(request.date())).stream()
            .anyMatch(result -> result.agentCount() == enrolledAgentCount);
    boolean permitsCondition = simulation.getLog().getCommittedState().isAmendment(request);
    int draw =
        hasCurrentResult && permitsCondition
            ? new SplittableRandom(request.nonce()).nextInt(8)
            : -1;
    RunTerms.Condition condition =
        switch (draw) {
          case 0 -> RunTerms.Condition.NEVER;
          case 1, 2 -> RunTerms.Condition.LIMITS_MET;
          default -> RunTerms.Condition.ALWAYS;
        };
    boolean isRolling = draw == 3 && request.amendment().isPresent();
    return request.withTerms(isRolling ? RunTerms.createRolling() : RunTerms.create(condition, ""));
  }

  /** A restore needs running replicas, so its run gets no outage until the cutoff. */
  private long openRun(boolean awaitsRestore) {
    int daySlotCount = simulation.getShape().slotCount();
    frozenSlotCount =
        Math.min(
            daySlotCount / 2,
            frozenSlotCount + random.nextInt(3) * random.nextInt(1 + daySlotCount / 8));
    Objective objective =
        RandomScenario.drawObjective(random, daySlotCount, first.search().objective().isPrice());
    if (!cluster.getRounds().getRuns().isEmpty()
        && cluster.getLatestRun().isFinal()
        && first.lookahead().isEmpty()
        && random.nextBoolean()) {
      SelectionSpace space =
          SelectionSpace.createForResult(cluster.getLatestRun(), frozenSlotCount, agent -> true);
      objective =
          objective.withLimits(
              RandomScenario.drawCap(random, space, daySlotCount, frozenSlotCount));
    }
    RunRequest request =
        cluster.createRequest(
            first.tree(),
            new SearchSettings(objective, random.nextInt(10, 40), random.nextBoolean()),
            RandomScenario.START_NANOS,
            RandomScenario.FAULT_NANOS + recoveryNanos,
            random.nextBoolean());
    if (first.lookahead().isPresent()) {
      request = request.withLookahead(daySlotCount / 2, objective);
    }
    // The ledger refuses a fresh run that would change the frozen slots of enrolled homes.
    if (hasRemovedHome
        || (frozenSlotCount > 0 && simulation.getShape().enrolledCount() > 0)
        || random.nextInt(5) > 0) {
      request = request.withAmendment(Amendment.REQUESTED);
    }
    request = drawTerms(request.withFrozenSlotCount(frozenSlotCount));
    long endNanos = simulation.getEvents().getNanos() + RandomScenario.FAULT_NANOS;
    RandomFaults faults = new RandomFaults(simulation, random, request.date(), endNanos);
    cluster.openRun(request, 0);
    for (int remaining = random.nextInt(3); remaining > 0; remaining--) {
      revisions.scheduleChange(request, RandomScenario.FAULT_NANOS);
    }
    faults.addRoundFaults();
    if (!awaitsRestore) {
      new DepositFaults(cluster, request).addRandomFault(new SplittableRandom(~request.nonce()));
    }
    if (random.nextInt(4) > 0) {
      faults.addNoise();
      faults.addTemporaryFaults();
    }
    return endNanos;
  }
}
