package org.treeplan.testkit.operator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.treeplan.testkit.operator.OperatorCluster.DATE;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.time.format.DateTimeFormatter;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.treeplan.cli.client.RunClient;
import org.treeplan.cli.local.ExitCleanup;
import org.treeplan.core.cost.Limits.Violation;
import org.treeplan.node.ledgerapi.RoundView;

/** Checks the prices and limits of {@code run} against the committed round. */
class CurveFilesIT {
  // An amendment would inherit the prices and limits of the previous test.
  private static final String RUN =
      "run --fresh --cutoff PT4M --finalize converged --max-iterations 1 --wait --date " + DATE;
  private static final ExitCleanup CLEANUP = new ExitCleanup();

  @TempDir private static Path directory;
  private static OperatorCluster cluster;

  @BeforeAll
  static void startCluster() throws Exception {
    cluster = new OperatorCluster(directory, 200, 1, CLEANUP);
  }

  @AfterAll
  static void stopCluster() throws Exception {
    CLEANUP.close();
  }

  @Test
  void appliesADatedMarketExport() throws Exception {
    IntFunction<String> formatTime =
        slot ->
            LocalDate.parse(DATE)
                .atStartOfDay()
                .plusMinutes(15L * slot)
                .format(DateTimeFormatter.ofPattern("dd.MM.yyyy HH:mm;"));
    assertPrices(
        writeFile(
            "\uFEFFDatum von;Datum bis;Niederlande [€/MWh]\r\n",
            96,
            slot ->
                formatTime.apply(slot)
                    + formatTime.apply(slot + 1)
                    + Double.toString(getPrice(slot / 4)).replace('.', ',')));
  }

  @Test
  void appliesQuotedHourlyPricesBelowATitle() throws Exception {
    assertPrices(writeFile("Day-ahead prices\n", 24, hour -> "\"" + getPrice(hour) + "\""));
  }

  @Test
  void limitsOnlyTheSlotsWithAValue() throws Exception {
    Path file = writeFile("", 96, slot -> slot >= 68 && slot < 80 ? "-150" : "");
    assertThat(completeRun("--cost-unit=MW", "--upper-limit=" + file).limitViolations())
        .allMatch(violation -> violation.limitWatts() == -150_000_000)
        .map(Violation::slot)
        .isEqualTo(IntStream.range(68, 80).boxed().toList());
  }

  @Test
  void requiresTheDecimalSeparatorOfAnAmbiguousLimit() throws Exception {
    String limit = "--lower-limit=" + writeFile("", 96, slot -> "9.250");
    var refusal = cluster.runCommand(RUN, "--cost-unit=kW", limit);
    assertThat(refusal.exitStatus()).isEqualTo(2);
    assertThat(refusal.errorOutput()).contains("\"9.250\" is ambiguous");
    assertThat(completeRun("--cost-unit=kW", "--decimal=comma", limit).limitViolations())
        .hasSize(96)
        .allMatch(violation -> violation.limitWatts() == 9_250_000);
  }

  private static void assertPrices(Path file) throws Exception {
    RoundView round = completeRun("--cost=price", "--prices=" + file);
    long expectedCost =
        IntStream.range(0, 96)
            .mapToLong(slot -> Math.round(getPrice(slot / 4) * 1e6) * round.totalWatts()[slot])
            .sum();
    assertThat(round.cost().get(0)).isEqualTo(Long.toString(expectedCost));
  }

  private static double getPrice(int hour) {
    return hour == 13 ? -12.5 : hour == 18 ? 140.25 : 80.1;
  }

  private static RoundView completeRun(String... options) throws Exception {
    var result = cluster.runCommand(RUN, options);
    assertThat(result.output()).as(result.errorOutput()).isNotEmpty();
    RoundView round =
        new RunClient(cluster.ledger)
            .getLatestRound(result.output().lines().findFirst().orElseThrow());
    assertThat(result.exitStatus()).isEqualTo(round.limitViolations().isEmpty() ? 0 : 3);
    return round;
  }

  private static Path writeFile(String header, int rowCount, IntFunction<String> formatRow)
      throws IOException {
    return Files.writeString(
        directory.resolve("curve.csv"),
        IntStream.range(0, rowCount)
            .mapToObj(formatRow)
            .collect(Collectors.joining("\n", header, "\n")));
  }
}
