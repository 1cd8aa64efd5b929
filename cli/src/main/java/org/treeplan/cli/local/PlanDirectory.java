package org.treeplan.cli.local;

import java.nio.file.Path;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;
import org.treeplan.cli.generate.HomeGenerator;
import org.treeplan.core.calendar.StandardProfile;
import org.treeplan.core.plan.Aggregate;
import org.treeplan.core.plan.PlanSet;
import org.treeplan.node.config.AgentConfig;
import org.treeplan.node.enrollment.HostSpec;
import org.treeplan.node.plans.PlanFiles;

/** Validated plans, with only their origin and what each agent declares at enrollment. */
public record PlanDirectory(
    PlanOrigin origin, int slotCount, long valueCount, List<HostSpec.Agent> agents) {
  public PlanDirectory(
      Path path, double wattsPerUnit, int slotCount, long valueCount, List<HostSpec.Agent> agents) {
    this(PlanOrigin.ofFiles(path, wattsPerUnit), slotCount, valueCount, agents);
  }

  /** Declares the homes that {@code generate} would write, without any file. */
  public static PlanDirectory declareGeneratedHomes(long seed, int agentCount) {
    PlanOrigin origin = PlanOrigin.ofSeed(seed);
    LongAdder planCount = new LongAdder();
    List<HostSpec.Agent> agents =
        IntStream.range(0, agentCount)
            .parallel()
            .mapToObj(Integer::toString)
            .map(
                agentId -> {
                  PlanSet plans = origin.loadPlans(agentId);
                  planCount.add(plans.getPlanCount());
                  return declareAgent(agentId, plans);
                })
            .toList();
    return new PlanDirectory(
        origin, HomeGenerator.SLOT_COUNT, planCount.sum() * HomeGenerator.SLOT_COUNT, agents);
  }

  /** Returns the directory of the files. Generated homes have none. */
  public Path path() {
    return Path.of(Objects.requireNonNull(origin.directory()));
  }

  public double wattsPerUnit() {
    return origin.wattsPerUnit();
  }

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

  /** Returns the same agents with a daily energy of 0, so that a run starts from an empty total. */
  public PlanDirectory withZeroProfiles() {
    return new PlanDirectory(
        origin,
        slotCount,
        valueCount,
        agents.stream()
            .map(agent -> new HostSpec.Agent(agent.id(), 0, agent.powerLimitWatts()))
            .toList());
  }

  /** Loads the plans again, and returns the sum of the default plans in watts. */
  public long[] sumDefaultPlans() {
    return agents.parallelStream()
        .map(agent -> origin.loadPlans(agent.id()))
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
  private static HostSpec.Agent declareAgent(String agentId, PlanSet plans) {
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
