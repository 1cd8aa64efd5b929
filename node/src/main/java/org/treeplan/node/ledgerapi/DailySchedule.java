package org.treeplan.node.ledgerapi;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.OffsetDateTime;
import java.time.ZoneId;
import java.time.ZonedDateTime;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.treeplan.core.calendar.DeliveryDay;
import org.treeplan.node.http.Json;

/**
 * The local times at which the run for each delivery day takes place on the day before it. A time
 * that a DST transition skips moves forward by the length of the gap; a repeated time means its
 * first occurrence.
 *
 * @param gateClosure null for the middle between {@code startAt} and {@code cutoff}
 * @param amendEvery the interval of {@link RollingAmendments}, or null for none
 */
public record DailySchedule(
    LocalTime openAt,
    LocalTime startAt,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable LocalTime gateClosure,
    LocalTime cutoff,
    @Nullable RunOptions options,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Duration amendEvery) {
  private static final Duration MIN_AMENDMENT_INTERVAL = Duration.ofMinutes(1);
  private static final Duration MAX_AMENDMENT_INTERVAL = Duration.ofDays(1);

  /** The instants of the run for the delivery day {@code date}. */
  public record Occurrence(
      LocalDate date,
      OffsetDateTime openAt,
      OffsetDateTime startAt,
      OffsetDateTime gateClosure,
      OffsetDateTime cutoff) {}

  /**
   * The response of {@code /v1/schedule}. Without a schedule it holds only the calendar.
   *
   * @param problem why the next run cannot open; checked when the schedule is stored and while the
   *     run is overdue
   */
  public record View(
      ZoneId timeZone,
      int slotSeconds,
      @Nullable DailySchedule schedule,
      @Nullable Occurrence nextRun,
      @Nullable String problem) {
    public DeliveryDay createDay(LocalDate date) {
      return new DeliveryDay(date, timeZone, slotSeconds);
    }
  }

  public DailySchedule {
    if (openAt == null
        || startAt == null
        || cutoff == null
        || !openAt.isBefore(startAt)
        || !startAt.isBefore(cutoff)) {
      throw new IllegalArgumentException(
          "open_at, start_at and cutoff are %s, %s and %s, expected three ascending times of day"
              .formatted(openAt, startAt, cutoff));
    }
    if (gateClosure != null && (gateClosure.isBefore(startAt) || !gateClosure.isBefore(cutoff))) {
      throw new IllegalArgumentException(
          "gate_closure is %s, expected a time from start_at %s and before cutoff %s"
              .formatted(gateClosure, startAt, cutoff));
    }
    if (amendEvery != null
        && (amendEvery.compareTo(MIN_AMENDMENT_INTERVAL) < 0
            || amendEvery.compareTo(MAX_AMENDMENT_INTERVAL) > 0)) {
      throw new IllegalArgumentException(
          "amend_every is %s, expected %s to %s"
              .formatted(amendEvery, MIN_AMENDMENT_INTERVAL, MAX_AMENDMENT_INTERVAL));
    }
  }

  /** Creates a schedule with the default gate closure. */
  public DailySchedule(
      LocalTime openAt, LocalTime startAt, LocalTime cutoff, @Nullable RunOptions options) {
    this(openAt, startAt, null, cutoff, options, null);
  }

  public DailySchedule withAmendEvery(Duration interval) {
    return new DailySchedule(openAt, startAt, gateClosure, cutoff, options, interval);
  }

  /** Returns a copy of the options. */
  OpenRunBody createBody() {
    return options == null
        ? new OpenRunBody()
        : Json.MAPPER.convertValue(options, OpenRunBody.class);
  }

  /** Returns a copy of the options, with the slots of {@code day} unless they have their own. */
  OpenRunBody createBody(DeliveryDay day) {
    OpenRunBody body = createBody();
    if (body.slotCount == null || body.slotCount == day.getWallClockSlotCount()) {
      body.slotCount = day.getSlotCount();
      body.alignToDay(day);
    }
    return body;
  }

  /** Returns the first occurrence whose cutoff is after {@code now}. */
  Occurrence findNextOccurrence(Instant now, ZoneId timeZone) {
    LocalDate today = LocalDate.ofInstant(now, timeZone);
    Occurrence occurrence = createOccurrence(today, timeZone);
    return occurrence.cutoff().toInstant().isAfter(now)
        ? occurrence
        : createOccurrence(today.plusDays(1), timeZone);
  }

  Occurrence createOccurrence(LocalDate runDay, ZoneId timeZone) {
    Function<LocalTime, ZonedDateTime> resolveTime = time -> runDay.atTime(time).atZone(timeZone);
    ZonedDateTime end = resolveTime.apply(cutoff);
    ZonedDateTime start =
        keepBefore(resolveTime.apply(startAt), end, Duration.between(startAt, cutoff));
    ZonedDateTime open =
        keepBefore(resolveTime.apply(openAt), start, Duration.between(openAt, startAt));
    ZonedDateTime gate =
        gateClosure == null
            ? start.plus(Duration.between(start, end).dividedBy(2))
            : keepBefore(
                resolveTime.apply(gateClosure), end, Duration.between(gateClosure, cutoff));
    return new Occurrence(
        runDay.plusDays(1),
        open.toOffsetDateTime(),
        start.toOffsetDateTime(),
        (gate.isBefore(start) ? start : gate).toOffsetDateTime(),
        end.toOffsetDateTime());
  }

  /**
   * Restores the nominal {@code interval} if a DST gap has moved {@code time} past its successor.
   */
  private static ZonedDateTime keepBefore(
      ZonedDateTime time, ZonedDateTime successor, Duration interval) {
    return time.isBefore(successor) ? time : successor.minus(interval);
  }
}
