package org.treeplan.cli.command;

import java.time.LocalTime;
import java.time.format.DateTimeParseException;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.treeplan.node.ledgerapi.OpenRunBody;
import org.treeplan.node.series.PowerUnit;
import picocli.CommandLine.Option;

/** The picocli mixin for an {@link OpenRunBody.Reduction}. */
final class ReductionOptions {
  /** Excludes 1.500, whose point may separate thousands. */
  private static final Pattern POWER =
      Pattern.compile("(?![1-9]\\d{0,2}\\.\\d{3}(?!\\d))(\\d+(?:\\.\\d+)?)\\s*(\\p{L}+)");

  @Option(
      names = "--reduce",
      paramLabel = "POWER",
      description =
          "Cap the load at this much below the date's result, as in 500kW. Earlier caps stay.")
  private @Nullable String power;

  @Option(names = "--from", paramLabel = "HH:MM", description = "The start of --reduce on DATE.")
  private @Nullable LocalTime from;

  @Option(names = "--to", paramLabel = "HH:MM", description = "The end of --reduce.")
  private @Nullable String to;

  @Option(
      names = "--node",
      paramLabel = "ID",
      description = "The grid node to --reduce (default: all homes).")
  private @Nullable String nodeId;

  OpenRunBody.@Nullable Reduction createReduction() {
    if (power == null && from == null && to == null && nodeId == null) {
      return null;
    }
    if (power == null || from == null || to == null) {
      throw new IllegalArgumentException(
          "--reduce, --from and --to go together, as in --reduce 500kW --from 19:00 --to 21:00");
    }
    return new OpenRunBody.Reduction(parseWatts(power), from, parseEndTime(to), nodeId);
  }

  private static LocalTime parseEndTime(String text) {
    try {
      return text.equals("24:00") ? LocalTime.MIDNIGHT : LocalTime.parse(text);
    } catch (DateTimeParseException e) {
      throw new IllegalArgumentException("--to is '" + text + "', expected a time like 21:00", e);
    }
  }

  private static long parseWatts(String text) {
    Matcher matcher = POWER.matcher(text.strip());
    return Optional.of(matcher)
        .filter(Matcher::matches)
        .map(match -> PowerUnit.parse(match.group(2)))
        .map(unit -> Math.round(Double.parseDouble(matcher.group(1)) * unit.getWatts()))
        .filter(watts -> watts > 0)
        .orElseThrow(
            () ->
                new IllegalArgumentException(
                    "--reduce is '"
                        + text
                        + "', expected a positive power like 1500kW or 1.5MW, without a thousands separator"));
  }
}
