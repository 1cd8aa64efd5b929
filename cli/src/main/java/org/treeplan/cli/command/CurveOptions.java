package org.treeplan.cli.command;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.ZoneId;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.treeplan.core.cost.Objective;
import org.treeplan.node.ledgerapi.DailyInputs;
import org.treeplan.node.series.Curve;
import org.treeplan.node.series.CurveSelection;
import org.treeplan.node.series.DateOrder;
import org.treeplan.node.series.DecimalSeparator;
import org.treeplan.node.series.InputErrors;
import org.treeplan.node.series.InputText;
import org.treeplan.node.series.Notation;
import org.treeplan.node.series.Resampling;
import org.treeplan.node.series.SeriesUnit;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The options that name the files of prices, a target and limits, and say how to read them. */
final class CurveOptions {
  static final String COLUMN_DESCRIPTION = "Part of its column's header, if it has several.";
  static final String ROWS_LABEL = "COLUMN=VALUE";
  static final String ROWS_DESCRIPTION = "Read only its rows with this cell. Repeatable.";

  @Spec private CommandSpec spec = CommandSpec.create();

  @Option(
      names = "--target",
      paramLabel = "FILE",
      description = "Target of the total per slot, for target, rss, rmse and xcorr.")
  private @Nullable Path targetFile;

  @Option(names = "--target-column", paramLabel = "NAME", description = COLUMN_DESCRIPTION)
  private @Nullable String targetColumn;

  @Option(names = "--target-rows", paramLabel = ROWS_LABEL, description = ROWS_DESCRIPTION)
  private Map<String, String> targetRows = new LinkedHashMap<>();

  @Option(
      names = "--prices",
      paramLabel = "FILE",
      description = "Price per slot, for --cost price.")
  private @Nullable Path priceFile;

  @Option(names = "--prices-column", paramLabel = "NAME", description = COLUMN_DESCRIPTION)
  private @Nullable String priceColumn;

  @Option(names = "--prices-rows", paramLabel = ROWS_LABEL, description = ROWS_DESCRIPTION)
  private Map<String, String> priceRows = new LinkedHashMap<>();

  @Option(
      names = "--lower-limit",
      paramLabel = "FILE",
      description = "Lowest total per slot, or an export limit; a blank sets no limit.")
  private @Nullable Path lowerLimitFile;

  @Option(names = "--lower-limit-column", paramLabel = "NAME", description = COLUMN_DESCRIPTION)
  private @Nullable String lowerLimitColumn;

  @Option(names = "--lower-limit-rows", paramLabel = ROWS_LABEL, description = ROWS_DESCRIPTION)
  private Map<String, String> lowerLimitRows = new LinkedHashMap<>();

  @Option(
      names = "--upper-limit",
      paramLabel = "FILE",
      description = "Highest total per slot; a blank sets no limit.")
  private @Nullable Path upperLimitFile;

  @Option(names = "--upper-limit-column", paramLabel = "NAME", description = COLUMN_DESCRIPTION)
  private @Nullable String upperLimitColumn;

  @Option(names = "--upper-limit-rows", paramLabel = ROWS_LABEL, description = ROWS_DESCRIPTION)
  private Map<String, String> upperLimitRows = new LinkedHashMap<>();

  @Option(
      names = "--decimal",
      paramLabel = "point|comma",
      description = "Decimal separator of the CSV files, if values such as 1.250 are ambiguous.")
  private @Nullable DecimalSeparator decimal;

  @Option(
      names = "--curve-time-zone",
      paramLabel = "ZONE",
      description = "Time zone of their timestamps, if they state none (default: the ledger's).")
  private @Nullable ZoneId timeZone;

  @Option(
      names = "--date-order",
      paramLabel = "dmy|mdy",
      description = "Order of day and month, if dates such as 03/04/2027 are ambiguous.")
  private @Nullable DateOrder dateOrder;

  @Option(
      names = "--timestamps",
      paramLabel = "start|end",
      description =
          "Whether a time is the start or the end of its step, if its header names neither.")
  private Notation.@Nullable StepBoundary stepBoundary;

  @Option(
      names = "--ignore-title",
      description =
          "Skip the text above the header, even if it names another date, zone, unit or direction.")
  private boolean ignoresTitle;

  @Option(
      names = "--all-rows",
      description = "Apply each row of a limit, whatever its other columns say.")
  private boolean appliesAllRows;

  /** The units are those of {@link Curve#parseWatts}. */
  void applyTo(
      DailyInputs options,
      Optional<SeriesUnit> requestedUnit,
      Optional<SeriesUnit> defaultUnit,
      CurveAligner aligner)
      throws IOException {
    applyTo(
        options,
        createReader(
            requestedUnit,
            defaultUnit,
            aligner,
            UnaryOperator.identity(),
            curve -> curve.requirePowerLimit("")));
  }

  /** {@code expandName} rewrites the names of the files, the columns and the rows. */
  CurveReader createReader(
      Optional<SeriesUnit> requestedUnit,
      Optional<SeriesUnit> defaultUnit,
      CurveAligner aligner,
      UnaryOperator<String> expandName,
      UnaryOperator<Curve> validateScope) {
    var notation =
        new Notation(
            Optional.ofNullable(timeZone),
            Optional.ofNullable(decimal),
            Optional.ofNullable(dateOrder),
            Optional.ofNullable(stepBoundary),
            ignoresTitle,
            appliesAllRows);
    return new CurveReader(
        notation,
        requestedUnit,
        defaultUnit,
        aligner,
        expandName,
        validateScope,
        spec.commandLine().getErr());
  }

  void applyTo(DailyInputs options, CurveReader reader) throws IOException {
    options.prices =
        reader.readPrices(
            priceFile, createSelection("--prices", priceFile, priceColumn, priceRows));
    options.targetWatts =
        reader.readWatts(
            targetFile,
            createSelection("--target", targetFile, targetColumn, targetRows),
            Resampling.MEAN);
    options.lowerLimitWatts =
        reader.readWatts(
            lowerLimitFile,
            createSelection("--lower-limit", lowerLimitFile, lowerLimitColumn, lowerLimitRows),
            Resampling.MAXIMUM);
    options.upperLimitWatts =
        reader.readWatts(
            upperLimitFile,
            createSelection("--upper-limit", upperLimitFile, upperLimitColumn, upperLimitRows),
            Resampling.MINIMUM);
  }

  static CurveSelection createSelection(
      String option, @Nullable Path file, @Nullable String column, Map<String, String> rows) {
    if (file == null && (column != null || !rows.isEmpty())) {
      throw new IllegalArgumentException(
          option + (column == null ? "-rows" : "-column") + " requires " + option);
    }
    return new CurveSelection(Optional.ofNullable(column), rows);
  }

  record CurveReader(
      Notation notation,
      Optional<SeriesUnit> requestedUnit,
      Optional<SeriesUnit> defaultUnit,
      CurveAligner aligner,
      UnaryOperator<String> expandName,
      UnaryOperator<Curve> validateScope,
      PrintWriter errorOutput) {

    double @Nullable [] readPrices(@Nullable Path file, CurveSelection selection)
        throws IOException {
      return file == null
          ? null
          : readValues(file, text -> Curve.parsePrices(text, notation, selection));
    }

    long @Nullable [] readWatts(
        @Nullable Path file, CurveSelection selection, Resampling resampling) throws IOException {
      return readWatts(file, selection, resampling, UnaryOperator.identity());
    }

    long @Nullable [] readWatts(
        @Nullable Path file,
        CurveSelection selection,
        Resampling resampling,
        UnaryOperator<Curve> validateCurve)
        throws IOException {
      if (file == null) {
        return null;
      }
      double[] watts =
          readValues(
              file,
              text ->
                  validateCurve.apply(
                      Curve.parseWatts(
                          text,
                          notation,
                          expandSelection(selection),
                          requestedUnit,
                          defaultUnit,
                          resampling)));
      return Arrays.stream(watts).mapToLong(CurveReader::roundWatts).toArray();
    }

    private double[] readValues(Path pattern, Function<String, Curve> parseCurve)
        throws IOException {
      Path file = Path.of(expandName.apply(pattern.toString()));
      String text = InputText.readFile(file);
      return InputErrors.parseAt(
          file.toString(),
          () -> {
            Curve curve = validateScope.apply(parseCurve.apply(text));
            double[] values = aligner.alignCurve(curve);
            Stream.of(
                    curve.describeUnreadColumns(),
                    curve.describeBlankLimits(),
                    aligner.describeUnusedRows(curve))
                .flatMap(Optional::stream)
                .forEach(note -> errorOutput.printf("treeplan: %s: %s%n", file, note));
            return values;
          });
    }

    private CurveSelection expandSelection(CurveSelection selection) {
      Map<String, String> rows = new LinkedHashMap<>(selection.rowValues());
      rows.replaceAll((column, value) -> expandName.apply(value));
      return new CurveSelection(selection.columnName().map(expandName), rows);
    }

    /** An infinite limit becomes the largest that the ledger accepts, which no total reaches. */
    private static long roundWatts(double watts) {
      return Double.isInfinite(watts)
          ? (long) Math.signum(watts) * Objective.MAX_CURVE_VALUE
          : (long) Math.rint(watts);
    }
  }

  @Nullable DecimalSeparator getDecimal() {
    return decimal;
  }
}
