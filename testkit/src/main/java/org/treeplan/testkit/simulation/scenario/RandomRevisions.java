package org.treeplan.testkit.simulation.scenario;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.treeplan.core.plan.PlanSet;
import org.treeplan.protocol.run.RunRequest;
import org.treeplan.testkit.simulation.Simulation;

/**
 * Changes the requests of a random group of homes, all in the same way. Homes that act together are
 * the worst case for privacy, because their changes can cancel together.
 */
record RandomRevisions(Simulation simulation, RandomGenerator random) {
  private static final int MAX_NOISE_WATTS = 600;

  private enum Kind {
    FORECAST,
    /** Keeps the energy of the delivery day. */
    RETIMED,
    NIGHT,
    /** Too small to be novel. */
    ONE_WATT,
    REVERT,
    REORDER,
    OPT_OUT,
    OPT_IN
  }

  /** Returns the first plans of {@code agent}, with {@code nightSlotCount} slots after midnight. */
  PlanSet createPlans(int agent, int nightSlotCount) {
    PlanSet day = simulation.getPopulation().generatePlans(agent, 0);
    int daySlotCount = day.getSlotCount();
    int[] night = random.ints(nightSlotCount, 0, MAX_NOISE_WATTS).toArray();
    return day.withWatts(
        index ->
            IntStream.range(0, daySlotCount + nightSlotCount)
                .map(
                    slot ->
                        slot < daySlotCount
                            ? day.getWatts(index)[slot]
                            : night[slot - daySlotCount]
                                + (slot % 3 == index % 3 ? 1000 + agent : 0))
                .toArray());
  }

  /**
   * Schedules one change of 1, about k, about 2k, half or all of the homes within {@code
   * maxDelayNanos}.
   */
  void scheduleChange(RunRequest request, long maxDelayNanos) {
    int agentCount = simulation.getShape().agentCount();
    int minMovers = request.tree().minMovers();
    int[] sizes = {1, minMovers + 1, 2 * minMovers + 2, agentCount / 2, agentCount - 1, agentCount};
    List<Integer> agents = new ArrayList<>(IntStream.range(0, agentCount).boxed().toList());
    Collections.shuffle(agents, new Random(random.nextLong()));
    Kind kind = Kind.values()[random.nextInt(Kind.values().length)];
    int age = random.nextInt(1, 4);
    int firstSlot = random.nextBoolean() ? 0 : request.getFrozenSlotCount();
    long startNanos = random.nextBoolean() ? 0 : random.nextLong(maxDelayNanos);
    long spreadNanos = random.nextInt(4) == 0 ? maxDelayNanos - startNanos : 1;
    for (int agent : agents.subList(0, Math.min(agentCount, sizes[random.nextInt(sizes.length)]))) {
      simulation
          .getEvents()
          .schedule(
              startNanos + random.nextLong(spreadNanos),
              () -> applyChange(kind, agent, request.date(), age, firstSlot));
    }
  }

  private void applyChange(Kind kind, int agent, String date, int age, int firstSlot) {
    List<PlanSet> versions =
        simulation.getPopulation().getSubmittedPlans().getVersions(agent, date);
    if (kind == Kind.OPT_OUT || kind == Kind.OPT_IN) {
      simulation.setOptedOut(agent, date, kind == Kind.OPT_OUT);
    } else if (!versions.isEmpty()) {
      PlanSet latest = versions.get(0);
      simulation.submitPlans(
          agent,
          date,
          switch (kind) {
            case REVERT -> versions.get(Math.min(age, versions.size() - 1));
            case REORDER -> rotatePlans(latest);
            default -> addWatts(latest, drawChange(kind, firstSlot, latest.getSlotCount()));
          });
    }
  }

  private int[] drawChange(Kind kind, int firstSlot, int slotCount) {
    int daySlotCount = simulation.getShape().slotCount();
    int[] change = new int[slotCount];
    int start = kind == Kind.NIGHT && slotCount > daySlotCount ? daySlotCount : firstSlot;
    int end = start < daySlotCount ? daySlotCount : slotCount;
    int meanWatts = random.nextInt(-MAX_NOISE_WATTS, MAX_NOISE_WATTS) / 3;
    for (int slot = start; slot < end; slot++) {
      change[slot] =
          kind == Kind.ONE_WATT
              ? -1
              : meanWatts + random.nextInt(-MAX_NOISE_WATTS, MAX_NOISE_WATTS);
    }
    if (kind == Kind.RETIMED) {
      change[start] -= Arrays.stream(change).sum();
    }
    return change;
  }

  private static PlanSet addWatts(PlanSet plans, int[] change) {
    return plans.withWatts(
        index ->
            IntStream.range(0, change.length)
                .map(slot -> plans.getWatts(index)[slot] + change[slot])
                .toArray());
  }

  private static PlanSet rotatePlans(PlanSet plans) {
    int count = plans.getPlanCount();
    int[] sources = IntStream.range(0, count).map(index -> (index + 1) % count).toArray();
    return new PlanSet(
        Arrays.stream(sources).mapToObj(plans::getWatts).toArray(int[][]::new),
        Arrays.stream(sources).mapToLong(plans::getLocalCost).toArray(),
        (plans.getDefaultIndex() + count - 1) % count);
  }
}
