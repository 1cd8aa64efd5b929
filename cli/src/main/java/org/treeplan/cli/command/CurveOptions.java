package org.treeplan.cli.command;

import java.io.IOException;
import java.nio.file.Path;
import java.time.ZoneId;
import java.util.Arrays;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.treeplan.core.cost.Objective;
import org.treeplan.node.ledgerapi.DailyInputs;
import org.treeplan.node.series.Curve;
import org.treeplan.node.series.DecimalSeparator;
import org.treeplan.node.series.InputErrors;
import org.treeplan.node.series.InputText;
import org.treeplan.node.series.Notation;
import org.treeplan.node.series.Resampling;
import org.treeplan.node.series.SeriesUnit;
import picocli.CommandLine.Option;

/** The options that name the files of prices, a target and limits, and say how to read them. */
final class CurveOptions {
  private static final String COLUMN_DESCRIPTION =
      "Part of its column's header, if it has several.";

  @Option(
      names = "--target",
      paramLabel = "FILE",
      description = "Target of the total per slot, for target, rss, rmse and xcorr.")
  private @Nullable Path targetFile;

  @Option(names = "--target-column", paramLabel = "NAME", description = COLUMN_DESCRIPTION)
  private @Nullable String targetColumn;

  @Option(
      names = "--prices",
      paramLabel = "FILE",
      description = "Price per slot, for --cost price.")
  private @Nullable Path priceFile;

  @Option(names = "--prices-column", paramLabel = "NAME", description = COLUMN_DESCRIPTION)
  private @Nullable String priceColumn;

  @Option(
      names = "--lower-limit",
      paramLabel = "FILE",
      description = "Lowest total per slot; a blank sets no limit.")
  private @Nullable Path lowerLimitFile;

  @Option(names = "--lower-limit-column", paramLabel = "NAME", description = COLUMN_DESCRIPTION)
  private @Nullable String lowerLimitColumn;

  @Option(
      names = "--upper-limit",
      paramLabel = "FILE",
      description = "Highest total per slot; a blank sets no limit.")
  private @Nullable Path upperLimitFile;

  @Option(names = "--upper-limit-column", paramLabel = "NAME", description = COLUMN_DESCRIPTION)
  private @Nullable String upperLimitColumn;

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

  /** The units are those of {@link Curve#parseWatts}; {@code alignCurve} yields a run's slots. */
  void applyTo(
      DailyInputs options,
      Optional<SeriesUnit> requestedUnit,
      Optional<SeriesUnit> defaultUnit,
      Function<Curve, double[]> alignCurve)
      throws IOException {
    var notation = new Notation(Optional.ofNullable(timeZone), Optional.ofNullable(decimal));
    var reader = new CurveReader(notation, requestedUnit, defaultUnit, alignCurve);
    options.prices = priceFile == null ? null : reader.readPrices(priceFile, priceColumn);
    options.targetWatts = reader.readWatts(targetFile, targetColumn, Resampling.MEAN);
    options.lowerLimitWatts =
        reader.readWatts(lowerLimitFile, lowerLimitColumn, Resampling.MAXIMUM);
    options.upperLimitWatts =
        reader.readWatts(upperLimitFile, upperLimitColumn, Resampling.MINIMUM);
  }

  private record CurveReader(
      Notation notation,
      Optional<SeriesUnit> requestedUnit,
      Optional<SeriesUnit> defaultUnit,
      Function<Curve, double[]> alignCurve) {

    double[] readPrices(Path file, @Nullable String column) throws IOException {
      return readValues(
          file, text -> Curve.parsePrices(text, notation, Optional.ofNullable(column)));
    }

    long @Nullable [] readWatts(@Nullable Path file, @Nullable String column, Resampling resampling)
        throws IOException {
      if (file == null) {
        return null;
      }
      Optional<String> name = Optional.ofNullable(column);
      double[] watts =
          readValues(
              file,
              text ->
                  Curve.parseWatts(text, notation, name, requestedUnit, defaultUnit, resampling));
      return Arrays.stream(watts).mapToLong(CurveReader::roundWatts).toArray();
    }

    private double[] readValues(Path file, Function<String, Curve> parseCurve) throws IOException {
      String text = InputText.readFile(file);
      return InputErrors.parseAt(file.toString(), () -> alignCurve.apply(parseCurve.apply(text)));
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
