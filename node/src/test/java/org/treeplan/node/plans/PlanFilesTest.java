package org.treeplan.node.plans;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.treeplan.core.plan.PlanSet;
import org.treeplan.protocol.runtime.RefusedException;

class PlanFilesTest {
  @TempDir Path directory;

  @Test
  void roundsPlainDecimalsLikeTheJdkParser() throws IOException {
    Random random = new Random(1);
    List<String> values =
        Stream.generate(
                () ->
                    BigDecimal.valueOf(random.nextInt(-999_999, 999_999), random.nextInt(1, 20))
                        .toPlainString())
            .limit(PlanSet.MAX_SLOT_COUNT)
            .toList();

    PlanSet plans = readPlans("0:" + String.join(",", values), 1000);

    assertThat(plans.getWatts(0))
        .isEqualTo(
            values.stream()
                .mapToInt(value -> (int) Math.rint(Double.parseDouble(value) * 1000))
                .toArray());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "0:1.5,-0.002\n0.25:0,20000\n",
        "\uFEFF0.0:1.5,-2.0E-3\r\n\r\n2.5e-1:-0.0,2e4",
        "\n 0 : 1.5 , -.002 \r.25:0.,+20000\n \n"
      })
  void readsEquivalentNotations(String content) throws IOException {
    PlanSet plans = readPlans(content, 1000);
    assertThat(plans.getPlanCount()).isEqualTo(2);
    assertThat(plans.getWatts(0)).containsExactly(1500, -2);
    assertThat(plans.getWatts(1)).containsExactly(0, 20_000_000);
    assertThat(plans.getLocalCost(1)).isEqualTo(250_000);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "0:2,0\n1:0,2",
        "0:0,3,0,0\n1:0,0,0,3",
        "0:1,0,1,0\n1:0,1,0,1",
        "0:1,2,3,4,5,6",
        "0.0:1,5,1,5"
      })
  void acceptsIntegerValues(String content) throws IOException {
    Path file = Files.writeString(PlanFiles.getFile(directory, "7"), content);
    assertThatCode(() -> PlanFiles.checkNotation(directory, Stream.of(file)))
        .doesNotThrowAnyException();
  }

  @Test
  void roundsHalfToEven() throws IOException {
    assertThat(readPlans("0:0.5,1.5,2.5,-2.5,2.51", 1).getWatts(0)).containsExactly(0, 2, 2, -2, 3);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      0:1           | found 1 values, expected 2
      0:1,NaN       | slot 1: "NaN" is not a finite number
      0:1,1e999     | slot 1: "1e999" is not a finite number
      0:1,2f        | slot 1: "2f" is not a finite number
      0:,2          | slot 0: "" is not a finite number
      0:1;2         | slot 0: "1;2" is not a finite number
      0:1,4294967   | slot 1: 4294967000 W exceeds the power limit
      x:1,2         | local cost: "x" is not a finite number
      1e7:1,2       | local cost: 1.0E7 exceeds the limit
      1,2           | missing ':'
      """)
  void namesFileLineAndCause(String line, String expectedCause) {
    assertThatThrownBy(() -> readPlans("0:1,2\n\n" + line, 1000))
        .isInstanceOf(RefusedException.class)
        .hasMessageContaining("agent_7.plans, line 3: " + expectedCause);
  }

  @Test
  void enforcesPlanAndSlotCounts() {
    assertThatThrownBy(() -> readPlans("\n", 1)).hasMessageContaining("found no plans");
    assertThatThrownBy(() -> readPlans("0:1\n".repeat(257), 1)).hasMessageContaining("line 257");
    assertThatThrownBy(() -> readPlans("0:1" + ",1".repeat(1440), 1))
        .hasMessageContaining("found 1441 values");
  }

  @Test
  void listsPlanFilesInNumericOrder() throws IOException {
    assertThatThrownBy(() -> PlanFiles.listFiles(directory))
        .hasMessageContaining("contains no agent_");
    for (String name : List.of("agent_10.plans", "agent_9.plans", "zero.target")) {
      Files.createFile(directory.resolve(name));
    }
    assertThat(PlanFiles.listFiles(directory).keySet()).containsExactly("9", "10");
  }

  private PlanSet readPlans(String content, double wattsPerUnit) throws IOException {
    return PlanFiles.readPlans(
        Files.writeString(PlanFiles.getFile(directory, "7"), content), wattsPerUnit);
  }
}
