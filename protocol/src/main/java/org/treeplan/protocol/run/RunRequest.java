package org.treeplan.protocol.run;

import java.time.Instant;
import java.time.ZoneId;
import java.time.ZonedDateTime;
import java.util.stream.IntStream;
import org.treeplan.core.calendar.StandardProfile;
import org.treeplan.core.optimize.SearchSettings;

/**
 * What the operator asks for. Instants are epoch milliseconds on the ledger's clock.
 *
 * @param nonce identifies the request, so that a retry opens no second run
 * @param date the delivery day in ISO 8601
 * @param profileShape the standard profile's shape, one value per slot
 * @param waitsForStart whether the run starts at {@code startAtMillis} even if every agent has
 *     plans earlier
 */
public record RunRequest(
    long nonce,
    String date,
    String timeZone,
    long dayStartMillis,
    int slotSeconds,
    int[] profileShape,
    long startAtMillis,
    long cutoffMillis,
    boolean finalizeWhenConverged,
    TreeSettings tree,
    SearchSettings search,
    boolean waitsForStart) {
  public RunRequest {
    tree.requireSupport(search);
  }

  /** Creates a request for a run that starts as soon as every agent has plans. */
  public RunRequest(
      long nonce,
      String date,
      String timeZone,
      long dayStartMillis,
      int slotSeconds,
      int[] profileShape,
      long startAtMillis,
      long cutoffMillis,
      boolean finalizeWhenConverged,
      TreeSettings tree,
      SearchSettings search) {
    this(
        nonce,
        date,
        timeZone,
        dayStartMillis,
        slotSeconds,
        profileShape,
        startAtMillis,
        cutoffMillis,
        finalizeWhenConverged,
        tree,
        search,
        false);
  }

  public RunRequest withFixedStart() {
    return copyWith(startAtMillis, profileShape, search, true);
  }

  public RunRequest withAgentCount(int agentCount) {
    return copyWith(startAtMillis, profileShape, search.withAgentCount(agentCount), waitsForStart);
  }

  public int getSlotCount() {
    return profileShape.length;
  }

  /**
   * Returns the load of an agent that has not joined: its fallback by local hour, or if that is
   * empty its standard profile.
   */
  public int[] computeProfile(long dailyWattHours, int[] fallbackWatts) {
    if (fallbackWatts.length == 0) {
      return StandardProfile.computeWatts(profileShape, dailyWattHours);
    }
    ZonedDateTime start = Instant.ofEpochMilli(dayStartMillis).atZone(ZoneId.of(timeZone));
    return IntStream.range(0, getSlotCount())
        .map(slot -> fallbackWatts[start.plusSeconds((long) slot * slotSeconds).getHour()])
        .toArray();
  }

  public RunRequest withProfileShape(int[] shape) {
    return copyWith(startAtMillis, shape, search, waitsForStart);
  }

  public RunRequest withSearch(SearchSettings newSearch, long newStartAtMillis) {
    return copyWith(newStartAtMillis, profileShape, newSearch, waitsForStart);
  }

  private RunRequest copyWith(
      long startMillis, int[] shape, SearchSettings settings, boolean hasFixedStart) {
    return new RunRequest(
        nonce,
        date,
        timeZone,
        dayStartMillis,
        slotSeconds,
        shape,
        startMillis,
        cutoffMillis,
        finalizeWhenConverged,
        tree,
        settings,
        hasFixedStart);
  }
}
