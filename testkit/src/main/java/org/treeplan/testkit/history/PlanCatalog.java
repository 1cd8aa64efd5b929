package org.treeplan.testkit.history;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The ground truth from {@code agent_<id>.plans} files in kW. */
public final class PlanCatalog {
  private static final int WATTS_PER_KILOWATT = 1000;
  private static final int LOCAL_COST_SCALE = 1_000_000;

  public record Plan(int[] watts, long localCost) {}

  private final Path directory;
  private final Map<String, Optional<NodeReducer>> gridsByRun = new ConcurrentHashMap<>();
  private final Map<String, Deployment.Server> hostsByName;
  private final BiFunction<String, String, List<List<Plan>>> getDatedVersions;
  private final Map<String, Long> declaredWattHoursByAgent;
  private final Map<List<String>, List<List<Plan>>> versionsByDateAndAgent =
      new ConcurrentHashMap<>();

  public PlanCatalog(Path directory, Deployment deployment) {
    this(
        directory,
        deployment,
        mapAgents(deployment, id -> readPlans(directory.resolve("agent_" + id + ".plans"))));
  }

  private PlanCatalog(Path directory, Deployment deployment, Map<String, List<Plan>> plansByAgent) {
    this(
        directory,
        deployment,
        id -> computeDeclaredWattHours(Objects.requireNonNull(plansByAgent.get(id))),
        (date, id) -> List.of(Objects.requireNonNull(plansByAgent.get(id))));
  }

  /**
   * Takes the plans from functions instead of the undated files.
   *
   * @param getDeclaredWattHours by agent id
   * @param getDatedVersions by date and agent id, the plan sets in the order of their submission,
   *     for the dates that have no subdirectory
   */
  public PlanCatalog(
      Path directory,
      Deployment deployment,
      Function<String, Long> getDeclaredWattHours,
      BiFunction<String, String, List<List<Plan>>> getDatedVersions) {
    this.directory = directory;
    this.getDatedVersions = getDatedVersions;
    hostsByName =
        deployment.listHosts().stream()
            .collect(Collectors.toMap(Deployment.Server::name, host -> host));
    declaredWattHoursByAgent = mapAgents(deployment, getDeclaredWattHours);
  }

  Optional<NodeReducer> findGrid(String runId) {
    return gridsByRun.computeIfAbsent(runId, id -> NodeReducer.findGrid(directory, id));
  }

  int getAgentCount() {
    return declaredWattHoursByAgent.size();
  }

  Deployment.Server getHost(String name) {
    return Objects.requireNonNull(hostsByName.get(name));
  }

  /**
   * Returns the plan sets in the subdirectories {@code DATE} and {@code DATE-revised}, or else the
   * undated one. The first plan of each is its default.
   */
  List<List<Plan>> getVersions(String date, String agentId) {
    List<List<Plan>> dated =
        versionsByDateAndAgent.computeIfAbsent(
            List.of(date, agentId),
            unused ->
                Stream.of(date, date + "-revised")
                    .map(name -> directory.resolve(name).resolve("agent_" + agentId + ".plans"))
                    .filter(Files::exists)
                    .map(PlanCatalog::readPlans)
                    .toList());
    return dated.isEmpty() ? getDatedVersions.apply(date, agentId) : dated;
  }

  long getDeclaredWattHours(String agentId) {
    return Objects.requireNonNull(declaredWattHoursByAgent.get(agentId));
  }

  private static <V> Map<String, V> mapAgents(
      Deployment deployment, Function<String, V> computeValue) {
    return deployment.listHosts().stream()
        .flatMap(host -> host.getAgentIds().stream())
        .toList()
        .parallelStream()
        .collect(Collectors.toMap(id -> id, computeValue));
  }

  /** Returns the default plan's energy over 24 hours, raised to the next whole kWh. */
  public static long computeDeclaredWattHours(List<Plan> plans) {
    int[] watts = plans.get(0).watts();
    return 1000
        * (long)
            Math.floor(Arrays.stream(watts).asLongStream().sum() * 24.0 / watts.length / 1000 + 1);
  }

  static long hashValues(long... values) {
    long hash = values.length;
    for (long value : values) {
      hash = new SplittableRandom(hash ^ value).nextLong();
    }
    return hash;
  }

  private static List<Plan> readPlans(Path file) {
    try (Stream<String> lines = Files.lines(file)) {
      return lines.filter(line -> !line.isBlank()).map(PlanCatalog::parsePlan).toList();
    } catch (IOException error) {
      throw new UncheckedIOException(error);
    }
  }

  private static Plan parsePlan(String line) {
    String[] fields = line.split(":", 2);
    return new Plan(
        Arrays.stream(fields[1].split(",", -1))
            .mapToInt(value -> (int) parseScaled(value, WATTS_PER_KILOWATT))
            .toArray(),
        parseScaled(fields[0], LOCAL_COST_SCALE));
  }

  private static long parseScaled(String text, int scale) {
    return (long) Math.rint(Double.parseDouble(text) * scale);
  }
}
