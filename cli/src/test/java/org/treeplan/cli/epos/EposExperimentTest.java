package org.treeplan.cli.epos;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.treeplan.core.cost.Limits;
import org.treeplan.core.cost.Objective;
import org.treeplan.core.cost.Weights;
import org.treeplan.core.optimize.SearchSettings;
import org.treeplan.core.plan.PlanSet;
import org.treeplan.node.plans.PlanFiles;

class EposExperimentTest {
  @TempDir Path root;
  @TempDir Path output;

  @BeforeEach
  void writeDataset() throws IOException {
    for (int agent = 0; agent < 12; agent++) {
      writeFile("agent_" + agent + ".plans", "0.25:1.5E-3,-2\r\n1:3,4\r\n0:5,6\r\n");
    }
    writeFile("linear goal.target", "1,2,3");
  }

  @ParameterizedTest
  @ValueSource(strings = {"9;8\n1;3", "9\t8\n1\t3", "\"9\",\"8\"\n\"1\",\"3\"", "9,8,\n1,3,\n,,"})
  void readsLimitsThatASpreadsheetSaved(String text) throws IOException {
    writeFile("hard-constraints-plans.csv", text);
    assertThat(readExperiment("constraint=HARD_PLANS").createSettings(0).upperLimitWatts)
        .containsExactly(90_000_000, 80_000_000);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "9.5,\t8.125\n1,\t3",
        "9.5\t,8.125\n1\t,3",
        "9,5;8,125\n1;3",
        "9,5\t8,125\n1\t3",
        "9.500;8.125\n1;3"
      })
  void distinguishesDecimalCommasFromDelimiters(String text) throws IOException {
    writeFile("hard-constraints-plans.csv", text);
    assertThat(readExperiment("constraint=HARD_PLANS").createSettings(0).upperLimitWatts)
        .containsExactly(95_000_000, 81_250_000);
  }

  @Test
  void refusesCommasThatMaySeparateThousands() throws IOException {
    writeFile("hard-constraints-plans.csv", "9,500;8,125\n1;3");
    assertThatThrownBy(() -> readExperiment("constraint=HARD_PLANS").createSettings(0))
        .hasMessageContaining("9,500");
  }

  @Test
  void translatesSettingsPlansBetasAndLimits() throws IOException {
    writeFile("behaviours.csv", "0,0.1,0.7\n");
    writeFile("hard-constraints-plans.csv", "9,8\n1,3\n");
    EposExperiment experiment =
        readExperiment(
            "numAgents=3",
            "numPlans=2",
            "numIterations=40",
            "weightsString = \"0.1,0.2\"",
            "globalCostFunction=RSS",
            "scaling=\"MIN-MAX\"",
            "localCostFunction=\"PREF\"  ",
            "strategy=convergence",
            "behaviours=different",
            "constraint=\"HARD_PLANS\"");
    experiment.writePlanFiles(output);
    SearchSettings search = experiment.createSettings(0).createSearchSettings();

    Limits limits =
        new Limits(
            new long[] {-Objective.MAX_CURVE_VALUE, 80_000_000},
            new long[] {90_000_000, 80_000_000});
    Objective objective =
        Objective.of("rss-min-max", 10_000_000, 20_000_000)
            .withWeights(new Weights(0.1, 0.2, 1e7, 1))
            .withLimits(limits);
    assertThat(search)
        .usingRecursiveComparison()
        .isEqualTo(
            new SearchSettings(objective, 39, true, SearchSettings.Method.CLASSIC_RESHUFFLED));
    assertThat(PlanFiles.listFiles(output)).containsOnlyKeys("0", "1", "2");
    assertThat(PlanFiles.readPlans(PlanFiles.getFile(output, "0"), experiment.getScale()))
        .usingRecursiveComparison()
        .isEqualTo(
            new PlanSet(
                new int[][] {{15_000, -20_000_000}, {30_000_000, 40_000_000}},
                new long[] {750_000, 0},
                0,
                Optional.of(0.7)));
  }

  @ParameterizedTest
  @CsvSource({
    "planDim=3,expected 2",
    "numAgents=many,numAgents is",
    "constraint=HARD_COSTS,HARD_PLANS",
    "globalCostFunction=MAX,XCORR",
    "hardConstraint=PLAN,[hardConstraint] are not supported",
    "shuffleFile=order.csv,[shuffleFile] are not supported",
    "numberOfWeights=3,numberOfWeights is",
    "weightsString=1,weightsString is",
    "dataset=absent,not a directory"
  })
  void namesAnInvalidSetting(String line, String message) {
    assertThatThrownBy(() -> readExperiment(line).createSettings(0)).hasMessageContaining(message);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "weightsString=0,0|beta|1",
        "strategy=periodically|periodically.reorganizationPeriod|3",
        "globalCostFunction=RSS|goalSignalPath|absent.target"
      })
  void namesAKeyThatCannotTakeEffect(String otherLine, String key, String value) {
    assertThatThrownBy(() -> readExperiment(otherLine, key + "=" + value).createSettings(0))
        .hasMessageContaining(key + " is");
  }

  @Test
  void usesTheScoreAsTheDefaultLocalCost() throws IOException {
    readExperiment().writePlanFiles(output);
    assertThat(PlanFiles.readPlans(PlanFiles.getFile(output, "0"), 1).getLocalCost(0))
        .isEqualTo(250_000);
  }

  @Test
  void scalesOrRefusesTinyValues() throws IOException {
    Path file = writeFile("agent_0.plans", "0:4e-9,1e-9");
    assertThat(PlanFiles.readPlans(file, readExperiment("numAgents=1").getScale()).getWatts(0))
        .containsExactly(4000, 1000);
    writeFile("agent_0.plans", "0:4e-15,1e-15");
    assertThatThrownBy(() -> readExperiment("numAgents=1")).hasMessageContaining("multiply them");
  }

  @Test
  void acceptsKeysWithoutEffect() throws IOException {
    assertThat(
            readExperiment(
                    "logger.WeightsLogger=true",
                    "logLevel=ALL",
                    "shuffle_file=a.csv",
                    "convergence.memorizationOffset=5",
                    "strategy.reorganizationSeed=1")
                .createSettings(0))
        .usingRecursiveComparison()
        .isEqualTo(readExperiment().createSettings(0));
  }

  @ParameterizedTest
  @ValueSource(strings = {"1.5,-2E1", "\uFEFF1.5\r\n\r\n -20 \r\n"})
  void readsACurveAsARowOrAColumn(String text) throws IOException {
    assertThat(CurveFile.readValues(writeFile("curve", text))).containsExactly(1.5, -20);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "1,5\n2,5", "1;2", "watts\n1", "1,NaN", "1,,2"})
  void refusesAnAmbiguousCurve(String text) throws IOException {
    Path file = writeFile("curve", text);
    assertThatThrownBy(() -> CurveFile.readValues(file))
        .hasMessageContainingAll(file.toString(), "comma-separated");
  }

  private EposExperiment readExperiment(String... lines) throws IOException {
    return new EposExperiment(
        root,
        Files.writeString(
            root.resolve("epos.properties"), "dataset=small\r\n" + String.join("\r\n", lines)));
  }

  private Path writeFile(String name, String text) throws IOException {
    return Files.writeString(
        Files.createDirectories(root.resolve("datasets/small")).resolve(name), text);
  }
}
