package org.treeplan.testkit.simulation.scenario;

import static org.treeplan.testkit.simulation.EventQueue.MILLISECOND;
import static org.treeplan.testkit.simulation.EventQueue.SECOND;

import java.util.Collections;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.treeplan.core.cost.Limits;
import org.treeplan.core.cost.Objective;
import org.treeplan.core.optimize.SearchSettings;
import org.treeplan.protocol.run.Amendment;
import org.treeplan.protocol.run.RunRequest;
import org.treeplan.protocol.run.TreeSettings;
import org.treeplan.testkit.simulation.ClusterShape;
import org.treeplan.testkit.simulation.LinkModel;
import org.treeplan.testkit.simulation.Simulation;
import org.treeplan.testkit.simulation.check.CheckedCluster;
import org.treeplan.testkit.simulation.check.RunTruth;
import org.treeplan.testkit.simulation.check.SelectionSpace;
import org.treeplan.testkit.simulation.device.DeviceFault;
import org.treeplan.testkit.simulation.device.DeviceFaultInjector;

/**
 * Draws a small cluster, its runs and its faults from a seed. Temporary faults end well before the
 * cutoff, so that progress can be required.
 */
final class RandomScenario {
  static final long START_NANOS = 4 * SECOND;
  private static final int SLOT_COUNT = 8;
  private static final long FAULT_NANOS = 10 * SECOND;
  private static final long LONG_FAULT_NANOS = 65 * SECOND;

  private final RandomGenerator random;

  /** Separate, so that device faults change no other draw of a seed. */
  private final RandomGenerator deviceRandom;

  /** The same for limits, revisions and amendments. */
  private final RandomGenerator limitRandom;

  private final CheckedCluster cluster;
  private final Simulation simulation;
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
    limitRandom = new SplittableRandom(Long.reverse(seed)).split();
    agentCount = (int) RandomFaults.drawLogUniform(random, 16, 64);
    int hostCount = random.nextInt(4) == 0 ? agentCount : random.nextInt(8, 14);
    LinkModel link =
        new LinkModel(
            RandomFaults.drawLogUniform(random, MILLISECOND, 40 * MILLISECOND),
            10_000_000,
            random.nextInt(4) == 0 ? 0.01 : 0);
    ClusterShape shape =
        new ClusterShape(
            agentCount,
            hostCount,
            random.nextInt((hostCount - 8) / 2 + 1),
            random.nextInt(4) == 0 ? 5 : 3,
            SLOT_COUNT,
            link);
    if (hasEnrolledHomes) {
      shape =
          shape.withEnrolledHomes(
              random.nextBoolean() ? agentCount : random.nextInt(agentCount / 2, agentCount));
    }
    cluster = new CheckedCluster(seed, shape);
    simulation = cluster.getSimulation();
    hasLongFault = random.nextInt(30) == 0;
    healNanos = FAULT_NANOS + (hasLongFault ? LONG_FAULT_NANOS : 0);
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
    // A search waits for at most half of its window, which the period of a long fault exceeds.
    RandomFaults faults =
        new RandomFaults(
            simulation,
            random,
            request.date(),
            healNanos,
            request.finalizeWhenConverged() || hasLongFault ? 0 : recoveryNanos / 2);
    if (random.nextInt(10) > 0) {
      faults.addNoise();
      faults.addPermanentFaults();
      faults.addTemporaryFaults();
    }
    if (hasLongFault) {
      faults.addFault(LONG_FAULT_NANOS);
    }
    if (deviceRandom.nextInt(3) == 0) {
      addDeviceFaults();
    }
    if (limitRandom.nextInt(3) == 0) {
      addRevisions(request, healNanos);
    }
    int amendmentCount = limitRandom.nextInt(3) > 0 ? 0 : limitRandom.nextInt(1, 3);
    return new Scenario(
        cluster, healNanos, Collections.nCopies(amendmentCount, this::openAmendment));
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
    // With enrolled homes, a date has one open run at a time.
    boolean awaitsFirstRun = delayNanos > 0 && simulation.getShape().enrolledCount() > 0;
    TreeSettings tree = drawTree();
    Limits limits = limitRandom.nextInt(4) > 0 ? Limits.NONE : drawCap(createInitialSpace(), 0);
    RunRequest request =
        cluster.createRequest(
            tree,
            search.withObjective(search.objective().withLimits(limits)),
            delayNanos + START_NANOS,
            healNanos + (awaitsFirstRun ? 2 : 1) * recoveryNanos,
            random.nextInt(4) == 0);
    cluster.openRun(request, delayNanos);
    return request;
  }

  /**
   * Amends the latest result under new faults, and returns when they end. Some homes revise before
   * the amendment, and others while it runs.
   */
  private long openAmendment() {
    RunTruth base = cluster.getLatestRun();
    int frozenSlotCount = base.getRequest().getFrozenSlotCount() + limitRandom.nextInt(3);
    SelectionSpace space = SelectionSpace.createForResult(base, frozenSlotCount, agent -> true);
    Objective objective =
        Objective.of(base.getRequest().search().objective().name())
            .withLimits(
                limitRandom.nextInt(4) == 0 ? Limits.NONE : drawCap(space, frozenSlotCount));
    RunRequest request =
        cluster
            .createRequest(
                base.getRequest().tree(),
                new SearchSettings(
                    objective, limitRandom.nextInt(10, 40), limitRandom.nextBoolean()),
                START_NANOS,
                FAULT_NANOS + recoveryNanos,
                limitRandom.nextBoolean())
            .withAmendment(Amendment.REQUESTED)
            .withFrozenSlotCount(frozenSlotCount);
    long endNanos = simulation.getEvents().getNanos() + FAULT_NANOS;
    if (limitRandom.nextBoolean()) {
      addRevisions(request, endNanos);
    }
    cluster.openRun(request, 0);
    if (limitRandom.nextInt(4) > 0) {
      RandomFaults faults = new RandomFaults(simulation, limitRandom, request.date(), endNanos);
      faults.addNoise();
      faults.addTemporaryFaults();
    }
    return endNanos;
  }

  /** Up to half of the homes revise by {@code endNanos}, with up to 3 faults in their updates. */
  private void addRevisions(RunRequest request, long endNanos) {
    for (int agent :
        limitRandom.ints(limitRandom.nextInt(agentCount / 2), 0, agentCount).toArray()) {
      int revision = limitRandom.nextInt(1, 4);
      simulation
          .getEvents()
          .schedule(
              limitRandom.nextBoolean() ? 0 : limitRandom.nextLong(FAULT_NANOS),
              () -> cluster.submitPlans(request, IntStream.of(agent), revision));
    }
    RandomFaults faults = new RandomFaults(simulation, limitRandom, request.date(), endNanos);
    IntStream.range(0, limitRandom.nextInt(4)).forEach(index -> faults.addUpdateFault());
  }

  private SelectionSpace createInitialSpace() {
    return SelectionSpace.createForPlans(
        IntStream.range(0, agentCount)
            .mapToObj(agent -> simulation.getPopulation().generatePlans(agent, 0))
            .toList(),
        SLOT_COUNT,
        SLOT_COUNT);
  }

  /** A quarter of the caps cannot be met. */
  private Limits drawCap(SelectionSpace space, int frozenSlotCount) {
    return RandomLimits.createForTotal(limitRandom)
        .drawLimits(space, SLOT_COUNT, frozenSlotCount, limitRandom.nextInt(4) > 0)
        .totalLimits();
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
}
