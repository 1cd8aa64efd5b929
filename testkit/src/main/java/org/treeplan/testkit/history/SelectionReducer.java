package org.treeplan.testkit.history;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.treeplan.testkit.history.Operation.HostAnswer;
import org.treeplan.testkit.history.Operation.SelectionSum;
import org.treeplan.testkit.history.PlanCatalog.Plan;

/** Compares a host's selections with its roster and the plan files, and sums them. Thread-safe. */
final class SelectionReducer {
  private static final int MAX_ERROR_COUNT = 3;

  record Response(
      String run,
      int round,
      @JsonProperty("final") boolean isFinal,
      List<Entry> selections,
      List<String> unresolvedAgentIds) {}

  /** {@code planIndex} is null for a standard profile. */
  record Entry(String agentId, @Nullable Integer planIndex, long[] watts) {}

  private record ProfileKey(String run, long wattHours) {}

  private final PlanCatalog catalog;
  private final Map<ProfileKey, Long> profileHashes = new ConcurrentHashMap<>();

  SelectionReducer(PlanCatalog catalog) {
    this.catalog = catalog;
  }

  HostAnswer reduceResponse(String host, Response response) {
    List<String> errors = new ArrayList<>();
    Set<String> missingIds = new HashSet<>(catalog.getAgentIds(host));
    response.unresolvedAgentIds.forEach(missingIds::remove);
    long[] watts =
        new long
            [response.selections.stream().mapToInt(entry -> entry.watts.length).max().orElse(0)];
    long localCost = 0;
    long hash = 0;
    int profileCount = 0;
    int movedCount = 0;
    for (Entry entry : response.selections) {
      if (!missingIds.remove(entry.agentId)) {
        errors.add("agent " + entry.agentId + " is listed twice or belongs to another host");
        continue;
      }
      List<Plan> plans = catalog.getPlans(entry.agentId);
      Plan actual = Plan.of(entry.watts, 0);
      Integer index = entry.planIndex;
      if (index == null) {
        profileCount++;
        if (!isStandardProfile(response.run, actual, plans.get(0), entry.watts.length)) {
          errors.add("agent " + entry.agentId + " differs from its standard profile");
        }
      } else if (index < 0 || index >= plans.size() || plans.get(index).hash() != actual.hash()) {
        errors.add("agent " + entry.agentId + " differs from plan " + index + " of its file");
      } else {
        localCost += plans.get(index).localCost();
        movedCount += index == 0 ? 0 : 1;
      }
      hash +=
          PlanCatalog.hashValues(
              entry.agentId.hashCode(), index == null ? -1 : index, actual.hash());
      for (int slot = 0; slot < entry.watts.length; slot++) {
        watts[slot] += entry.watts[slot];
      }
    }
    missingIds.forEach(id -> errors.add("agent " + id + " is missing"));
    return new HostAnswer(
        response.round,
        response.isFinal,
        new SelectionSum(
            Arrays.stream(watts).boxed().toList(),
            localCost,
            response.selections.size(),
            profileCount,
            movedCount,
            hash),
        response.unresolvedAgentIds.size(),
        errors.stream().limit(MAX_ERROR_COUNT).toList());
  }

  /**
   * A standard profile has 5% more than the declared energy, which is the default plan's rounded up
   * to whole kWh, and depends on nothing else about the agent.
   */
  private boolean isStandardProfile(String run, Plan profile, Plan defaultPlan, int slotCount) {
    long declaredWattHours = 1000 * (long) Math.floor(defaultPlan.wattHours() / 1000 + 1);
    double expectedWattHours = declaredWattHours + 0.05 * Math.abs(declaredWattHours);
    return Math.abs(profile.wattHours() - expectedWattHours)
            <= 1 + 24.0 / slotCount + 1e-6 * Math.abs(declaredWattHours)
        && profileHashes.computeIfAbsent(
                new ProfileKey(run, declaredWattHours), key -> profile.hash())
            == profile.hash();
  }
}
