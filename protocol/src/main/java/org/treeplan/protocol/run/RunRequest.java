package org.treeplan.protocol.run;

import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneId;
import java.time.ZonedDateTime;
import java.util.Arrays;
import java.util.Optional;
import java.util.stream.IntStream;
import org.treeplan.core.calendar.DeliveryDay;
import org.treeplan.core.calendar.Horizon;
import org.treeplan.core.calendar.StandardProfile;
import org.treeplan.core.cost.Objective;
import org.treeplan.core.optimize.SearchSettings;
import org.treeplan.core.plan.Freeze;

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
 * @param gateClosureMillis when the search begins. Up to {@code startAtMillis}, it stands for right
 *     after round 0, also if the run starts early
 * @param gateFollowsStart whether an early round 0 moves the gate forward by as much
 * @param freezesLookahead whether the next date counts on the load after midnight. The ledger sets
 *     it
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
    Optional<Amendment> amendment,
    long gateClosureMillis,
    boolean gateFollowsStart,
    boolean freezesLookahead,
    RunTerms terms) {
  public RunRequest {
    tree.requireSupport(search);
  }

  /** Creates a request for a fresh run that starts as soon as every agent has plans. */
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
        false,
        Optional.empty(),
        Optional.empty(),
        0,
        false,
        false,
        RunTerms.DEFAULT);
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
        amendment,
        gateClosureMillis,
        gateFollowsStart,
        freezesLookahead,
        terms);
  }

  public RunRequest withGateClosure(long millis) {
    return copyWith(millis, false, freezesLookahead, terms);
  }

  /** Closes the gate {@code delayMillis} after the start, also if the run starts early. */
  public RunRequest withGateDelay(long delayMillis) {
    return copyWith(startAtMillis + delayMillis, true, freezesLookahead, terms);
  }

  public RunRequest withFrozenLookahead(boolean isFrozen) {
    return copyWith(gateClosureMillis, gateFollowsStart, isFrozen, terms);
  }

  public RunRequest withTerms(RunTerms other) {
    return copyWith(gateClosureMillis, gateFollowsStart, freezesLookahead, other);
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

  /** Returns what homes get. A node's cap would tell them its total. */
  public RunRequest toHostCopy() {
    return terms.nodeCaps().isEmpty()
        ? this
        : withTerms(
            terms.withCaps(
                terms.reduction(), terms.nodeCaps().stream().map(NodeCap::toPeriod).toList()));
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

  /** Returns how many slots after midnight are frozen, because the next date counts on them. */
  public int getFrozenLookaheadCount() {
    return freezesLookahead ? getSlotCount() - getDaySlotCount() : 0;
  }

  public Freeze getFreeze() {
    return new Freeze(getFrozenSlotCount(), getSlotCount() - getFrozenLookaheadCount());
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

  /** Returns {@link Amendment#firstRun}, or without a base {@code run}, this request's own key. */
  public long getFirstRun(long run) {
    return findBase().isEmpty() ? run : amendment.orElseThrow().firstRun();
  }

  public RunKind getKind() {
    return amendment.filter(Amendment::isDelivery).isPresent()
        ? RunKind.DELIVERY
        : RunKind.PLANNING;
  }

  /** Returns the settings of the search, whose vectors and signals omit the frozen slots. */
  public SearchSettings getUnfrozenSearch() {
    return search.withObjective(search.objective().dropFrozenSlots());
  }

  /** Returns the key of the run whose result this one amends. */
  public Optional<Long> findBase() {
    return amendment.map(Amendment::baseRun).filter(key -> key != 0);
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

  /**
   * Returns a request for the delivery day that may come to include {@code slotCount} more slots.
   * Each curve of {@code objective} covers the day, or those slots too.
   */
  public RunRequest withLookahead(int slotCount, Objective objective) {
    Horizon horizon = new Horizon(getHorizon().day(), slotCount);
    Objective dayObjective = Lookahead.cropToDay(horizon, objective);
    dayObjective.validate(getDaySlotCount());
    return copyWith(
        startAtMillis,
        Arrays.copyOf(profileShape, getDaySlotCount()),
        search.withObjective(dayObjective),
        waitsForStart,
        Optional.of(Lookahead.create(horizon, objective)),
        amendment);
  }

  /**
   * Returns a request for the delivery day. The curves of {@code other} may cover the lookahead.
   */
  public RunRequest withObjective(Objective other) {
    return lookahead
        .map(known -> withLookahead(known.slotCount(), other))
        .orElseGet(() -> withSearch(search.withObjective(other), startAtMillis));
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
        newAmendment,
        gateClosureMillis,
        gateFollowsStart,
        freezesLookahead,
        terms);
  }

  private RunRequest copyWith(
      long gateMillis, boolean followsStart, boolean isLookaheadFrozen, RunTerms newTerms) {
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
        tree,
        search,
        waitsForStart,
        lookahead,
        amendment,
        gateMillis,
        followsStart,
        isLookaheadFrozen,
        newTerms);
  }

  /** Returns the highest slot of the delivery day in {@code total}. */
  public long computeDayPeakWatts(long[] total) {
    return Arrays.stream(total, 0, getDaySlotCount()).max().orElseThrow();
  }
}
