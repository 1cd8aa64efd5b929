package org.treeplan.node.ocpp;

import eu.chargetime.ocpp.model.core.ChargePointStatus;
import eu.chargetime.ocpp.model.core.Reason;
import java.time.Duration;
import java.time.Instant;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.treeplan.node.devices.TimeRange;

/**
 * Derives a connector's transactions and its car's presence from the charger's messages.
 *
 * <p>After a silence, a charger sends its current status and its queued starts and stops, in either
 * order. So starts and stops apply at their timestamps, and the status applies after them. Whatever
 * ends a transaction without a usable time dates from the start of the silence, or later if the
 * meter proves it. That can plan energy twice but never loses any. See
 * journal/2380-charger-reconciliation.md.
 */
final class ConnectorTracker {
  /** A car that is back sooner has not been driven. */
  static final Duration MAX_REPLUG_DELAY = Duration.ofMinutes(30);

  /** Covers the drift of a charger's clock between two heartbeats. */
  private static final Duration MAX_CLOCK_ERROR = Duration.ofMinutes(2);

  /** The library's pings detect a dead connection sooner. */
  private static final Duration MAX_DETECTION_DELAY = Duration.ofMinutes(3);

  /** A later message of a connection is live, whatever the charger's clock says. */
  static final Duration MAX_QUEUE_DELAY = Duration.ofMinutes(5);

  /** Separates the messages that describe one change from those of the next. */
  private static final Duration QUIET_PERIOD = Duration.ofSeconds(1);

  /** A charger need not repeat an unchanged status, and finds a cable only after it has booted. */
  private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(30);

  private final ChargerRecord state;
  private final DeliveryHistory history;
  private boolean isConnected;
  private Instant connectionTime = Instant.EPOCH;
  private Instant silenceStart;
  private Instant messageTime = Instant.EPOCH;
  private boolean hasBooted;

  /** The latest status of this connection. */
  private @Nullable ChargePointStatus status;

  /** Whether the messages about the last silence have yet to be completed by the status. */
  private boolean isCatchingUp = true;

  /** A queued stop after which the car may have left. */
  private @Nullable Instant queuedStopTime;

  private boolean hasStoppedAtZero;

  /** Whether this process has seen a boot or a start. */
  private boolean hasSeenInterruption;

  /** The latest reading of a clock that the ledger has not confirmed. */
  private @Nullable Instant unconfirmedTime;

  /** Covers the steps of that clock, which count once the ledger has confirmed the time. */
  private @Nullable TimeRange skippedRange;

  ConnectorTracker(ChargerRecord state) {
    this.state = state;
    history = new DeliveryHistory(state);
    silenceStart = state.contactTime;
  }

  /**
   * A host that boots with a stale clock dates the transactions too early. The time that the
   * correction skips then precedes them, and may have been a power loss.
   */
  void recordClock(Instant now, boolean isConfirmed) {
    Instant previous = unconfirmedTime;
    if (previous != null && now.isAfter(previous.plus(MAX_CLOCK_ERROR)) && hasSeenInterruption) {
      skippedRange = new TimeRange(skippedRange == null ? previous : skippedRange.start(), now);
    }
    if (isConfirmed && skippedRange != null) {
      state.openStart = null;
      history.recordGap(skippedRange);
      skippedRange = null;
    }
    unconfirmedTime = isConfirmed ? null : now;
  }

  void recordConnection(Instant now, boolean isBoot) {
    hasSeenInterruption |= isBoot;
    hasBooted = isBoot || (hasBooted && isCatchingUp);
    silenceStart = TimeRange.findEarlier(state.contactTime, now);
    connectionTime = now;
    messageTime = now;
    status = null;
    isConnected = true;
    isCatchingUp = true;
  }

  void recordDisconnection() {
    isConnected = false;
  }

  void recordStatus(Instant now, ChargePointStatus received, @Nullable Instant timestamp) {
    isCatchingUp |= status == null && mayBeQueued(now);
    Optional<Instant> queuedTime = findQueuedTime(now, timestamp).filter(unused -> !hasBooted);
    applyQueuedFault(received, queuedTime);
    status = received;
    recordMessage(now);
    if (!isCatchingUp) {
      applyStatus(received, now, now);
    } else if (queuedTime.isPresent()) {
      applyPresence(received, queuedTime.get());
      if (received == ChargePointStatus.Available) {
        state.stampedDepartureTime = queuedTime.get();
      }
    }
  }

  void recordOtherConnector() {
    state.hasOtherConnector = true;
  }

  boolean hasOtherConnector() {
    return state.hasOtherConnector;
  }

  void recordStart(Instant now, Instant timestamp, int meterWattHours) {
    Instant time = findQueuedTime(now, timestamp).orElse(now);
    if (isCatchingUp) {
      // The stop of an earlier transaction may have been lost.
      endTransactionInSilence(time);
    }
    confirmQueuedDeparture();
    recordPresence(true, time);
    history.recordTransaction(time, true);
    hasSeenInterruption = true;
    state.openStart = new ChargerRecord.TransactionStart(time, timestamp, meterWattHours);
    state.localStopTime = null;
    hasStoppedAtZero = false;
    replaceStatus(now, time, ChargePointStatus.SuspendedEV);
  }

  /** A charger omits {@code reason} for a local stop. */
  void recordStop(Instant now, Instant timestamp, @Nullable Reason reason, int meterWattHours) {
    Reason cause = Objects.requireNonNullElse(reason, Reason.Local);
    // Without a clock that runs during a power loss, a charger stamps the stop when it boots.
    boolean isUsable = cause != Reason.PowerLoss && isPlausible(now, timestamp);
    Instant statedTime =
        findQueuedTime(now, timestamp).or(() -> findDelayedTime(now, timestamp)).orElse(now);
    Instant time =
        isUsable || !mayBeQueued(now)
            ? statedTime
            : TimeRange.findEarlier(statedTime, history.getTransitionTime(silenceStart));
    Instant justBefore = time.minus(MAX_CLOCK_ERROR);
    boolean isCausedByLimit =
        history.getLimitWatts(time) == 0
            && (history.getLimitWatts(justBefore) > 0
                || history.getTransitionTime(justBefore).isAfter(justBefore));
    // Any reason can have that stamp, and the silence before a boot may be a power loss.
    Instant earliestEnd = hasBooted ? TimeRange.findEarlier(time, findEarliestStop(now)) : time;

    history.recordTransaction(
        history.computeMeteredEnd(new TimeRange(earliestEnd, statedTime), meterWattHours), false);
    state.openStart = null;
    switch (cause) {
      case PowerLoss, Reboot, HardReset, SoftReset -> {}
      case EVDisconnected -> {
        recordPresence(false, time);
        state.stampedDepartureTime = isUsable ? time : null;
      }
      case Other, Local, Remote, EmergencyStop, UnlockCommand, DeAuthorized -> {
        state.localStopTime = cause == Reason.Other ? null : time;
        hasStoppedAtZero = history.getLimitWatts(time) == 0;
        // A boot turns Finishing into Preparing, so the status cannot show that the car has stayed.
        boolean hasStayed = hasBooted && cause == Reason.Other && isCausedByLimit;
        queuedStopTime =
            !hasStayed && time.isBefore(connectionTime.minus(MAX_CLOCK_ERROR)) ? time : null;
      }
    }
    replaceStatus(now, time, ChargePointStatus.Finishing);
  }

  /** Returns whether the record is complete for now: no burst of messages is under way. */
  boolean settleMessages(Instant now) {
    if (!isConnected) {
      return true;
    }
    boolean awaitsStatus =
        isCatchingUp
            && (status == null || (hasBooted && !indicatesCar(status)))
            && TimeRange.of(connectionTime, STATUS_TIMEOUT).contains(now);
    if (awaitsStatus || TimeRange.of(messageTime, QUIET_PERIOD).contains(now)) {
      return false;
    }
    if (isCatchingUp) {
      completeSilence(now);
    }
    Instant contactTime = TimeRange.findLater(state.contactTime, now.minus(MAX_DETECTION_DELAY));
    state.contactTime = TimeRange.findEarlier(now, contactTime);
    return true;
  }

  /** Returns whether the presence in the record follows from this process's last connection. */
  boolean isPresenceKnown() {
    return !isCatchingUp;
  }

  /**
   * Returns whether a car waits for a transaction. A charger that ends one at a limit of 0 would
   * end the next too.
   */
  boolean needsTransaction(Instant now) {
    return (state.status == ChargePointStatus.Preparing
            || state.status == ChargePointStatus.Finishing)
        && Boolean.TRUE.equals(state.isPlugged)
        && !history.findTransactionState().orElse(false)
        && (!hasStoppedAtZero || history.getLimitWatts(now) > 0);
  }

  private void completeSilence(Instant now) {
    if (hasBooted) {
      endTransactionInSilence(connectionTime.minus(MAX_CLOCK_ERROR));
    }
    ChargePointStatus current = status;
    if (current == ChargePointStatus.Finishing) {
      queuedStopTime = null;
    }
    confirmQueuedDeparture();
    if (current != null) {
      if (!hasBooted
          && state.status == ChargePointStatus.Finishing
          && current == ChargePointStatus.Preparing) {
        recordPresence(false, silenceStart);
      }
      applyStatus(current, history.getTransitionTime(silenceStart), now);
    }
    state.contactTime = now;
    hasBooted = false;
    isCatchingUp = false;
  }

  /** What {@code current} ends has ended at {@code endTime}, and what it begins begins now. */
  private void applyStatus(ChargePointStatus current, Instant endTime, Instant now) {
    // Leaving Charging in the middle of a dispatch shows a limit that is not the profile's.
    state.isCurtailed =
        current == ChargePointStatus.SuspendedEVSE
            && (state.isCurtailed || state.status == ChargePointStatus.Charging)
            && history.getLimitWatts(now) > 0
            && history.getLimitWatts(now.plus(MAX_CLOCK_ERROR)) > 0;
    boolean isActive = isInTransaction(current) && !state.isCurtailed;
    history.recordTransaction(isActive ? now : endTime, isActive);
    applyPresence(current, current == ChargePointStatus.Available ? endTime : now);
    if (isInTransaction(current)) {
      state.localStopTime = null;
    }
    state.status = current;
  }

  /** A fault suspends a transaction without a stop, and may have ended within the silence. */
  private void applyQueuedFault(ChargePointStatus received, Optional<Instant> queuedTime) {
    boolean endsFault = isFault(status) && isInTransaction(received);
    if (endsFault && isCatchingUp) {
      history.recordTransaction(history.getTransitionTime(silenceStart), false);
    }
    if (endsFault || isFault(received)) {
      queuedTime.ifPresent(time -> history.recordTransaction(time, endsFault));
    }
  }

  /** {@code Finishing} lasts until the cable leaves the charger, also if it has left the car. */
  private void applyPresence(ChargePointStatus current, Instant time) {
    if (current == ChargePointStatus.Available) {
      recordPresence(false, time);
    } else if (current == ChargePointStatus.Finishing
        ? state.isPlugged == null || state.status == ChargePointStatus.Available
        : indicatesCar(current)) {
      recordPresence(true, time);
    }
  }

  private void recordPresence(boolean isPlugged, Instant time) {
    Instant awaySince = state.awaySince;
    // A stop ends with its stay, also if the charger sends it after the departure.
    if (!isPlugged || awaySince != null) {
      state.localStopTime = null;
      hasStoppedAtZero = false;
    }
    if (isPlugged) {
      if (awaySince != null && !awaySince.plus(MAX_REPLUG_DELAY).isAfter(time)) {
        state.hasLongAbsence = true;
        state.departureTime = state.departureTime == null ? null : awaySince;
      }
      state.awaySince = null;
    } else if (awaySince == null) {
      state.awaySince = time;
      state.departureTime = Objects.requireNonNullElse(state.departureTime, time);
    }
    state.isPlugged = isPlugged;
  }

  private void confirmQueuedDeparture() {
    if (queuedStopTime != null) {
      recordPresence(false, queuedStopTime);
      queuedStopTime = null;
    }
  }

  /** Ends a transaction that has started before {@code time}. */
  private void endTransactionInSilence(Instant time) {
    if (history.getTransitionTime(Instant.MIN).isBefore(time)) {
      history.recordTransaction(history.getTransitionTime(silenceStart), false);
    }
  }

  /** A live start or stop outdates the status. After a queued one, the status applies again. */
  private void replaceStatus(Instant now, Instant time, ChargePointStatus implied) {
    isCatchingUp |= time.isBefore(connectionTime);
    boolean isOutdated =
        status != null
            && indicatesCar(status)
            && isInTransaction(status) != isInTransaction(implied);
    if (!isCatchingUp && isOutdated) {
      status = implied;
      state.status = implied;
    } else if (isCatchingUp) {
      state.status = isInTransaction(implied) ? implied : null;
    }
    recordMessage(now);
  }

  private void recordMessage(Instant now) {
    messageTime = now;
    if (!isCatchingUp) {
      state.contactTime = now;
    }
  }

  /** Returns {@code timestamp} if it shows that its message has waited for this connection. */
  private Optional<Instant> findQueuedTime(Instant now, @Nullable Instant timestamp) {
    return Optional.ofNullable(timestamp)
        .filter(time -> mayBeQueued(now) && isPlausible(now, time))
        .filter(time -> time.isBefore(connectionTime.minus(MAX_CLOCK_ERROR)));
  }

  /**
   * A stop can wait behind a long queue, or for a later connection. Its distance from the start's
   * timestamp tells that, whatever the offset of the charger's clock, unless a boot has reset that.
   */
  private Optional<Instant> findDelayedTime(Instant now, Instant timestamp) {
    return Optional.ofNullable(state.openStart)
        .filter(start -> !hasBooted && timestamp.isAfter(start.timestamp()))
        .map(start -> start.time().plus(Duration.between(start.timestamp(), timestamp)))
        .filter(time -> time.isBefore(now.minus(MAX_CLOCK_ERROR)));
  }

  private Instant findEarliestStop(Instant now) {
    return isSilenceKnown() || state.openStart != null
        ? history.getTransitionTime(silenceStart)
        : now.minus(ChargerFile.RETENTION);
  }

  /** A new disk does not know when the silence began. */
  private boolean isSilenceKnown() {
    return !state.transactions.isEmpty() && !state.transactions.firstKey().isAfter(silenceStart);
  }

  private boolean isPlausible(Instant now, Instant timestamp) {
    Instant earliest =
        isSilenceKnown() ? silenceStart.minus(MAX_CLOCK_ERROR) : now.minus(ChargerFile.RETENTION);
    return new TimeRange(earliest, now.plus(MAX_CLOCK_ERROR)).contains(timestamp);
  }

  private boolean mayBeQueued(Instant now) {
    return TimeRange.of(connectionTime, MAX_QUEUE_DELAY).contains(now);
  }

  static boolean isFault(@Nullable ChargePointStatus current) {
    return current == ChargePointStatus.Faulted || current == ChargePointStatus.Unavailable;
  }

  private static boolean indicatesCar(ChargePointStatus current) {
    return isInTransaction(current)
        || current == ChargePointStatus.Preparing
        || current == ChargePointStatus.Finishing;
  }

  private static boolean isInTransaction(ChargePointStatus current) {
    return current == ChargePointStatus.Charging
        || current == ChargePointStatus.SuspendedEV
        || current == ChargePointStatus.SuspendedEVSE;
  }
}
