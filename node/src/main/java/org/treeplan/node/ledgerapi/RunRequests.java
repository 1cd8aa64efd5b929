package org.treeplan.node.ledgerapi;

import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.ThreadLocalRandom;
import org.treeplan.core.calendar.DeliveryDay;
import org.treeplan.core.calendar.StandardProfile;
import org.treeplan.core.optimize.SearchSettings;
import org.treeplan.node.config.ClusterConfig;
import org.treeplan.protocol.run.RunRequest;
import org.treeplan.protocol.runtime.RefusedException;
import org.treeplan.protocol.runtime.RefusedException.Reason;

/** Validates an {@link OpenRunBody} and completes it with the calendar and the defaults. */
final class RunRequests {
  private static final long MAX_JOIN_WAIT_MILLIS = Duration.ofSeconds(30).toMillis();
  private static final long OPTIMIZATION_WINDOW_MILLIS = Duration.ofMinutes(30).toMillis();
  private static final int SECONDS_PER_DAY = 86_400;

  /** A mistyped cutoff would otherwise hold one of the ledger's few unfinished runs for years. */
  private static final Duration MAX_RUN_DURATION = Duration.ofDays(31);

  private RunRequests() {}

  static long deriveNonce(String idempotencyKey) {
    return UUID.nameUUIDFromBytes(idempotencyKey.getBytes(StandardCharsets.UTF_8))
        .getLeastSignificantBits();
  }

  /** Returns when homes that are online have had time to join a run that opens {@code now}. */
  static Instant computeJoinDeadline(Instant now, Instant cutoff) {
    return now.plusMillis(
        Math.min(MAX_JOIN_WAIT_MILLIS, Duration.between(now, cutoff).toMillis() / 4));
  }

  /** Throws an {@code INVALID} refusal that names the field of {@code body} that is wrong. */
  static RunRequest createRequest(
      OpenRunBody body, long nonce, ClusterConfig cluster, Instant now) {
    try {
      if (body.date == null || body.cutoff == null) {
        throw new IllegalArgumentException(
            (body.date == null ? "date" : "cutoff") + ": required field is missing");
      }
      if (body.date.getYear() < 1970 || body.date.getYear() > 9999) {
        throw new IllegalArgumentException(
            "date is " + body.date + ", expected a year from 1970 to 9999");
      }
      Instant cutoff = body.cutoff.toInstant();
      if (cutoff.isBefore(Instant.EPOCH) || cutoff.isAfter(now.plus(MAX_RUN_DURATION))) {
        throw new IllegalArgumentException(
            "cutoff is "
                + body.cutoff
                + ", expected an instant in the next "
                + MAX_RUN_DURATION.toDays()
                + " days");
      }
      DeliveryDay day = new DeliveryDay(body.date, cluster.timeZone(), cluster.slotSeconds());
      int slotCount = Objects.requireNonNullElse(body.slotCount, day.getSlotCount());
      boolean followsCalendar = slotCount == day.getSlotCount();
      SearchSettings search = body.createSearchSettings();
      search.objective().validate(slotCount);
      return new RunRequest(
          nonce,
          body.date.toString(),
          cluster.timeZone().getId(),
          day.getStart().toEpochMilli(),
          followsCalendar ? day.slotSeconds() : SECONDS_PER_DAY / slotCount,
          followsCalendar
              ? StandardProfile.createShape(day)
              : StandardProfile.createShape(slotCount),
          selectStartAt(body, now, cutoff).toEpochMilli(),
          cutoff.toEpochMilli(),
          body.finalize == OpenRunBody.Finalization.CONVERGED,
          body.createTreeSettings(ThreadLocalRandom.current().nextInt(Integer.MAX_VALUE)),
          search);
    } catch (IllegalArgumentException e) {
      throw new RefusedException(Reason.INVALID, String.valueOf(e.getMessage()));
    }
  }

  private static Instant selectStartAt(OpenRunBody body, Instant now, Instant cutoff) {
    if (body.startAt != null) {
      if (!body.startAt.toInstant().isBefore(cutoff)) {
        throw new IllegalArgumentException(
            "start_at " + body.startAt + " is not before cutoff " + body.cutoff);
      }
      return selectLater(now, body.startAt.toInstant());
    }
    Instant joinDeadline = computeJoinDeadline(now, cutoff);
    return body.finalize == OpenRunBody.Finalization.CONVERGED
        ? joinDeadline
        : selectLater(joinDeadline, cutoff.minusMillis(OPTIMIZATION_WINDOW_MILLIS));
  }

  static Instant selectLater(Instant first, Instant second) {
    return first.isAfter(second) ? first : second;
  }
}
