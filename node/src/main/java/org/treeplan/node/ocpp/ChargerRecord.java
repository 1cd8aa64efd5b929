package org.treeplan.node.ocpp;

import com.fasterxml.jackson.annotation.JsonAutoDetect;
import com.fasterxml.jackson.annotation.JsonAutoDetect.Visibility;
import eu.chargetime.ocpp.model.core.ChargePointStatus;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.treeplan.node.devices.TimeRange;

/**
 * What a charger has confirmed, as {@link ChargerFile} stores it. The field names are a stored
 * format. A value of a map holds from its key until the next key, and is unknown before the first.
 */
@JsonAutoDetect(fieldVisibility = Visibility.ANY)
final class ChargerRecord {
  /** {@code timestamp} is the charger's, and {@code time} the one that the host has recorded. */
  record TransactionStart(Instant time, Instant timestamp, int meterWattHours) {}

  static final int VERSION = 1;

  int version = VERSION;

  /** Until then the charger's messages are complete. */
  Instant contactTime = Instant.EPOCH;

  /** The limit of the stored profile in watts, or {@link ChargePlan#NO_LIMIT}. */
  NavigableMap<Instant, Integer> limits = new TreeMap<>();

  /** Whether a transaction lets the car draw that limit. */
  NavigableMap<Instant, Boolean> transactions = new TreeMap<>();

  /** The ranges that the device's log has as undelivered. */
  List<TimeRange> reportedRanges = new ArrayList<>();

  @Nullable ChargePointStatus status;

  /** Null until a status has told whether a car is plugged in. */
  @Nullable Boolean isPlugged;

  /**
   * Of the departures that the device's log lacks, the latest before a long absence, or else the
   * first.
   */
  @Nullable Instant departureTime;

  /** When the car left, if it is not back. */
  @Nullable Instant awaySince;

  /** Whether the car has been away long enough to be driven since {@link #departureTime}. */
  boolean hasLongAbsence;

  /** When a user stopped the latest transaction, if the car has stayed since. */
  @Nullable Instant localStopTime;

  /** The latest departure whose time a queued message has stated. Others may have been later. */
  @Nullable Instant stampedDepartureTime;

  /**
   * From the latest missed departure until the last arrival for which the member's events since
   * then apply again.
   */
  @Nullable TimeRange replayRange;

  /** Whether the latest report to the device's log was an arrival. */
  boolean hasReportedArrival;

  /** Whether the charger suspends a dispatch for a limit that is not the profile's. */
  boolean isCurtailed;

  /** Whether a message has named a connector that the host does not drive. */
  boolean hasOtherConnector;

  /** Null unless a start has been received, and no stop since. */
  @Nullable TransactionStart openStart;
}
