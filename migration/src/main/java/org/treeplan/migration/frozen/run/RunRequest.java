package org.treeplan.migration.frozen.run;

import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneId;
import java.time.ZonedDateTime;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.treeplan.core.calendar.DeliveryDay;
import org.treeplan.core.calendar.Horizon;
import org.treeplan.core.calendar.StandardProfile;
import org.treeplan.core.cost.Objective;

/**
 * What the operator asks for. Instants are epoch milliseconds on the ledger's clock.
 *
 * @param nonce identifies the request, so that a retry opens no second run
 * @param date the delivery day in ISO 8601
 * @param profileShape the standard profile's shape, one value per slot
 * @param waitsForStart whether the run starts at {@code startAtMillis} even if every agent has
 *     plans earlier
 * @param lookahead absent for plans without a calendar. While it is included, {@code profileShape}
 *     and the objective cover its slots too
 * @param amendment empty in the request for a fresh run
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
    boolean waitsForStart,
    Optional<Lookahead> lookahead,
    Optional<Amendment> amendment) {
  public RunRequest {
    tree.requireSupport(search);
  }

  public RunRequest withTree(TreeSettings other) {
    return new RunRequest(
        nonce,
        date,
        timeZone,
        dayStartMillis,
        slotSeconds,
        profileShape,
        startAtMillis,
        cutoffMillis,
        finalizeWhenConverged,
        other,
        search,
        waitsForStart,
        lookahead,
        amendment);
  }

  public RunRequest withFixedStart() {
    return copyWith(startAtMillis, profileShape, search, true);
  }

  public RunRequest withAgentCount(int agentCount) {
    return copyWith(startAtMillis, profileShape, search.withAgentCount(agentCount), waitsForStart);
  }

  public long getSlotStartMillis(int slot) {
    return dayStartMillis + 1000L * slotSeconds * slot;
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

  public int getFrozenSlotCount() {
    return search.objective().frozenSlotCount();
  }

  /** Returns how many slots after midnight are frozen, because the next day has a result. */
  public int getFrozenLookaheadCount() {
    return amendment.filter(Amendment::freezesNextDay).isPresent()
        ? getSlotCount() - getDaySlotCount()
        : 0;
  }

  public boolean hasFrozenSlots() {
    return getFrozenSlotCount() + getFrozenLookaheadCount() > 0;
  }

  public RunRequest withFrozenSlotCount(int count) {
    return withSearch(
        search.withObjective(search.objective().withFrozenSlotCount(count)), startAtMillis);
  }

  public RunRequest withAmendment(Amendment other) {
    return copyWith(
        startAtMillis, profileShape, search, waitsForStart, lookahead, Optional.of(other));
  }

  /** Returns the runs whose result this one continues, oldest first. */
  public List<Amendment.Ancestor> getAncestors() {
    return amendment.map(Amendment::ancestors).orElse(List.of());
  }

  /** Returns the key of the first ancestor, or without one {@code run}, this request's own key. */
  public long getFirstRun(long run) {
    return getAncestors().isEmpty() ? run : getAncestors().get(0).run();
  }

  /**
   * Returns whether plans are counted as under prices. An amendment counts them as its base does.
   */
  public boolean countsUnderPrices() {
    return getAncestors().isEmpty()
        ? search.objective().name().equals("price")
        : amendment.orElseThrow().countsUnderPrices();
  }

  /** Returns whether the cost has the price of a short plan's morning again in the lookahead. */
  public boolean pricesMorningTwice() {
    return search.objective().name().equals("price") && includesLookahead() && !countsUnderPrices();
  }

  /** Returns the run whose result this one amends. */
  public Optional<Amendment.Ancestor> findBase() {
    return findParent().filter(unused -> !dropsShifts());
  }

  /**
   * Returns the run whose anchors this one starts from: its base, or the result that it replaces.
   */
  public Optional<Amendment.Ancestor> findParent() {
    return getAncestors().stream().reduce((older, newer) -> newer);
  }

  public boolean dropsShifts() {
    return amendment.filter(Amendment::dropsShifts).isPresent();
  }

  /** Returns the slots of the delivery day, which are the first of {@link #getSlotCount}. */
  public int getDaySlotCount() {
    return getSlotCount() - search.objective().lookaheadSlotCount();
  }

  public boolean includesLookahead() {
    return search.objective().lookaheadSlotCount() > 0;
  }

  /** Returns the slots that the run counts. Requires a calendar. */
  public Horizon getHorizon() {
    return new Horizon(
        new DeliveryDay(LocalDate.parse(date), ZoneId.of(timeZone), slotSeconds),
        search.objective().lookaheadSlotCount());
  }

  /** Adds the slots of the lookahead, if there is one, or removes them. */
  public RunRequest withLookaheadIncluded(boolean isIncluded) {
    if (lookahead.isEmpty() || isIncluded == includesLookahead()) {
      return this;
    }
    Objective objective =
        isIncluded
            ? lookahead.get().appendTo(search.objective())
            : Lookahead.cropToDay(getHorizon(), search.objective());
    Horizon horizon = new Horizon(getHorizon().day(), objective.lookaheadSlotCount());
    return copyWith(
        startAtMillis,
        Horizon.fitValues(profileShape, horizon.mapToDaySlots()),
        search.withObjective(objective),
        waitsForStart);
  }

  private RunRequest copyWith(
      long startMillis, int[] shape, SearchSettings settings, boolean hasFixedStart) {
    return copyWith(startMillis, shape, settings, hasFixedStart, lookahead, amendment);
  }

  private RunRequest copyWith(
      long startMillis,
      int[] shape,
      SearchSettings settings,
      boolean hasFixedStart,
      Optional<Lookahead> offered,
      Optional<Amendment> newAmendment) {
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
        hasFixedStart,
        offered,
        newAmendment);
  }
}
