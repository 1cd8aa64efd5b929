package org.treeplan.testkit.benchmark;

import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.treeplan.cli.generate.PlanFileWriter;
import org.treeplan.cli.local.PlanDirectory;
import org.treeplan.cli.local.PlanOrigin;
import org.treeplan.core.plan.PlanSet;
import org.treeplan.node.enrollment.HostSpec;
import org.treeplan.node.hostapi.HostSelections.AgentEntry;
import org.treeplan.node.plans.PlanFiles;

/** All agents' plans, held in memory as the ground truth for checking results. */
public final class Workload {
  private final List<String> agentIds;
  private final Map<String, int[][]> wattsByAgent;
  private final long defaultPeakWatts;
  private double boundWatts = Double.NaN;

  private Workload(List<String> agentIds, Function<String, PlanSet> loadPlans) {
    this.agentIds = agentIds;
    wattsByAgent =
        agentIds.parallelStream()
            .collect(Collectors.toMap(id -> id, id -> listWatts(loadPlans.apply(id))));
    defaultPeakWatts = Arrays.stream(sumPlans(id -> 0)).max().orElseThrow();
  }

  public static Workload readFiles(PlanDirectory plans) {
    return load(plans.agents(), plans.origin());
  }

  static Workload load(List<HostSpec.Agent> agents, PlanOrigin origin) {
    return new Workload(agents.stream().map(HostSpec.Agent::id).toList(), origin::loadPlans);
  }

  /** Returns the homes that {@code generate} writes for the same arguments. */
  static Workload generateHomes(int agentCount, long seed) {
    return new Workload(
        IntStream.range(0, agentCount).mapToObj(Integer::toString).toList(),
        PlanOrigin.ofSeed(seed)::loadPlans);
  }

  public int getSlotCount() {
    return getWatts(agentIds.get(0))[0].length;
  }

  /** Throws unless each agent that is counted at a plan reports that plan of its file. */
  public void verifySelections(List<AgentEntry> selections) {
    for (AgentEntry selection : selections) {
      Integer index = selection.planIndex();
      if (index != null
          && !Arrays.equals(getWatts(selection.agentId())[index], selection.watts())) {
        throw new IllegalStateException(
            "the selection of agent "
                + selection.agentId()
                + " differs from plan "
                + index
                + " of its file");
      }
    }
  }

  /**
   * Throws unless each agent has one valid entry in {@code selections}, and they sum to {@code
   * totalWatts}.
   */
  void verifyTotal(List<AgentEntry> selections, int round, long[] totalWatts) {
    verifySelections(selections);
    if (selections.size() != agentIds.size()
        || !selections.stream()
            .map(AgentEntry::agentId)
            .collect(Collectors.toSet())
            .equals(wattsByAgent.keySet())) {
      throw new IllegalStateException(
          "round %s: the %s selections do not match the %s agents of the workload"
              .formatted(round, selections.size(), agentIds.size()));
    }
    long[] sum = new long[totalWatts.length];
    for (AgentEntry selection : selections) {
      Arrays.setAll(sum, slot -> sum[slot] + selection.watts()[slot]);
    }
    int slot = Arrays.mismatch(sum, totalWatts);
    if (slot >= 0) {
      throw new IllegalStateException(
          "round %s, slot %s: the selections sum to %s W, but the committed total is %s W"
              .formatted(round, slot, sum[slot], totalWatts[slot]));
    }
  }

  public List<String> listAgentIds() {
    return agentIds;
  }

  long[] sumPlans(Function<String, Integer> planIndexByAgent) {
    long[] total = new long[getSlotCount()];
    wattsByAgent.forEach(
        (id, watts) -> {
          int[] plan = watts[planIndexByAgent.apply(id)];
          Arrays.setAll(total, slot -> total[slot] + plan[slot]);
        });
    return total;
  }

  /** Returns the bound when the agents in {@code fixedSelections} have no other plan. */
  public double computeBound(List<AgentEntry> fixedSelections) {
    if (fixedSelections.isEmpty() && !Double.isNaN(boundWatts)) {
      return boundWatts;
    }
    Map<String, int[][]> watts = new HashMap<>(wattsByAgent);
    fixedSelections.forEach(fixed -> watts.put(fixed.agentId(), new int[][] {fixed.watts()}));
    double bound = PeakBound.computeBound(List.copyOf(watts.values()));
    if (fixedSelections.isEmpty()) {
      boundWatts = bound;
    }
    return bound;
  }

  public double computeGap(long peakWatts, double bound) {
    return (peakWatts - bound) / (defaultPeakWatts - bound);
  }

  int[][] getWatts(String agentId) {
    return Objects.requireNonNull(wattsByAgent.get(agentId));
  }

  /** Returns the watts of {@code planSet}, indexed by plan and slot. */
  public static int[][] listWatts(PlanSet planSet) {
    return IntStream.range(0, planSet.getPlanCount())
        .mapToObj(planSet::getWatts)
        .toArray(int[][]::new);
  }

  /** Reads a directory of plan files in kW. */
  public static List<PlanSet> readPlanSets(Path directory) {
    return PlanFiles.listFiles(directory).values().parallelStream()
        .map(file -> PlanFiles.readPlans(file, PlanFileWriter.WATTS_PER_UNIT))
        .toList();
  }
}
