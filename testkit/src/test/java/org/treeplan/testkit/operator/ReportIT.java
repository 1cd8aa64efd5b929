package org.treeplan.testkit.operator;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.treeplan.cli.Main;
import org.treeplan.testkit.local.TestClusters;
import org.treeplan.testkit.local.TestProcesses;

@Timeout(600)
class ReportIT {
  @Test
  void showsUnitlessDataAsSolvePrintsIt(@TempDir Path directory) throws Exception {
    try (TestBrowser browser = new TestBrowser()) {
      TestClusters.writeHomes(directory, 200);
      Path logFile = directory.resolve("solve.log");
      List<String> command =
          new ArrayList<>(
              List.of(
                  ProcessHandle.current().info().command().orElseThrow(),
                  "-cp",
                  System.getProperty("java.class.path"),
                  Main.class.getName()));
      command.addAll(
          List.of(
              "solve --plans plans --scale 1e5 --max-iterations 20 --output result".split(" ")));
      int exitStatus = TestProcesses.startProcess(command, logFile).waitFor();
      String output = Files.readString(logFile);
      assertThat(exitStatus).as(output).isZero();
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
}
