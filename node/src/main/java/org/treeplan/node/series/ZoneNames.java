package org.treeplan.node.series;

import java.text.DateFormatSymbols;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.treeplan.core.calendar.DeliveryDay;

/** Finds the time zones that a text names, by the JDK's zone database. */
final class ZoneNames {
  /** UTC may be joined to one other word, as in "HourUTC", but not be inside one, as in "Dutch". */
  private static final Pattern UTC =
      Pattern.compile(
          "(?i)(?:(?<!\\p{L})(?:UTC|GMT)|(?:UTC|GMT)(?!\\p{L})|(?-i:(?<=\\p{Ll})(?:UTC|Utc|GMT)))"
              + "(?:\\h*(?<sign>[-+\u2212\u2013])\\h*(?<hours>\\d\\d?)(?::?(?<minutes>\\d\\d))?(?<rest>[.,:]?\\d)?)?");

  private static final Pattern CENTRAL_EUROPE =
      Pattern.compile("(?i)(?<!\\p{L})(CES?T|MES?Z)(?!\\p{L})");
  private static final Pattern REGION = Pattern.compile("[A-Z][A-Za-z]+(/[A-Z][A-Za-z_-]+){1,2}");

  /** Excludes the Dutch TOT, and words of two letters but for the zones of the United States. */
  private static final Pattern ABBREVIATION =
      Pattern.compile("(?<!\\p{Lu})(?!GMT|TOT)([A-Z]{2,3}T|[ECMP]T|MSK)(?!\\p{L}|\\d+[HMS])");

  private ZoneNames() {}

  /**
   * Returns the zone that {@code text} identifies. Markets write CET for summer time too. Other
   * abbreviations, and "GMT/BST", identify none.
   */
  static Optional<ZoneId> findZone(String text) {
    Matcher utc = UTC.matcher(text);
    Matcher centralEurope = CENTRAL_EUROPE.matcher(text);
    boolean hasUtc = utc.find();
    Optional<ZoneId> region = findRegion(text);
    if (region.isPresent()) {
      return region;
    }
    if (centralEurope.find() && (!hasUtc || centralEurope.start() < utc.start())) {
      return Optional.of(ZoneId.of("CET"));
    }
    if (hasUtc && utc.group("sign") != null) {
      return Optional.of(parseOffset(utc));
    }
    return hasUtc && streamAbbreviations(text).findAny().isEmpty()
        ? Optional.of(ZoneId.of("UTC"))
        : Optional.empty();
  }

  /** Returns the first IANA zone in {@code text}, such as Europe/Helsinki. */
  static Optional<ZoneId> findRegion(String text) {
    return REGION
        .matcher(text)
        .results()
        .map(MatchResult::group)
        .filter(name -> ZoneId.getAvailableZoneIds().contains(name))
        .findFirst()
        .map(ZoneId::of);
  }

  /**
   * Returns an abbreviation in {@code text} that may denote another offset than that of {@code
   * day}.
   */
  static Optional<String> findForeignAbbreviation(String text, DeliveryDay day) {
    return streamAbbreviations(text)
        .filter(
            name -> {
              List<ZoneId> zones = listZones(name);
              return !zones.contains(day.timeZone())
                  && zones.stream().anyMatch(zone -> isForeignZone(zone, day));
            })
        .findFirst();
  }

  static boolean isForeignZone(ZoneId zone, DeliveryDay day) {
    return !day.date().atStartOfDay(zone).toInstant().equals(day.getStart());
  }

  private static Stream<String> streamAbbreviations(String text) {
    return ABBREVIATION
        .matcher(text)
        .results()
        .map(MatchResult::group)
        .distinct()
        .filter(name -> !listZones(name).isEmpty());
  }

  private static List<ZoneId> listZones(String abbreviation) {
    return Arrays.stream(DateFormatSymbols.getInstance(Locale.US).getZoneStrings())
        .filter(names -> Arrays.asList(names).subList(1, names.length).contains(abbreviation))
        .map(names -> names[0])
        .filter(ZoneId.getAvailableZoneIds()::contains)
        .map(ZoneId::of)
        .toList();
  }

  private static ZoneId parseOffset(Matcher utc) {
    int sign = utc.group("sign").equals("+") ? 1 : -1;
    int hours = Integer.parseInt(utc.group("hours"));
    int minutes = Integer.parseInt(Objects.requireNonNullElse(utc.group("minutes"), "0"));
    if (utc.group("rest") != null || hours > 17 || minutes > 59) {
      throw InputErrors.createError(
          "the header's time zone "
              + utc.group()
              + " is invalid, expected an offset such as UTC+05:30");
    }
    return ZoneId.ofOffset("UTC", ZoneOffset.ofHoursMinutes(sign * hours, sign * minutes));
  }
}
