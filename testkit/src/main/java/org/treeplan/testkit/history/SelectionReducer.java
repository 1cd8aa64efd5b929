package org.treeplan.testkit.history;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.treeplan.testkit.history.Operation.CountedLoad;
import org.treeplan.testkit.history.Operation.HostAnswer;
import org.treeplan.testkit.history.Operation.Profiles;
import org.treeplan.testkit.history.Operation.RunState;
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

  /** {@code planIndex} is null at the standard profile. {@code watts} includes the lookahead. */
  record Entry(String agentId, @Nullable Integer planIndex, long[] watts) {
    @JsonCreator
    static Entry create(
        @JsonProperty("agent_id") String agentId,
        @JsonProperty("counted_as") String countedAs,
        @JsonProperty("plan_index") @Nullable Integer planIndex,
        @JsonProperty("watts") long[] watts,
        @JsonProperty("lookahead_watts") long @Nullable [] lookaheadWatts) {
      return new Entry(
          agentId,
          // Only a migrated run has estimates. Index -1 matches no plan.
          "estimate".equals(countedAs) ? Integer.valueOf(-1) : planIndex,
          lookaheadWatts == null
              ? watts
              : LongStream.concat(Arrays.stream(watts), Arrays.stream(lookaheadWatts)).toArray());
    }
  }

  private record ProfileKey(String run, long wattHours) {}

  private final PlanCatalog catalog;
  private final Map<String, RunState> runsById = new ConcurrentHashMap<>();
  private final Set<List<String>> itemizedRunsAndHosts = ConcurrentHashMap.newKeySet();
  private final Map<ProfileKey, Long> profileHashes = new ConcurrentHashMap<>();

  SelectionReducer(PlanCatalog catalog) {
    this.catalog = catalog;
  }

  /** Must precede the run's responses. Its inputs are fixed once it has started. */
  void recordRun(RunState run) {
    runsById.merge(run.id(), run, (known, listed) -> known.latestRound() == null ? listed : known);
  }

  HostAnswer reduceResponse(String host, Response response) {
    RunState run = Objects.requireNonNull(runsById.get(response.run));
    List<String> errors = new ArrayList<>();
    Set<String> missingIds = new HashSet<>(catalog.getHost(host).getAgentIds());
    response.unresolvedAgentIds.forEach(missingIds::remove);
    long[] watts =
        new long
            [response.selections.stream().mapToInt(entry -> entry.watts.length).max().orElse(0)];
    long[] slotHashes = new long[watts.length];
    PlanMatcher matcher =
        new PlanMatcher(
            run, findFirstRun(run).cost().equals("price"), catalog.findGrid(run.id()).isPresent());
    Map<String, Long> wattsHashes = new HashMap<>();
    Map<String, CountedLoad> loads = new HashMap<>();
    long localCost = 0;
    long hash = 0;
    List<Entry> profiles = new ArrayList<>();
    int movedCount = 0;
    for (Entry entry : response.selections) {
      if (!missingIds.remove(entry.agentId)) {
        errors.add("agent " + entry.agentId + " is listed twice or belongs to another host");
        continue;
      }
      long wattsHash = PlanCatalog.hashValues(entry.watts);
      wattsHashes.put(entry.agentId, wattsHash);
      Integer index = entry.planIndex;
      if (index == null) {
        profiles.add(entry);
        loads.put(entry.agentId, CountedLoad.PROFILE);

      } else {
        List<List<Plan>> versions = catalog.getVersions(run.date(), entry.agentId);
        Optional<PlanMatcher.Match> match = matcher.findPlan(versions, index, entry.watts);
        if (match.isPresent()) {
          loads.put(entry.agentId, match.get().load());
          localCost += match.get().localCost();
          movedCount += match.get().index() == 0 ? 0 : 1;
        } else {
          errors.add("agent " + entry.agentId + " differs from plan " + index + " of its file");
        }
      }
      hash +=
          PlanCatalog.hashValues(entry.agentId.hashCode(), index == null ? -1 : index, wattsHash);
      long agentHash = PlanCatalog.hashValues(entry.agentId.hashCode());
      IntStream.range(0, entry.watts.length)
          .forEach(slot -> slotHashes[slot] += agentHash * entry.watts[slot]);
      addWatts(watts, entry);
    }
    missingIds.forEach(id -> errors.add("agent " + id + " is missing"));

    int incompleteCount = response.unresolvedAgentIds.size();
    Profiles reducedProfiles = reduceProfiles(host, run, profiles, watts.length, errors);
    loads.values().removeIf(CountedLoad.LATEST_PLAN::equals);
    boolean isItemized =
        response.isFinal
            && incompleteCount == 0
            && itemizedRunsAndHosts.add(List.of(run.id(), host));
    return new HostAnswer(
        response.round,
        response.isFinal,
        new SelectionSum(
            Arrays.stream(watts).boxed().toList(),
            localCost,
            response.selections.size(),
            profiles.size(),
            movedCount,
            hash,
            Arrays.stream(slotHashes).boxed().toList()),
        incompleteCount,
        reducedProfiles,
        isItemized ? wattsHashes : Map.of(),
        isItemized ? loads : Map.of(),
        errors.stream().limit(MAX_ERROR_COUNT).toList());
  }

  private RunState findFirstRun(RunState run) {
    RunState base = run.amends() == null ? null : runsById.get(run.amends());
    return base == null ? run : findFirstRun(base);
  }

  /** Adds to {@code errors} unless all agents of one declared energy always have one profile. */
  private Profiles reduceProfiles(
      String host, RunState run, List<Entry> entries, int slotCount, List<String> errors) {
    Set<String> joinedIds = new HashSet<>(catalog.getHost(host).getAgentIds());
    Map<Long, List<Long>> newWattsByEnergy = new HashMap<>();
    long[] totalWatts = new long[slotCount];
    for (Entry entry : entries) {
      joinedIds.remove(entry.agentId);
      addWatts(totalWatts, entry);
      List<Long> fallback = catalog.getHost(host).fallbackWatts();
      if (fallback != null) {
        if (IntStream.range(0, entry.watts.length)
            .anyMatch(
                slot -> entry.watts[slot] != fallback.get(run.getSlotStart(slot).getHour()))) {
          errors.add("agent " + entry.agentId + " differs from its fallback curve");
        }
        continue;
      }
      long wattHours = catalog.getDeclaredWattHours(entry.agentId);
      long hash = PlanCatalog.hashValues(entry.watts);
      Long earlierHash = profileHashes.putIfAbsent(new ProfileKey(run.id(), wattHours), hash);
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
