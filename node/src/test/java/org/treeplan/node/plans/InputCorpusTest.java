package org.treeplan.node.plans;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalTime;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvFileSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.treeplan.core.calendar.DeliveryDay;
import org.treeplan.core.calendar.Horizon;
import org.treeplan.core.plan.PlanSet;
import org.treeplan.node.series.Curve;
import org.treeplan.node.series.CurveSelection;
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
  void readsDeclaredPlansThatAreNamedLikePhases() {
    String text =
        IntStream.range(0, 24)
            .mapToObj(hour -> "%02d:00,%d,%d\n".formatted(hour, hour < 8 ? 1 : 0, hour < 2 ? 4 : 0))
            .collect(Collectors.joining("", "time,L1 charging (kW),L2 charging (kW)\n", ""));
    assertThat(
            new Input(text, "plans", TestDays.createDay("2027-02-17"), "columns=plans")
                .summarizeValues())
        .isEqualTo("00:00=1000 08:00=0; 00:00=4000 02:00=0");
  }

  @Test
  void readsALimitBesideAnInformativeFlagWithAllRows() {
    String text = "from,to,limit (kW),reviewed\n08:00,09:00,120,0\n17:00,20:00,150,1\n";
    var input =
        new Input(
            text, "upper-limit", TestDays.createDay("2027-02-17"), "column=limit all_rows=true");
    assertThat(input.summarizeValues())
        .isEqualTo("00:00=none 08:00=120000 09:00=none 17:00=150000 20:00=none");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "from,to,limit (A)\n17:00,20:00,250",
        "from,to,limit [%]\n17:00,20:00,250",
        "from,to,limit (hp)\n17:00,20:00,250",
        "from,to,limit_A\n17:00,20:00,250",
        "from,to,Ampere\n17:00,20:00,250",
        "from,to,limit\n,,A\n17:00,20:00,250",
        "from,to,limit,unit\n17:00,20:00,250,A",
        "Limits in A\nfrom,to,limit\n17:00,20:00,250",
        "from,to,limit (kW per phase)\n17:00,20:00,250",
        "from,to,limit (kW/phase)\n17:00,20:00,250",
        "from,to,limit per home (kW)\n17:00,20:00,250",
        "from,to,per-phase limit\n17:00,20:00,250",
        "Limiet per fase\nfrom,to,limit (kW)\n17:00,20:00,250"
      })
  void refusesAnotherUnitDespiteTheRequestedOne(String text) {
    var input = new Input(text, "upper-limit", TestDays.createDay("2027-02-17"), "unit=kW");
    assertThatThrownBy(input::summarizeValues)
        .isInstanceOf(RefusedException.class)
        .hasMessageMatching(".*(unit|0 power columns).*");
  }

  @ParameterizedTest
  @ValueSource(strings = {"Ablesezeitpunkt", "koniec", "interval close"})
  void requiresTheStepBoundaryForAnUnknownTimeHeader(String header) {
    DeliveryDay day = TestDays.createDay("2027-02-17");
    String text =
        IntStream.range(0, 48)
            .mapToObj(hour -> day.getStart().plusSeconds(3600L * hour) + (hour == 18 ? ",7" : ",1"))
            .collect(Collectors.joining("\n", header + ",load (kW)\n", ""));
    for (String kind : List.of("plans", "target")) {
      assertThatThrownBy(new Input(text, kind, day, "-")::summarizeValues)
          .hasMessageContaining("--timestamps");
      assertThat(new Input(text, kind, day, "timestamps=start").summarizeValues())
          .isEqualTo("00:00=1000 18:00=7000 19:00=1000");
      assertThat(new Input(text, kind, day, "timestamps=end").summarizeValues())
          .isEqualTo("00:00=1000 17:00=7000 18:00=1000");
    }
  }

  @Test
  void readsRowsFromMidnightBelowAnyTimeHeader() {
    String text = "Heure,load (kW)\n" + TestDays.joinItems(24, "\n", hour -> hour + ":00,1");
    assertThat(new Input(text, "plans", TestDays.createDay("2027-02-17"), "-").summarizeValues())
        .isEqualTo("00:00=1000");
  }

  @Test
  void appliesNoFileToTheDateWithDayAndMonthSwapped() {
    String text = "from,to,limit (kW)\n03/04/2027 17:00,03/04/2027 20:00,150";
    var input = new Input(text, "upper-limit", TestDays.createDay("2027-03-04"), "-");
    assertThatThrownBy(input::summarizeValues).hasMessageContaining("--date-order");
  }

  @ParameterizedTest
  @ValueSource(strings = {"Date,2027-02-16 14:00", "Plan for 16.02.2027", "16 February 2027"})
  void readsUndatedRowsBelowAnotherDateOnlyIfTheTitleIsIgnored(String title) {
    String text = title + "\ntime,kW\n" + TestDays.joinItems(24, "\n", hour -> hour + ":00,1");
    DeliveryDay day = TestDays.createDay("2027-02-17");
    for (String kind : List.of("plans", "target")) {
      assertThatThrownBy(new Input(text, kind, day, "-")::summarizeValues)
          .hasMessageContaining("--ignore-title");
      assertThat(new Input(text, kind, day, "title=ignore").summarizeValues())
          .isEqualTo("00:00=1000");
      assertThat(new Input(text.replaceFirst("16", "17"), kind, day, "-").summarizeValues())
          .isEqualTo("00:00=1000");
    }
  }

  private record Input(String text, String kind, DeliveryDay day, String options) {
    String summarizeValues() {
      Stream<double[]> series =
          kind.equals("plans") ? parsePlans() : Stream.of(parseCurve().alignToHorizon(day));
      return series.map(this::formatChanges).collect(Collectors.joining("; "));
    }

    private Stream<double[]> parsePlans() {
      var planOptions = CsvOptions.parse(name -> findOption(name).orElse(null));
      PlanSet plans =
          new CsvPlans(new Horizon(day, 0), FollowedPlan.createEmpty(day), 100_000, planOptions)
              .parseSubmission(text.getBytes(StandardCharsets.UTF_8))
              .plans();
      return IntStream.range(0, plans.getPlanCount())
          .mapToObj(index -> Arrays.stream(plans.getWatts(index)).asDoubleStream().toArray());
    }

    private Curve parseCurve() {
      Notation stated = CsvOptions.parse(name -> findOption(name).orElse(null)).notation();
      var notation =
          new Notation(
              stated.timeZone(),
              stated.decimal(),
              stated.dateOrder(),
              stated.stepBoundary(),
              stated.ignoresTitle(),
              findOption("all_rows").isPresent());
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
