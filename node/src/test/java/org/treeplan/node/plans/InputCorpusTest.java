package org.treeplan.node.plans;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalTime;
import java.time.ZoneId;
import java.util.Arrays;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvFileSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.treeplan.core.calendar.DeliveryDay;
import org.treeplan.core.calendar.Horizon;
import org.treeplan.core.plan.PlanSet;
import org.treeplan.node.series.Curve;
import org.treeplan.node.series.CurveSelection;
import org.treeplan.node.series.DecimalSeparator;
import org.treeplan.node.series.Notation;
import org.treeplan.node.series.Resampling;
import org.treeplan.node.series.SeriesUnit;
import org.treeplan.protocol.runtime.RefusedException;

/** Valid files and similar invalid ones, so that a rule for one cannot change another's result. */
class InputCorpusTest {
  private static final Path CORPUS_DIRECTORY = Path.of("src/test/resources/input-corpus");
  private static final String REFUSAL_PREFIX = "refused: ";

  @ParameterizedTest(name = "{0} as {1} {3}")
  @CsvFileSource(resources = "/input-corpus.csv", delimiter = '|', numLinesToSkip = 1)
  void readsOrRefusesFile(String name, String kind, String date, String options, String expected)
      throws IOException {
    String text = Files.readString(CORPUS_DIRECTORY.resolve(name + ".csv"));
    var input = new Input(text, kind, TestDays.createDay(date), options);
    if (expected.startsWith(REFUSAL_PREFIX)) {
      assertThatThrownBy(input::summarizeValues)
          .isInstanceOf(RefusedException.class)
          .hasMessageContaining(expected.substring(REFUSAL_PREFIX.length()));
    } else {
      assertThat(input.summarizeValues()).isEqualTo(expected);
    }
  }

  @Test
  @ExpectedToFail("The legs of a split-phase supply have the same headers")
  void readsPlansThatAreNamedLikePhases() {
    String text =
        IntStream.range(0, 24)
            .mapToObj(hour -> "%02d:00,%d,%d\n".formatted(hour, hour < 8 ? 1 : 0, hour < 2 ? 4 : 0))
            .collect(Collectors.joining("", "time,L1 charging (kW),L2 charging (kW)\n", ""));
    assertThat(new Input(text, "plans", TestDays.createDay("2027-02-17"), "-").summarizeValues())
        .isEqualTo("00:00=1000 08:00=0; 00:00=4000 02:00=0");
  }

  @Test
  @ExpectedToFail("A flag that excludes rows has the same cells")
  void readsALimitBesideAnInformativeFlag() {
    String text = "from,to,limit (kW),reviewed\n08:00,09:00,120,0\n17:00,20:00,150,1\n";
    var input = new Input(text, "upper-limit", TestDays.createDay("2027-02-17"), "column=limit");
    assertThat(input.summarizeValues())
        .isEqualTo("00:00=none 08:00=120000 09:00=none 17:00=150000 20:00=none");
  }

  private record Input(String text, String kind, DeliveryDay day, String options) {
    String summarizeValues() {
      Stream<double[]> series =
          kind.equals("plans") ? parsePlans() : Stream.of(parseCurve().alignToDay(day));
      return series.map(this::formatChanges).collect(Collectors.joining("; "));
    }

    private Stream<double[]> parsePlans() {
      var planOptions =
          new CsvPlans.Options(findOption("unit"), findOption("time_zone"), findOption("decimal"));
      PlanSet plans =
          new CsvPlans(new Horizon(day, 0), FollowedPlan.createEmpty(day), 100_000, planOptions)
              .parseSubmission(text.getBytes(StandardCharsets.UTF_8))
              .plans();
      return IntStream.range(0, plans.getPlanCount())
          .mapToObj(index -> Arrays.stream(plans.getWatts(index)).asDoubleStream().toArray());
    }

    private Curve parseCurve() {
      var notation =
          new Notation(
              findOption("time_zone").map(ZoneId::of),
              findOption("decimal").map(DecimalSeparator::parse));
      var selection =
          new CurveSelection(
              findOption("column"),
              findOption("rows")
                  .map(filter -> filter.split("=", 2))
                  .map(pair -> Map.of(pair[0], pair[1]))
                  .orElse(Map.of()));
      if (kind.equals("prices")) {
        return Curve.parsePrices(text, notation, selection);
      }
      Resampling resampling =
          switch (kind) {
            case "upper-limit" -> Resampling.MINIMUM;
            case "lower-limit" -> Resampling.MAXIMUM;
            case "target" -> Resampling.MEAN;
            default -> throw new IllegalArgumentException("unknown kind " + kind);
          };
      return Curve.parseWatts(
          text,
          notation,
          selection,
          findOption("unit").map(SeriesUnit::parse),
          Optional.empty(),
          resampling);
    }

    private Optional<String> findOption(String name) {
      return Stream.of(options.split(" ", -1))
          .filter(option -> option.startsWith(name + "="))
          .map(option -> option.substring(name.length() + 1))
          .findFirst();
    }

    /** Lists the time and the value of each slot that differs from the previous one. */
    private String formatChanges(double[] values) {
      return IntStream.range(0, day.getSlotCount())
          .filter(slot -> slot == 0 || values[slot] != values[slot - 1])
          .mapToObj(
              slot ->
                  LocalTime.ofSecondOfDay((long) slot * day.slotSeconds())
                      + "="
                      + formatValue(values[slot]))
          .collect(Collectors.joining(" "));
    }

    private static String formatValue(double value) {
      return Double.isInfinite(value) ? "none" : Double.toString(value).replaceFirst("\\.0$", "");
    }
  }
}
