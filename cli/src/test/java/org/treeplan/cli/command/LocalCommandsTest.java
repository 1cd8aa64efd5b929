package org.treeplan.cli.command;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.treeplan.cli.Main;
import org.treeplan.node.plans.PlanFiles;

class LocalCommandsTest {
  @TempDir Path plans;
  @TempDir Path output;
  private final StringWriter errors = new StringWriter();

  @BeforeEach
  void generatePlans() {
    assertThat(executeCommand("generate", "--agents=70", "--output=" + plans)).isZero();
  }

  @Test
  void oneShareEqualsTheSameAgentsOfTheWholePopulation() {
    assertThat(
            executeCommand(
                "generate", "--agents=70", "--hosts=4", "--host-index=1", "--output=" + output))
        .isZero();

    Map<String, Path> files = PlanFiles.listFiles(output);
    assertThat(files.keySet()).hasSize(18).startsWith("17").endsWith("34");
    files.forEach(
        (id, file) -> assertThat(file).hasSameBinaryContentAs(PlanFiles.getFile(plans, id)));
  }

  @Test
  void generateOverwritesNoFile() throws IOException {
    String content = Files.readString(PlanFiles.getFile(plans, "0"));

    assertThat(executeCommand("generate", "--agents=1", "--seed=2", "--output=" + plans))
        .isEqualTo(2);
    assertThat(errors.toString()).contains("agent_0.plans: file already exists");
    assertThat(PlanFiles.getFile(plans, "0")).hasContent(content);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "0:1,2;0:1|line 2: found 1 values",
        "0:1,NaN|line 1: slot 1",
        "0:1,1e12|line 1: slot 1",
        ";|line 1: found no plans",
        "0:1,2|line 1: found 2 values, expected 96"
      })
  void solveNamesAnInvalidPlanFile(String lines, String cause) throws IOException {
    Files.writeString(PlanFiles.getFile(plans, "0"), lines.replace(';', '\n'));

    assertThat(executeCommand("solve", "--plans=" + plans, "--unit=kW", "--output=" + output))
        .isEqualTo(2);
    assertThat(errors.toString()).contains("agent_0.plans, " + cause).hasLineCount(1);
    assertThat(output).isEmptyDirectory();
  }

  @ParameterizedTest
  @CsvSource({
    "--hosts=2,--hosts is 2",
    "--replicas=0,--replicas is 0",
    "--min-movers=36,min_movers is 36",
    "--fanout=0,fanout is 0",
    "--cost=height,height",
    "--cost=target,requires one target value",
    "--beta=2,beta is 2.0",
    "--reshuffle,reshuffle requires classic",
    "--scale=2,exactly one of --unit and --scale"
  })
  void solveRefusesAnInvalidSettingBeforeAnyProcessStarts(String option, String message) {
    assertThat(
            executeCommand(
                "solve",
                "--plans=" + plans,
                "--unit=kW",
                "--output=" + output,
                "--data-dir=" + output.resolve("data"),
                option))
        .isEqualTo(2);
    assertThat(errors.toString()).contains(message);
    assertThat(output).isEmptyDirectory();
  }

  @ParameterizedTest
  @ValueSource(strings = {"0:0,35,3,95,0,40,0,30", "0:1,5,2,5", "0:350,5,400,0,380,2", "0:1,05"})
  void solveRefusesPlanFilesWithDecimalCommas(String line) throws IOException {
    for (Path file : PlanFiles.listFiles(plans).values()) {
      Files.writeString(file, line);
    }

    assertThat(executeCommand("solve", "--plans=" + plans, "--unit=kW", "--output=" + output))
        .isEqualTo(2);
    assertThat(errors.toString()).contains("the commas are ambiguous");
  }

  @Test
  void clusterRefusesPlansThatDoNotFitADaylightSavingDay() {
    assertThat(
            executeCommand(
                "cluster",
                "--plans=" + plans,
                "--unit=kW",
                "--date=2027-03-28",
                "--time-zone=Europe/Amsterdam",
                "--data-dir=" + output))
        .isEqualTo(2);
    assertThat(errors.toString()).contains("96 slots", "1380 minutes");
  }

  private int executeCommand(String... arguments) {
    return Main.createCommandLine().setErr(new PrintWriter(errors, true)).execute(arguments);
  }
}
