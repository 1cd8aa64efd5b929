package org.treeplan.migration.frozen.host;

import java.util.Optional;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.treeplan.core.plan.PlanSet;
import org.treeplan.migration.frozen.run.Amendment;
import org.treeplan.migration.frozen.run.RunRequest;

/**
 * Chooses between an agent's earlier plans and those that it has reserved for later runs. Only the
 * served version was checked against the slots that have become fixed, so another one replaces it
 * only with a new round, and only if that moves no load. See journal/0900-version-in-force.md.
 */
record VersionChooser(
    int agent, PlanStore source, String date, KnownRounds rounds, ServedPlan served) {
  /** {@code plans} are the latest for a run that opens at {@code millis}. */
  record Version(PlanSet plans, long millis) {
    private boolean isReserved() {
      return millis > 1;
    }
  }

  /**
   * Returns the version to follow while {@code round}, which counts {@code countedPlans}, is in
   * force.
   */
  Optional<Version> chooseForRound(
      KnownRound round, Optional<PlanSet> countedPlans, IntFunction<FixedLoad> findFixedLoad) {
    if (round.isFromEarlierRelease() && !served.isPresent()) {
      return findVersion(round.openedAtMillis());
    }
    boolean isServedRound =
        served.run() == round.run() && served.round() == round.findRoundNumber(agent).orElse(0);
    Optional<Version> current = findServedVersion();
    return current
        .filter(unused -> isServedRound)
        .or(
            () ->
                findNewest(
                    round.openedAtMillis(),
                    version ->
                        canJoinRun(version, round.request(), round.openedAtMillis(), findFixedLoad)
                            && (countedPlans.filter(version.plans()::hasSameContent).isPresent()
                                || keepsNextDay(version, round.request(), findFixedLoad))
                            && canTakeOver(version, round, findFixedLoad)
                            && continuesRecord(version, round.request())))
        .or(() -> current);
  }

  /** Without a round, no known run precedes a reservation. */
  Optional<Version> chooseWithoutRound() {
    return Stream.concat(rounds.rounds().stream(), rounds.lostRounds().stream())
        .findFirst()
        .flatMap(
            round ->
                findNewest(Long.MAX_VALUE, version -> continuesRecord(version, round.request())))
        .or(() -> findVersion(Long.MAX_VALUE));
  }

  /**
   * Returns the latest version for {@code openedAtMillis}, with the earliest time that selects it.
   */
  Optional<Version> findVersion(long openedAtMillis) {
    return source
        .findLatestVersion(agent, date, openedAtMillis)
        .map(
            plans ->
                new Version(plans, source.getReservedAfterMillis(agent, date, openedAtMillis) + 1));
  }

  /** Returns the setpoints of {@code version} if the record has any to compare them with. */
  PlanSetpoints getSetpoints(Version version, int daySlotCount) {
    return served.setpoints().isEmpty()
        ? PlanSetpoints.NONE
        : source.getSetpoints(agent, date, version.plans(), version.millis(), daySlotCount);
  }

  private Optional<Version> findServedVersion() {
    return served.versionMillis() == 0 ? Optional.empty() : findVersion(served.versionMillis());
  }

  private Optional<Version> findNewest(long openedAtMillis, Predicate<Version> isUsable) {
    Optional<Version> version = findVersion(openedAtMillis);
    while (version.isPresent() && !isUsable.test(version.get())) {
      version =
          version.filter(Version::isReserved).flatMap(newer -> findVersion(newer.millis() - 1));
    }
    return version;
  }

  /** A request that replaces the served version has been checked against the record. */
  private boolean isServed(Version version) {
    return findServedVersion().filter(current -> current.millis() == version.millis()).isPresent();
  }

  private boolean canJoinRun(
      Version version,
      RunRequest request,
      long openedAtMillis,
      IntFunction<FixedLoad> findFixedLoad) {
    return !version.isReserved()
        || isServed(version)
        || canContinue(
            version,
            request,
            findFixedLoad.apply(request.getFrozenSlotCount()),
            KnownRound.countElapsedSlots(request, openedAtMillis));
  }

  /** The host would carry any change of a frozen night into the next day's instruction. */
  private boolean keepsNextDay(
      Version version, RunRequest request, IntFunction<FixedLoad> findFixedLoad) {
    if (!version.isReserved()
        || isServed(version)
        || request.amendment().filter(Amendment::freezesNextDay).isEmpty()) {
      return true;
    }
    PlanSetpoints setpoints = getSetpoints(version, request.getDaySlotCount());
    FixedLoad fixed = findFixedLoad.apply(request.getFrozenSlotCount());
    return new MovedEnergy(fixed, request.getDaySlotCount(), request.slotSeconds())
        .permitsPlanWithSameNextDay(
            version.plans(), index -> setpoints.compareLoads(index, served));
  }

  /** A host can learn {@code round} after its frozen slots have ended. */
  private boolean canTakeOver(
      Version version, KnownRound round, IntFunction<FixedLoad> findFixedLoad) {
    int slotCount = round.countFixedSlots();
    return slotCount <= round.request().getFrozenSlotCount()
        || !version.isReserved()
        || isServed(version)
        || canContinue(version, round.request(), findFixedLoad.apply(slotCount), slotCount);
  }

  private boolean continuesRecord(Version version, RunRequest request) {
    return !served.isPresent()
        || isServed(version)
        || (served.versionMillis() == 0 && !version.isReserved())
        || canContinue(version, request, served.toFixedLoad(), served.elapsedSlotCount());
  }

  private boolean canContinue(Version version, RunRequest request, FixedLoad fixed, int firstSlot) {
    PlanSetpoints setpoints = getSetpoints(version, request.getDaySlotCount());
    return new MovedEnergy(fixed, request.getDaySlotCount(), request.slotSeconds())
        .permitsNearestPlan(
            version.plans(), index -> setpoints.compareLoads(index, served), firstSlot);
  }
}
