package org.treeplan.node.series;

import java.time.DateTimeException;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.treeplan.protocol.runtime.RefusedException;

/**
 * A time of day as a file spells it.
 *
 * @param date unparsed, because only the whole column shows the order of day and month
 * @param time since midnight on the wall clock, at most 24 hours
 */
public record Timestamp(Optional<String> date, Duration time, Optional<ZoneOffset> offset) {
  static final Pattern DATE = Pattern.compile("\\d{1,4}[-./]\\d{1,2}[-./]\\d{1,4}");

  private static final Pattern SYNTAX =
      Pattern.compile(
          "(?i)(?:(?<date>"
              + DATE
              + ")(?:T|,?\\h{1,4}))?(?<hour>\\d{1,2}):(?<minute>\\d\\d)"
              + "(?::(?<second>\\d\\d)(?:\\.0{1,9})?)?\\h?(?<half>[AP]M)?"
              + "\\h?\\(?(?<offset>Z|UTC|GMT|CES?T|(?:UTC|GMT)?[+-]\\d\\d?(?::?\\d\\d)?)?\\)?");

  /** Parses an ISO 8601 date and time with an offset; a space may replace the {@code T}. */
  public static Instant parseInstant(String text) {
    Timestamp timestamp = parse(text.strip());
    if (timestamp.offset.isEmpty() || timestamp.date.filter(DateOrder::isYearFirst).isEmpty()) {
      throw InputErrors.createError(
          InputErrors.quoteText(text)
              + " is not a timestamp with a UTC offset, such as 2027-01-12T00:00:00+01:00");
    }
    return DateOrder.DMY
        .parseDate(timestamp.date.get())
        .orElseThrow(() -> createSyntaxError(text))
        .atStartOfDay()
        .plus(timestamp.time)
        .toInstant(timestamp.offset.get());
  }

  static boolean isTimestamp(String text) {
    return SYNTAX.matcher(text).matches();
  }

  static boolean hasAmPm(String text) {
    Matcher fields = SYNTAX.matcher(text);
    return fields.matches() && fields.group("half") != null;
  }

  static Timestamp parse(String text) {
    Matcher fields = SYNTAX.matcher(text.toUpperCase(Locale.ROOT));
    if (!fields.matches()) {
      throw createSyntaxError(text);
    }
    try {
      return new Timestamp(
          Optional.ofNullable(fields.group("date")),
          parseTime(fields),
          Optional.ofNullable(fields.group("offset")).map(Timestamp::parseOffset));
    } catch (DateTimeException e) {
      throw createSyntaxError(text);
    }
  }

  LocalDateTime toLocalDateTime(DateOrder order, LocalDate defaultDate) {
    return date.flatMap(order::parseDate).orElse(defaultDate).atStartOfDay().plus(time);
  }

  private static Duration parseTime(Matcher fields) {
    int hour = Integer.parseInt(fields.group("hour"));
    int minute = Integer.parseInt(fields.group("minute"));
    int second = Integer.parseInt(Objects.requireNonNullElse(fields.group("second"), "0"));
    String half = fields.group("half");
    if (half != null) {
      hour = hour % 12 + (half.equals("PM") ? 12 : 0);
    }
    return hour == 24 && minute == 0 && second == 0
        ? Duration.ofDays(1)
        : Duration.between(LocalTime.MIDNIGHT, LocalTime.of(hour, minute, second));
  }

  private static ZoneOffset parseOffset(String text) {
    return switch (text) {
      case "UTC", "GMT" -> ZoneOffset.UTC;
      case "CET" -> ZoneOffset.ofHours(1);
      case "CEST" -> ZoneOffset.ofHours(2);
      default -> ZoneOffset.of(text.replaceFirst("UTC|GMT", ""));
    };
  }

  private static RefusedException createSyntaxError(String text) {
    return InputErrors.createError(
        InputErrors.quoteText(text) + " is not a timestamp, such as 2027-01-12T00:00:00+01:00");
  }
}
