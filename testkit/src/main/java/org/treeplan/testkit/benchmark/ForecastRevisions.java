package org.treeplan.testkit.benchmark;

import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import org.treeplan.cli.local.ConcurrentCalls;
import org.treeplan.cli.local.PlanOrigin;
import org.treeplan.core.plan.PlanSet;
import org.treeplan.testkit.fleet.FleetCluster;

/** Homes that revise their forecasts of one date. Each adds one load to all its candidates. */
final class ForecastRevisions {
  private static final double SHARE_PER_QUARTER_HOUR = 0.1 / 4;
  private static final int MIN_WATTS = -500;
  private static final int MAX_WATTS = 1500;
  private static final int THREAD_COUNT = 32;

  private final FleetCluster cluster;
  private final PlanOrigin origin;
  private final List<String> agentIds;
  private final LocalDate date;
  private final Random random;
  private final Map<String, PlanSet> plansById = new HashMap<>();

  ForecastRevisions(
      FleetCluster cluster, PlanOrigin origin, List<String> agentIds, LocalDate date, long seed) {
    this.cluster = cluster;
    this.origin = origin;
    this.agentIds = new ArrayList<>(agentIds);
    this.date = date;
    random = new Random(seed);
  }

  /** Submits the revisions of a quarter hour, which begin at {@code firstSlot} or later. */
  void submitRevisions(int firstSlot) {
    Collections.shuffle(agentIds, random);
    List<String> ids = agentIds.subList(0, (int) (SHARE_PER_QUARTER_HOUR * agentIds.size()));
    for (String id : ids) {
      plansById.put(id, addLoad(getPlans(id), firstSlot));
    }
    ConcurrentCalls.mapItems(
        ids,
        THREAD_COUNT,
        id -> {
          cluster.submitPlans(id, date, Objects.requireNonNull(plansById.get(id)));
          return id;
        });
  }

  /** Returns the latest plans of the agent {@code id}. */
  PlanSet getPlans(String id) {
    return Objects.requireNonNullElseGet(plansById.get(id), () -> origin.loadPlans(id));
  }

  /** The load lasts one to two hours. */
  private PlanSet addLoad(PlanSet plans, int firstSlot) {
    int startSlot = random.nextInt(firstSlot, Math.max(firstSlot + 1, plans.getSlotCount() - 4));
    int endSlot = Math.min(plans.getSlotCount(), startSlot + random.nextInt(4, 9));
    int addedWatts = random.nextInt(MIN_WATTS, MAX_WATTS);
    return plans.withWatts(
        index -> {
          int[] watts = plans.getWatts(index).clone();
          for (int slot = startSlot; slot < endSlot; slot++) {
            watts[slot] += addedWatts;
          }
          return watts;
        });
  }
}
