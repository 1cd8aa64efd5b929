package org.treeplan.node.plans;

import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.treeplan.core.calendar.DeliveryDay;
import org.treeplan.protocol.runtime.RefusedException;

/**
 * Parses the timestamps of submitted plans. An instance reads one CSV column from top to bottom.
 */
final class Timestamps {
  private static final Pattern SYNTAX =
      Pattern.compile(
          "(?:(?<first>\\d{1,4})[-./](?<middle>\\d{1,2})[-./](?<last>\\d{1,4})(?:T|,?\\h+))?"
              + "(?<hour>\\d{1,2}):(?<minute>\\d\\d)(?::(?<second>\\d\\d)(?:\\.0+)?)?"
              + "\\h*(?<half>[AP]M)?(?<offset>Z|UTC|[+-]\\d\\d(?::?\\d\\d)?)?");

  private final DeliveryDay day;
  private final Optional<ZoneId> timeZone;
  private final Set<LocalDateTime> seenLocalTimes = new HashSet<>();

  /** {@code timeZone} applies to timestamps without an offset. */
  Timestamps(DeliveryDay day, Optional<ZoneId> timeZone) {
    this.day = day;
    this.timeZone = timeZone;
  }

  /** Parses an ISO 8601 date and time with an offset; a space may replace the {@code T}. */
  static Instant parseInstant(String text) {
    Matcher fields = matchFields(text);
    if (fields.group("offset") == null
        || fields.group("first") == null
        || fields.group("first").length() != 4) {
      throw createSyntaxError(text);
    }
    try {
      return parseIsoDate(fields).atTime(parseTime(fields)).toInstant(parseOffset(fields));
    } catch (DateTimeException e) {
      throw createSyntaxError(text);
    }
  }

  /**
   * Parses a spreadsheet's timestamp. A time without a date is local time on the delivery day. In
   * the hour that a DST transition repeats, the first occurrence of a local time is the earlier.
   */
  Instant parseNext(String text) {
    Matcher fields = matchFields(text);
    boolean hasDate = fields.group("first") != null;
    try {
      LocalDateTime local = (hasDate ? parseDate(fields) : day.date()).atTime(parseTime(fields));
      if (fields.group("offset") != null) {
        return local.toInstant(parseOffset(fields));
      }
      if (hasDate && timeZone.isEmpty()) {
        throw InputErrors.createError(
            InputErrors.quoteText(text)
                + " has no UTC offset; add one, or a parameter such as time_zone="
                + day.timeZone());
      }
      ZoneId zone = timeZone.orElse(day.timeZone());
      List<ZoneOffset> offsets = zone.getRules().getValidOffsets(local);
      if (offsets.isEmpty()) {
        throw InputErrors.createError(
            local
                + " does not exist in "
                + zone
                + "; the day has "
                + day.getSlotCount()
                + " slots");
      }
      if (offsets.size() > 1 && seenLocalTimes.contains(local.plusHours(2))) {
        throw InputErrors.createError(
            local
                + " occurs twice in "
                + zone
                + "; sort the rows by ascending time, or add UTC offsets");
      }
      return local.toInstant(offsets.get(seenLocalTimes.add(local) ? 0 : offsets.size() - 1));
    } catch (DateTimeException e) {
      throw createSyntaxError(text);
    }
  }

  /** Day-first and month-first dates are ambiguous, so only the delivery date is accepted. */
  private LocalDate parseDate(Matcher fields) {
    if (fields.group("first").length() == 4) {
      return parseIsoDate(fields);
    }
    LocalDate date = day.date();
    List<Integer> dayAndMonth = List.of(parseField(fields, "first"), parseField(fields, "middle"));
    int year = parseField(fields, "last");
    if ((year == date.getYear() || year == date.getYear() % 100)
        && (dayAndMonth.equals(List.of(date.getDayOfMonth(), date.getMonthValue()))
            || dayAndMonth.equals(List.of(date.getMonthValue(), date.getDayOfMonth())))) {
      return date;
    }
    throw InputErrors.createError(
        InputErrors.quoteText(fields.group())
            + " is not on "
            + date
            + "; write other dates as YYYY-MM-DD");
  }

  private static Matcher matchFields(String text) {
    Matcher fields = SYNTAX.matcher(text.strip().toUpperCase(Locale.ROOT));
    if (!fields.matches()) {
      throw createSyntaxError(text);
    }
    return fields;
  }

  private static LocalDate parseIsoDate(Matcher fields) {
    return LocalDate.of(
        parseField(fields, "first"), parseField(fields, "middle"), parseField(fields, "last"));
  }

  private static LocalTime parseTime(Matcher fields) {
    int hour = parseField(fields, "hour");
    String half = fields.group("half");
    return LocalTime.of(
        half == null ? hour : hour % 12 + (half.equals("PM") ? 12 : 0),
        parseField(fields, "minute"),
        parseField(fields, "second"));
  }

  private static ZoneOffset parseOffset(Matcher fields) {
    return ZoneOffset.of(fields.group("offset").replace("UTC", "Z"));
  }

  private static int parseField(Matcher fields, String name) {
    return Integer.parseInt(Objects.requireNonNullElse(fields.group(name), "0"));
  }

  private static RefusedException createSyntaxError(String text) {
    return InputErrors.createError(
        InputErrors.quoteText(text)
            + " is not a timestamp with a UTC offset, such as 2027-01-12T00:00:00+01:00");
  }
}
