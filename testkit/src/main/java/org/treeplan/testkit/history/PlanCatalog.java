package org.treeplan.testkit.history;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The ground truth from {@code agent_<id>.plans} files in kW, with each plan reduced to a hash. */
final class PlanCatalog {
  private static final int WATTS_PER_KILOWATT = 1000;
  private static final int LOCAL_COST_SCALE = 1_000_000;

  /** {@code wattHours} assumes that the plan spans 24 hours. */
  record Plan(long hash, long localCost, double wattHours) {
    static Plan of(long[] watts, long localCost) {
      return new Plan(
          hashValues(watts), localCost, Arrays.stream(watts).sum() * 24.0 / watts.length);
    }
  }

  private final Map<String, List<Plan>> plansByAgent;
  private final Map<String, List<String>> agentIdsByHost;

  PlanCatalog(Path directory, Deployment deployment) {
    agentIdsByHost =
        deployment.listHosts().stream()
            .collect(Collectors.toMap(Deployment.Server::name, Deployment.Server::getAgentIds));
    plansByAgent =
        deployment.listHosts().stream()
            .flatMap(host -> host.getAgentIds().stream())
            .toList()
            .parallelStream()
            .collect(
                Collectors.toMap(
                    id -> id, id -> readPlans(directory.resolve("agent_" + id + ".plans"))));
  }

  List<String> getAgentIds(String host) {
    return Objects.requireNonNull(agentIdsByHost.get(host));
  }

  /** Returns the agent's plans. The first is its default plan. */
  List<Plan> getPlans(String agentId) {
    return Objects.requireNonNull(plansByAgent.get(agentId));
  }

  /** Returns the default plan's energy, raised to the next whole kWh. */
  long getDeclaredWattHours(String agentId) {
    return 1000 * (long) Math.floor(getPlans(agentId).get(0).wattHours() / 1000 + 1);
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
    return Plan.of(
        Arrays.stream(fields[1].split(",", -1))
            .mapToLong(value -> parseScaled(value, WATTS_PER_KILOWATT))
            .toArray(),
        parseScaled(fields[0], LOCAL_COST_SCALE));
  }

  private static long parseScaled(String text, int scale) {
    return (long) Math.rint(Double.parseDouble(text) * scale);
  }
}
