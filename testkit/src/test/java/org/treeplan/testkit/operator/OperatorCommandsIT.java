package org.treeplan.testkit.operator;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.time.OffsetDateTime;
import java.time.ZoneId;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.treeplan.cli.client.RunClient;
import org.treeplan.cli.export.PeriodExport;
import org.treeplan.cli.local.ExitCleanup;
import org.treeplan.node.http.Json;
import org.treeplan.node.ledgerapi.OpenRunBody;
import org.treeplan.node.ledgerapi.RoundView;

@Timeout(600)
class OperatorCommandsIT {
  private static final String DATE = OperatorCluster.DATE;
  private static final ExitCleanup CLEANUP = new ExitCleanup();
  private static OperatorCluster cluster;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws Exception {
    cluster = new OperatorCluster(directory, 600, 1, CLEANUP);
  }

  @AfterAll
  static void stopCluster() throws Exception {
    CLEANUP.close();
  }

  @Test
  void exportsNewestFinalRun(@TempDir Path directory) throws Exception {
    assertThat(cluster.runCommand("export --date " + DATE).exitStatus()).isEqualTo(1);
    for (String id : List.of(DATE + "-1", DATE + "-2")) {
      assertThat(
              cluster.readOutput(
                  "run --cutoff PT4M --finalize converged --max-iterations 5 --wait --date "
                      + DATE))
          .contains(id + "  final");
      assertThat(cluster.readOutput("export --format json --date " + DATE)).contains(id);
    }
    assertThat(cluster.readOutput("run --cutoff PT1H --date " + DATE).strip())
        .isEqualTo(DATE + "-3");

    var export = cluster.runCommand("export --date " + DATE);
    Path file = directory.resolve("outbox/total.csv");
    cluster.runCommand("export --date " + DATE, "--output=" + file);
    assertThat(file).hasContent(export.output());
    assertThat(Files.getPosixFilePermissions(file))
        .isEqualTo(Files.getPosixFilePermissions(Files.createFile(directory.resolve("umask"))));
    assertThat(export.errorOutput()).contains(DATE + "-3 is still");
    assertThat(
            export
                .output()
                .lines()
                .skip(1)
                .mapToLong(row -> Long.parseLong(row.substring(row.lastIndexOf(',') + 1)))
                .toArray())
        .isEqualTo(new RunClient(cluster.ledger).getLatestRound(DATE + "-2").totalWatts());
    assertThat(
            cluster.readOutput(
                "export --format uftp --sender-domain a.example --recipient-domain b.example --congestion-point ean.871234567890123456 --date "
                    + DATE))
        .contains("Revision=\"" + DATE.replace("-", "") + "0020000\"");
    assertThat(cluster.runCommand("export --run " + DATE + "-3").exitStatus()).isEqualTo(1);
    assertThat(cluster.readOutput("status"))
        .contains("leader", DATE + "-3", "replicas 1, gateways 0, hosts 4");
    verifyPeriodExport(DATE + "-2");
  }

  private static void verifyPeriodExport(String expectedRun) throws Exception {
    RunClient runs = new RunClient(cluster.ledger);
    RoundView before = runs.getRound(DATE + "-1", 0);
    RoundView after = runs.getLatestRound(expectedRun);
    String command = "export --from 2027-01-01 --to 2027-01-31";
    var csv = cluster.runCommand(command);
    assertThat(csv.output().lines())
        .hasSize(97)
        .startsWith(
            "date,run,slot,start,end,before_watts,watts",
            "%s,%s,0,%sT00:00:00+01:00,%sT00:15:00+01:00,%s,%s"
                .formatted(
                    DATE, expectedRun, DATE, DATE, before.totalWatts()[0], after.totalWatts()[0]));
    assertThat(csv.errorOutput()).contains("1 of 31", "Repeated days");
    PeriodExport period =
        Json.MAPPER.readValue(cluster.readOutput(command + " --format json"), PeriodExport.class);
    assertThat(period.savings().meanPeakSavedWatts())
        .isEqualTo(before.peakWatts() - after.peakWatts());
    assertThat(period.savings().shiftedWattHours())
        .isEqualTo(
            Math.round(
                period.slots().stream()
                        .mapToLong(slot -> Math.max(0, slot.beforeWatts() - slot.watts()))
                        .sum()
                    / 4.0));
    assertThat(cluster.runCommand("export --from 2026-01-01 --to 2026-01-31").exitStatus())
        .isEqualTo(1);
  }

  @Test
  void reportsUnmetLimitsAndNoHomeJoinsAClassicRun(@TempDir Path directory) throws Exception {
    try (ExitCleanup cleanup = new ExitCleanup()) {
      OperatorCluster homes = new OperatorCluster(directory, 200, 1, cleanup);
      Path limits = Files.writeString(directory.resolve("limits"), "-1000\n".repeat(96));
      var result =
          homes.runCommand(
              "run --cutoff PT4M --finalize converged --max-iterations 5 --wait --beta 0.1 --cost-unit MW --date "
                  + DATE,
              "--upper-limit=" + limits);
      assertThat(result.output())
          .as(result.errorOutput())
          .contains("200 of 200 joined", "NOT MET in 96 slots", "limit of -1000000000 W");

      OpenRunBody classic = new OpenRunBody();
      classic.date = LocalDate.parse(DATE);
      classic.startAt = OffsetDateTime.now(ZoneId.of("UTC")).plusSeconds(5);
      classic.cutoff = classic.startAt.plusSeconds(10);
      classic.classic = true;
      RunClient runs = new RunClient(homes.ledger);
      String id = runs.openRun(classic);
      while (runs.getRun(id).latestRound() == null) {
        Thread.sleep(100);
      }
      assertThat(runs.getRun(id).joinedCount()).isZero();
      assertThat(runs.getRun(id).tree().replyCount()).isZero();
    }
  }

  @Test
  void setsAndClearsSchedule() {
    // The window is 2 ns long, so this schedule opens no run at any time of day.
    cluster.readOutput(
        "schedule set --open-at 03:00 --start-at 03:00:00.000000001 --cutoff 03:00:00.000000002 --burden-weight 0.1");
    assertThat(cluster.readOutput("schedule show"))
        .contains("opens 03:00", "burden_weight 0.1", "Europe/Amsterdam");
    assertThat(cluster.readOutput("schedule clear")).contains("none");
  }

  @ParameterizedTest
  @CsvSource({
    "run --cutoff noon, --cutoff is 'noon'",
    "run --cutoff PT1M --fanout 0, fanout is 0",
    "schedule set --cutoff 11:00, ascending",
    "status --run missing, no run has id missing",
    "export --from 2027-01-01, both --from and --to",
    "export --from 2027-01-02 --to 2027-01-01, 1 to 366 days",
    "homes --run missing, no run has id missing",
    "export, exactly one of"
  })
  void exitsWithStatusTwoOnBadInput(String arguments, String expectedMessage) {
    var result = cluster.runCommand(arguments);
    assertThat(result.errorOutput()).contains(expectedMessage);
    assertThat(result.exitStatus()).isEqualTo(2);
  }
}
