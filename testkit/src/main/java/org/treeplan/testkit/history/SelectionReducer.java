package org.treeplan.testkit.history;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.treeplan.testkit.history.Operation.HostAnswer;
import org.treeplan.testkit.history.Operation.Profiles;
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
    List<Entry> profiles = new ArrayList<>();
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
        profiles.add(entry);
      } else if (index < 0 || index >= plans.size() || plans.get(index).hash() != actual.hash()) {
        errors.add("agent " + entry.agentId + " differs from plan " + index + " of its file");
      } else {
        localCost += plans.get(index).localCost();
        movedCount += index == 0 ? 0 : 1;
      }
      hash +=
          PlanCatalog.hashValues(
              entry.agentId.hashCode(), index == null ? -1 : index, actual.hash());
      addWatts(watts, entry);
    }
    missingIds.forEach(id -> errors.add("agent " + id + " is missing"));
    Profiles reducedProfiles = reduceProfiles(host, response.run, profiles, watts.length, errors);
    return new HostAnswer(
        response.round,
        response.isFinal,
        new SelectionSum(
            Arrays.stream(watts).boxed().toList(),
            localCost,
            response.selections.size(),
            profiles.size(),
            movedCount,
            hash),
        response.unresolvedAgentIds.size(),
        reducedProfiles,
        errors.stream().limit(MAX_ERROR_COUNT).toList());
  }

  /** Adds to {@code errors} unless all agents of one declared energy always have one profile. */
  private Profiles reduceProfiles(
      String host, String run, List<Entry> entries, int slotCount, List<String> errors) {
    Set<String> joinedIds = new HashSet<>(catalog.getAgentIds(host));
    Map<Long, List<Long>> newWattsByEnergy = new HashMap<>();
    long[] totalWatts = new long[slotCount];
    for (Entry entry : entries) {
      joinedIds.remove(entry.agentId);
      addWatts(totalWatts, entry);
      long wattHours = catalog.getDeclaredWattHours(entry.agentId);
      long hash = PlanCatalog.hashValues(entry.watts);
      Long earlierHash = profileHashes.putIfAbsent(new ProfileKey(run, wattHours), hash);
      if (earlierHash == null) {
        newWattsByEnergy.put(wattHours, Arrays.stream(entry.watts).boxed().toList());
      } else if (earlierHash != hash) {
        errors.add("agent " + entry.agentId + " differs from its standard profile");
      }
    }
    long[] energies = joinedIds.stream().mapToLong(catalog::getDeclaredWattHours).toArray();
    return new Profiles(
        Arrays.stream(totalWatts).boxed().toList(),
        Arrays.stream(energies).sum(),
        Arrays.stream(energies).map(Math::abs).sum(),
        newWattsByEnergy);
  }

  private static void addWatts(long[] totalWatts, Entry entry) {
    for (int slot = 0; slot < entry.watts.length; slot++) {
      totalWatts[slot] += entry.watts[slot];
    }
  }
}
