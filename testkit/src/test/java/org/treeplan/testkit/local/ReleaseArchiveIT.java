package org.treeplan.testkit.local;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.treeplan.cli.generate.HomeGenerator;
import org.treeplan.core.plan.Aggregate;
import org.treeplan.node.http.Json;
import org.treeplan.node.ledgerapi.RoundView;

@Timeout(600)
class ReleaseArchiveIT {
  @TempDir Path directory;

  @Test
  void demoRunsFromTheUnpackedArchive() throws Exception {
    Path installation = Files.createDirectory(directory.resolve("with space"));
    runCommand(
        "tar",
        "-xzf",
        Path.of("../cli/target/treeplan.tar.gz").toAbsolutePath().toString(),
        "--strip-components=1",
        "-C",
        installation.toString());

    String output =
        runCommand(
            installation.resolve("bin/treeplan").toString(),
            "demo",
            "--agents=2000",
            "--archive-classes",
            "--output=result");

    assertThat(output).contains("After:  peak").doesNotContain("WARNING");
    Path result = directory.resolve("result");
    List<RoundView> rounds =
        Json.MAPPER
            .readerFor(RoundView.class)
            .<RoundView>readValues(result.resolve("rounds.jsonl").toFile())
            .readAll();
    RoundView finalRound = rounds.get(rounds.size() - 1);
    assertThat(finalRound.isFinal()).isTrue();
    assertThat(finalRound.peakWatts()).isLessThan(rounds.get(0).peakWatts());
    List<String> selections = Files.readAllLines(result.resolve("selections.csv"));
    assertThat(selections).hasSize(2001).startsWith("agent_id,plan_index");
    long[] total = new long[Aggregate.getWidth(HomeGenerator.SLOT_COUNT)];
    for (String row : selections.subList(1, selections.size())) {
      String[] cells = row.split(",", 2);
      HomeGenerator.generateHome(1, Integer.parseInt(cells[0]))
          .addTo(total, Integer.parseInt(cells[1]), 1);
    }
    assertThat(finalRound.totalWatts()).isEqualTo(Aggregate.getWatts(total));
    assertThat(Files.readAllLines(result.resolve("total.csv")))
        .hasSize(97)
        .startsWith("slot,watts", "0," + total[0])
        .endsWith("95," + total[95]);
    assertThat(result.resolve("report.html"))
        .content(StandardCharsets.UTF_8)
        .contains("\"peak_watts\":" + finalRound.peakWatts());

    runCommand(
        installation.resolve("bin/treeplan").toString(),
        "demo",
        "--agents=100",
        "--max-iterations=1",
        "--data-dir=data",
        "--jvm-option=-Xlog:class+load");
    for (String process : List.of("ledger-0", "host-0")) {
      assertThat(directory.resolve("data/deployment/" + process + "/output.log"))
          .content(StandardCharsets.UTF_8)
          .contains("NodeProcess source: shared objects file");
    }
  }

  private String runCommand(String... command) throws Exception {
    Path logFile = directory.resolve("output.log");
    Process process = TestProcesses.startProcess(List.of(command), logFile);
    try {
      assertThat(process.waitFor()).as(Files.readString(logFile)).isZero();
      return Files.readString(logFile);
    } finally {
      process.destroy();
    }
  }
}
