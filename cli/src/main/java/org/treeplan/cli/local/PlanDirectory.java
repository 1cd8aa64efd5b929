package org.treeplan.cli.local;

import java.nio.file.Path;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import org.treeplan.core.calendar.StandardProfile;
import org.treeplan.core.plan.Aggregate;
import org.treeplan.core.plan.PlanSet;
import org.treeplan.node.config.AgentConfig;
import org.treeplan.node.enrollment.HostSpec;
import org.treeplan.node.plans.PlanFiles;

/** A validated directory of plan files, with only what each agent declares at enrollment. */
public record PlanDirectory(
    Path path, double wattsPerUnit, int slotCount, long valueCount, List<HostSpec.Agent> agents) {

  private record FileSummary(Path file, int slotCount, long valueCount, HostSpec.Agent agent) {}

  /** Parses all files in parallel, and throws an exception that names an invalid one. */
  public static PlanDirectory validateFiles(Path path, double wattsPerUnit) {
    List<FileSummary> summaries =
        List.copyOf(listCheckedFiles(path).entrySet()).parallelStream()
            .map(entry -> summarizeFile(entry.getKey(), entry.getValue(), wattsPerUnit))
            .toList();
    // The median slot count is the majority's, so the error names the deviating file.
    FileSummary median =
        summaries.stream()
            .sorted(Comparator.comparingInt(FileSummary::slotCount))
            .toList()
            .get(summaries.size() / 2);
    for (FileSummary summary : summaries) {
      if (summary.slotCount != median.slotCount) {
        throw new IllegalArgumentException(
            "%s, line 1: found %s values, expected %s as in %s"
                .formatted(
                    summary.file, summary.slotCount, median.slotCount, median.file.getFileName()));
      }
    }
    return new PlanDirectory(
        path.toAbsolutePath(),
        wattsPerUnit,
        median.slotCount,
        summaries.stream().mapToLong(FileSummary::valueCount).sum(),
        summaries.stream().map(FileSummary::agent).toList());
  }

  /** Returns the slot count of the first file, which {@link #validateFiles} requires of all. */
  public static int readSlotCount(Path path, double wattsPerUnit) {
    Path file = listCheckedFiles(path).values().iterator().next();
    return PlanFiles.readPlans(file, wattsPerUnit).getSlotCount();
  }

  /** Returns the same agents with a daily energy of 0, so that a run starts from an empty total. */
  public PlanDirectory withZeroProfiles() {
    return new PlanDirectory(
        path,
        wattsPerUnit,
        slotCount,
        valueCount,
        agents.stream()
            .map(agent -> new HostSpec.Agent(agent.id(), 0, agent.powerLimitWatts()))
            .toList());
  }

  /** Reads the files again, and returns the sum of the default plans in watts. */
  public long[] sumDefaultPlans() {
    return PlanFiles.listFiles(path).values().parallelStream()
        .map(file -> PlanFiles.readPlans(file, wattsPerUnit))
        .map(
            plans ->
                Arrays.stream(plans.getWatts(plans.getDefaultIndex())).asLongStream().toArray())
        .collect(() -> new long[slotCount], Aggregate::add, Aggregate::add);
  }

  private static Map<String, Path> listCheckedFiles(Path path) {
    Map<String, Path> files = PlanFiles.listFiles(path);
    PlanFiles.checkNotation(path, files.values().stream());
    return files;
  }

  private static FileSummary summarizeFile(String agentId, Path file, double wattsPerUnit) {
    PlanSet plans = PlanFiles.readPlans(file, wattsPerUnit);
    return new FileSummary(
        file,
        plans.getSlotCount(),
        (long) plans.getPlanCount() * plans.getSlotCount(),
        declareAgent(agentId, plans));
  }

  /** Returns what an agent with {@code plans} declares at enrollment. */
  public static HostSpec.Agent declareAgent(String agentId, PlanSet plans) {
    int powerLimitWatts = AgentConfig.DEFAULT_POWER_LIMIT_WATTS;
    for (int plan = 0; plan < plans.getPlanCount(); plan++) {
      for (int watts : plans.getWatts(plan)) {
        powerLimitWatts = Math.max(powerLimitWatts, 2 * Math.abs(watts));
      }
    }
    long dailyWattHours =
        StandardProfile.estimateDailyWattHours(plans.getWatts(plans.getDefaultIndex()));
    return new HostSpec.Agent(agentId, dailyWattHours, powerLimitWatts);
  }
}
