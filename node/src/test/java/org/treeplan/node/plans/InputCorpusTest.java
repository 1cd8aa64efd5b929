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
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvFileSource;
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
