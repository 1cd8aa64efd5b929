package org.treeplan.testkit.operator;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.treeplan.cli.local.JavaCommand;
import org.treeplan.testkit.fault.FeederGrid;
import org.treeplan.testkit.local.TestClusters;
import org.treeplan.testkit.local.TestProcesses;

@Timeout(600)
class ReportIT {
  @Test
  void showsUnitlessDataAsSolvePrintsIt(@TempDir Path directory) throws Exception {
    try (TestBrowser browser = new TestBrowser()) {
      TestClusters.writeHomes(directory, 200);
      String output = runSolve(directory, "--scale 1e5 --max-iterations 20", 0);
      Matcher printed =
          Pattern.compile("After: +peak ([\\d.]+), proven within (\\S+) ").matcher(output);
      assertThat(printed.find()).as(output).isTrue();

      browser.page.navigate(directory.resolve("result/report.html").toUri().toString());
      browser.assertText("#tiles", "Proven within" + printed.group(2));
      browser.assertText(
          "#tiles", "Peak" + new BigDecimal(printed.group(1)).stripTrailingZeros().toPlainString());
      browser.assertText("#title", "Result for 200 agents");
      assertThat(browser.page.locator("main").innerText()).doesNotContainPattern("\\d [kM]?W");
      assertThat(browser.page.locator("#data").textContent())
          .doesNotContainPattern("\\d{4}-\\d\\d-\\d\\d");
      assertThat(browser.scriptErrors).isEmpty();
      browser.saveScreenshot("report-unitless");
    }
  }

  @Test
  void comparesAClassicResultWithTheDefaultPlans(@TempDir Path directory) throws Exception {
    try (TestBrowser browser = new TestBrowser()) {
      writeEqualHomes(directory, 100);
      assertThat(runSolve(directory, "--unit kW --classic --cost variance", 0))
          .contains("Before: peak 300.00 kW", "After:  peak 200.00 kW");

      browser.page.navigate(directory.resolve("result/report.html").toUri().toString());
      browser.assertText("#tiles", "300 kW before");
      assertThat(browser.page.evaluate("charts.get('load-chart').plot.data[1][0]"))
          .isEqualTo(300_000);
    }
  }

  @Test
  void writesTheTotalsOfEnforcedNodes(@TempDir Path directory) throws Exception {
    try (TestBrowser browser = new TestBrowser()) {
      writeEqualHomes(directory, 2000);
      new FeederGrid(2000, 4000).writeFiles(directory.resolve("grid"), 900_000);
      assertThat(runSolve(directory, "--unit kW --grid grid --max-iterations 20", 3))
          .contains("Node feeder_0 exceeds its import limit of 900,000 W", "in slots 0-1.");
      assertThat(Files.readAllLines(directory.resolve("result/nodes.csv")))
          .hasSize(7)
          .startsWith("node_id,slot,watts")
          .containsAll(
              Files.readAllLines(directory.resolve("result/total.csv")).stream()
                  .skip(1)
                  .map(row -> "substation," + row)
                  .toList());

      browser.page.navigate(directory.resolve("result/report.html").toUri().toString());
      browser.assertText("#node-title", "feeder_0");
      assertThat(browser.scriptErrors).isEmpty();
    }
  }

  private static void writeEqualHomes(Path directory, int agentCount) throws IOException {
    Path planDirectory = Files.createDirectory(directory.resolve("plans"));
    for (int agent = 0; agent < agentCount; agent++) {
      Files.writeString(
          planDirectory.resolve("agent_" + agent + ".plans"), "0.0:3.0,1.0\n1.0:1.0,3.0\n");
    }
  }

  /** Solves the subdirectory {@code plans} in a new process, and returns its output. */
  private static String runSolve(Path directory, String options, int expectedStatus)
      throws IOException, InterruptedException {
    Path logFile = directory.resolve("solve.log");
    List<String> command = JavaCommand.createCliCommand(List.of());
    Collections.addAll(command, ("solve --plans plans --output result " + options).split(" "));
    int exitStatus = TestProcesses.startProcess(command, logFile).waitFor();
    String output = Files.readString(logFile);
    assertThat(exitStatus).as(output).isEqualTo(expectedStatus);
    return output;
  }
}
