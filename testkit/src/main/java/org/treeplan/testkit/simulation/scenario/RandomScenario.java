package org.treeplan.testkit.simulation.scenario;

import static org.treeplan.testkit.simulation.EventQueue.MILLISECOND;
import static org.treeplan.testkit.simulation.EventQueue.SECOND;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.treeplan.core.cost.Limits;
import org.treeplan.core.cost.Objective;
import org.treeplan.core.optimize.SearchSettings;
import org.treeplan.core.plan.PlanSet;
import org.treeplan.protocol.run.RunRequest;
import org.treeplan.protocol.run.TreeSettings;
import org.treeplan.testkit.simulation.ClusterShape;
import org.treeplan.testkit.simulation.LinkModel;
import org.treeplan.testkit.simulation.Simulation;
import org.treeplan.testkit.simulation.check.CheckedCluster;
import org.treeplan.testkit.simulation.check.SelectionSpace;
import org.treeplan.testkit.simulation.device.DeviceFault;
import org.treeplan.testkit.simulation.device.DeviceFaultInjector;

/**
 * Draws a small cluster, the runs of one date and their faults from a seed. Temporary faults end
 * well before each cutoff, so that progress can be required.
 */
final class RandomScenario {
  static final long START_NANOS = 4 * SECOND;
  static final long FAULT_NANOS = 10 * SECOND;
  private static final long LONG_FAULT_NANOS = 65 * SECOND;
  private static final int MAX_SPARE_COUNT = 3;

  private final RandomGenerator random;

  /** Separate, so that device faults change no other draw of a seed. */
  private final RandomGenerator deviceRandom;

  /** The same for limits, plans and later runs. */
  private final RandomGenerator planRandom;

  /** The same for meter readings and delivery runs. */
  private final RandomGenerator meterRandom;

  private final CheckedCluster cluster;
  private final Simulation simulation;
  private final RandomRevisions revisions;
  private final boolean isLarge;
  private final int minMovers;
  private final int agentCount;
  private final int spareCount;
  private final int slotCount;
  private final int nightSlotCount;
  private final boolean hasLongFault;
  private final long healNanos;
  private final long recoveryNanos;

  /**
   * {@code RANDOM_DATE} has a k of 8 to 32, and more runs and prices than the others. Enrolled
   * homes are the whole roster in half of the seeds that have any, and at least half of it in the
   * others.
   */
  RandomScenario(long seed, NamedScenarios.Name name) {
    recoveryNanos = (name == NamedScenarios.Name.RANDOM_LONG ? 300 : 30) * SECOND;
    random = new SplittableRandom(seed).split();
    deviceRandom = new SplittableRandom(~seed).split();
    planRandom = new SplittableRandom(Long.reverse(seed)).split();
    meterRandom = new SplittableRandom(Long.reverseBytes(~seed)).split();
    isLarge = name == NamedScenarios.Name.RANDOM_DATE;
    boolean hasEnrolledHomes =
        name == NamedScenarios.Name.RANDOM_ENROLLED || (isLarge && random.nextBoolean());
    minMovers = isLarge ? 8 << random.nextInt(3) : random.nextInt(hasEnrolledHomes ? 2 : 1, 5);
    agentCount =
        isLarge
            ? random.nextInt(5 * minMovers, 10 * minMovers)
            : (int) RandomFaults.drawLogUniform(random, 16, 64);
    slotCount = isLarge ? 24 : 8;
    nightSlotCount = planRandom.nextInt(4) == 0 ? slotCount / 2 : 0;
    ClusterShape shape = drawShape(hasEnrolledHomes);
    spareCount =
        shape.enrolledCount() == agentCount
            ? planRandom.nextInt(2) * planRandom.nextInt(1, MAX_SPARE_COUNT + 1)
            : 0;
    cluster = new CheckedCluster(new Simulation(seed, shape, Optional.empty(), spareCount));
    simulation = cluster.getSimulation();
    revisions = new RandomRevisions(simulation, planRandom);
    hasLongFault = random.nextInt(30) == 0;
    healNanos = FAULT_NANOS + (hasLongFault ? LONG_FAULT_NANOS : 0);
  }

  private ClusterShape drawShape(boolean hasEnrolledHomes) {
    int hostCount = !isLarge && random.nextInt(4) == 0 ? agentCount : random.nextInt(8, 14);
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
            slotCount,
            link);
    return hasEnrolledHomes
        ? shape.withEnrolledHomes(
            random.nextBoolean() ? agentCount : random.nextInt(agentCount / 2, agentCount))
        : shape;
  }

  Scenario createScenario() {
    RunRequest request = openRun(0);
    if (random.nextInt(8) == 0) {
      openRun(random.nextLong(healNanos - START_NANOS));
    }
    submitFirstPlans(request.date());
    // A gate is postponed for at most half of the window, which the period of a long fault exceeds.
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
    if (planRandom.nextBoolean()) {
      revisions.scheduleChange(request, healNanos);
      faults.addRoundFaults();
    }
    LaterRuns later = new LaterRuns(cluster, planRandom, request, recoveryNanos, spareCount);
    int laterCount =
        isLarge ? planRandom.nextInt(2, 6) : planRandom.nextInt(2) * planRandom.nextInt(1, 4);
    List<LongSupplier> steps = new ArrayList<>(Collections.nCopies(laterCount, later::openNextRun));
    if (meterRandom.nextInt(3) == 0) {
      steps.add(new RandomDeliveries(cluster, meterRandom)::executeRuns);
    }
    return new Scenario(cluster, healNanos, steps);
  }

  /** In a third of the seeds, up to half of the homes are late. */
  private void submitFirstPlans(String date) {
    int lateCount = random.nextInt(3) == 0 ? random.nextInt(agentCount / 2) : 0;
    long lateNanos = random.nextLong(healNanos);
    double longShare = planRandom.nextBoolean() ? 1 : planRandom.nextDouble();
    for (int index = 0; index < agentCount; index++) {
      int agent = index;
      PlanSet plans =
          revisions.createPlans(agent, planRandom.nextDouble() < longShare ? nightSlotCount : 0);
      if (agent < lateCount) {
        simulation
            .getEvents()
            .schedule(lateNanos, () -> simulation.submitPlans(agent, date, plans));
      } else {
        simulation.submitPlans(agent, date, plans);
      }
    }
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
    Objective objective = drawObjective(random, slotCount, random.nextInt(isLarge ? 2 : 6) == 0);
    if (nightSlotCount == 0 && planRandom.nextInt(4) == 0) {
      objective = objective.withLimits(drawCap(planRandom, createInitialSpace(), slotCount, 0));
    }
    // With enrolled homes, a date has one open run at a time.
    boolean awaitsFirstRun = delayNanos > 0 && simulation.getShape().enrolledCount() > 0;
    RunRequest request =
        cluster.createRequest(
            drawTree(),
            new SearchSettings(objective, random.nextInt(4, 20), random.nextBoolean()),
            delayNanos + START_NANOS,
            healNanos + (awaitsFirstRun ? 2 : 1) * recoveryNanos,
            random.nextInt(4) == 0);
    request =
        request.withGateClosure(
            request.startAtMillis()
                + random.nextInt(2) * random.nextLong((FAULT_NANOS - START_NANOS) / MILLISECOND));
    if (nightSlotCount > 0) {
      request = request.withLookahead(nightSlotCount, objective);
    }
    cluster.openRun(request, delayNanos);
    return request;
  }

  /** Prices come from three curves, so that a later run can repeat the moves of an earlier one. */
  static Objective drawObjective(RandomGenerator random, int slotCount, boolean hasPrices) {
    return hasPrices
        ? Objective.of(
            "price",
            new SplittableRandom(random.nextInt(3))
                .longs(slotCount, 1, Objective.PRICE_SCALE)
                .toArray())
        : Objective.of(random.nextInt(4) == 0 ? "variance" : "peak");
  }

  /** A quarter of the caps cannot be met. */
  static Limits drawCap(
      RandomGenerator random, SelectionSpace space, int slotCount, int frozenSlotCount) {
    return RandomLimits.createForTotal(random)
        .drawLimits(space, slotCount, frozenSlotCount, random.nextInt(4) > 0)
        .totalLimits();
  }

  private SelectionSpace createInitialSpace() {
    return SelectionSpace.createForPlans(
        IntStream.range(0, agentCount)
            .mapToObj(agent -> simulation.getPopulation().generatePlans(agent, 0))
            .toList(),
        slotCount,
        slotCount);
  }

  private TreeSettings drawTree() {
    boolean hasOnlyStandIns = simulation.getShape().enrolledCount() == 0;
    return new TreeSettings(
        random.nextInt(2, 5),
        minMovers == 1 && random.nextInt(5) == 0
            ? 1
            : random.nextInt(Math.max(4, minMovers), agentCount / 3 + 1),
        minMovers,
        random.nextLong(),
        hasOnlyStandIns && random.nextInt(4) == 0,
        hasOnlyStandIns && random.nextInt(4) == 0 ? 2 : 0,
        random.nextInt(4) == 0 ? 0.8 : 1);
  }
}
