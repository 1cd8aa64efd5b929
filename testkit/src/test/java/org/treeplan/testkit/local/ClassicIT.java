package org.treeplan.testkit.local;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.treeplan.cli.Main;
import org.treeplan.node.plans.PlanFiles;

@Timeout(600)
class ClassicIT {
  private static final int AGENT_COUNT = 20;
  private static final int SLOT_COUNT = 6;
  private static final int ITERATION_COUNT = 16;

  @Test
  void writesConsistentTablesForAReshuffledExperiment(@TempDir Path root) throws IOException {
    Path dataset = Files.createDirectories(root.resolve("datasets/random"));
    Random random = new Random(1);
    double[][][] plans = new double[AGENT_COUNT][][];
    for (int agent = 0; agent < AGENT_COUNT; agent++) {
      plans[agent] =
          Stream.generate(() -> random.doubles(SLOT_COUNT, -1, 1).toArray())
              .limit(1 + agent % 8)
              .toArray(double[][]::new);
      Files.write(
          PlanFiles.getFile(dataset, Integer.toString(agent)),
          Arrays.stream(plans[agent])
              .map(plan -> "0:" + Arrays.toString(plan).replaceAll("[\\[\\] ]", ""))
              .toList());
    }
    Path config =
        Files.write(
            root.resolve("epos.properties"),
            List.of(
                "dataset=random",
                "numSimulations=2",
                "numChildren=3",
                "strategy=convergence",
                "numIterations=" + ITERATION_COUNT));

    assertThat(
            Main.createCommandLine()
                .execute(
                    "epos",
                    root.toString(),
                    "--config=" + config,
                    "--output=" + root,
                    "--replicas=1"))
        .isZero();

    List<double[]> costs =
        readTable(root.resolve("global-cost.csv"), "Iteration,Mean,Stdev,Run-0,Run-1");
    List<double[]> selections =
        readTable(root.resolve("selected-plans.csv"), "Run,Iteration,agent-0,agent-1,agent-2,");
    List<double[]> responses =
        readTable(root.resolve("global-response.csv"), "Run,Iteration,dim-0,");
    assertThat(selections).hasSize(2 * ITERATION_COUNT).hasSameSizeAs(responses);
    for (int row = 0; row < selections.size(); row++) {
      double[] selected = selections.get(row);
      double[] sum =
          IntStream.range(0, SLOT_COUNT)
              .mapToDouble(
                  slot ->
                      IntStream.range(0, AGENT_COUNT)
                          .mapToDouble(agent -> plans[agent][(int) selected[2 + agent]][slot])
                          .sum())
              .toArray();
      double mean = Arrays.stream(sum).sum() / SLOT_COUNT;
      double variance =
          Arrays.stream(sum).map(value -> Math.pow(value - mean, 2)).sum() / SLOT_COUNT;
      assertThat(Arrays.copyOfRange(responses.get(row), 2, 2 + SLOT_COUNT))
          .containsExactly(sum, within(1e-5));
      assertThat(costs.get((int) selected[1])[3 + (int) selected[0]])
          .isCloseTo(variance, within(1e-5));
    }
    assertThat(costs).map(row -> row[1]).isSortedAccordingTo(Comparator.reverseOrder());
    assertThat(costs.get(ITERATION_COUNT - 1)[1]).isLessThan(costs.get(0)[1]);
    assertThat(Arrays.stream(selections.get(0)).sum()).as("iteration 0 selects plans").isPositive();
  }

  @ParameterizedTest
  @CsvSource({"6,0,1,12,0", "6,258,0,6,6", "4,0,0,4,4"})
  void solvesASmallExperiment(
      int agentCount,
      int unusedPlanCount,
      int beta,
      double expectedFirst,
      double expectedSecond,
      @TempDir Path root)
      throws IOException {
    Path dataset = Files.createDirectories(root.resolve("datasets/small"));
    for (int agent = 0; agent < agentCount; agent++) {
      Files.writeString(
          PlanFiles.getFile(dataset, Integer.toString(agent)),
          "0:2,0\n0:0,2\n" + "0:3,3\n".repeat(unusedPlanCount));
    }
    Files.write(
        Files.createDirectory(root.resolve("conf")).resolve("epos.properties"),
        List.of(
            "dataset=small",
            "numIterations=5",
            "numPlans=2",
            "localCostFunction=INDEX",
            "alpha=0",
            "beta=" + beta));

    assertThat(
            Main.createCommandLine()
                .execute("epos", root.toString(), "--output=" + root, "--hosts=3", "--replicas=1"))
        .isZero();
    assertThat(readTable(root.resolve("global-response.csv"), "Run,Iteration").get(4))
        .containsExactly(0, 4, expectedFirst, expectedSecond);
  }

  private static List<double[]> readTable(Path file, String expectedHeader) throws IOException {
    List<String> lines = Files.readAllLines(file);
    assertThat(lines.get(0)).startsWith(expectedHeader);
    return lines.stream()
        .skip(1)
        .map(line -> Arrays.stream(line.split(",")).mapToDouble(Double::parseDouble).toArray())
        .toList();
  }
}
