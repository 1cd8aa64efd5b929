package org.treeplan.node.hostapi;

import java.time.Instant;
import java.time.OffsetDateTime;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.treeplan.core.calendar.DeliveryDay;
import org.treeplan.node.plans.Eligibility;
import org.treeplan.node.plans.FollowedPlan;
import org.treeplan.node.plans.Night;
import org.treeplan.node.plans.Payloads;
import org.treeplan.node.plans.PlanCurve;
import org.treeplan.node.plans.PlanVersion;
import org.treeplan.node.plans.Setpoint;
import org.treeplan.node.plans.VersionTerms;
import org.treeplan.protocol.host.Instruction;
import org.treeplan.protocol.host.KnownRound;

/**
 * The instruction of one delivery day.
 *
 * @param eligibility has the version, with the current carry-over
 * @param curve the served record, and from the current step on the candidate {@code planIndex}
 * @param exclusions why the home cannot switch to a candidate, by index
 * @param nowSecond the time of the derivation, since the start of the day
 */
record DayPlan(
    int agent,
    Instruction instruction,
    Optional<KnownRound> round,
    Eligibility eligibility,
    int planIndex,
    PlanCurve curve,
    Map<Integer, String> exclusions,
    int nowSecond) {
  DeliveryDay getDay() {
    return eligibility.dates().day();
  }

  PlanVersion getVersion() {
    return eligibility.version();
  }

  int getSlotSeconds() {
    return eligibility.slotSeconds();
  }

  boolean hasCalendarSlots() {
    return getSlotSeconds() == getDay().slotSeconds();
  }

  /** Returns whether only the power of a lost plan is known, as until its backup has been read. */
  boolean isPowerOnly() {
    return getVersion().isRestored()
        && getVersion().getTerms().source().digest() == 0
        && curve.setpoints().isEmpty();
  }

  OffsetDateTime getStart() {
    return OffsetDateTime.ofInstant(getDay().getStart(), getDay().timeZone());
  }

  PlanCurve getDefaultCurve() {
    return getVersion().getCurve(getVersion().getPlans().getDefaultIndex(), getSlotSeconds());
  }

  int[] computeWatts() {
    return curve.power().computeSlotMeans(getSlotSeconds());
  }

  /** Returns whether this candidate has differed from the default plan so far. */
  boolean hasElapsedMove() {
    return nowSecond > 0
        && !getVersion().isImported()
        && planIndex != getVersion().getPlans().getDefaultIndex()
        && curve.findPowerDifference(getDefaultCurve(), 0, nowSecond).isPresent();
  }

  /** Returns whether the candidates differ after midnight. */
  boolean hasSeveralNights() {
    int[] indexes = eligibility.listEligible(Map.of());
    return eligibility.selectSharingNight(indexes, curve).length < indexes.length;
  }

  /** Returns the part of this instruction that the next date's {@code next} shares. */
  Night getNight(Optional<PlanVersion> next) {
    VersionTerms.Source source = getVersion().getTerms().source();
    return new Night(
        eligibility.dates().extractNight(curve),
        source.digest(),
        Math.max(
            0,
            getVersion()
                    .findStepStart(
                        planIndex,
                        getVersion().getTerms().continuation().fixedSecond(),
                        getSlotSeconds())
                - FollowedPlan.getDaySeconds(getDay())),
        source.continuesPower(),
        next.filter(later -> later.getTerms().source().submittedMillis() < source.submittedMillis())
            .isPresent(),
        source.overlap(),
        eligibility
            .dates()
            .extractNight(getVersion().getSubmitted().getStatedSetpoints(planIndex))
            .toCoverage());
  }

  /** Returns whether these are the member's plans, and state no setpoint {@code name}. */
  boolean omitsSetpoint(String name) {
    return !getVersion().isGenerated()
        && getVersion().getSubmitted().getStatedSetpoints(planIndex).getSeries(name).isEmpty();
  }

  /**
   * Returns the slots of the plan. One in which a setpoint changes is split at that instant.
   *
   * @param heatPumpNames setpoints that have no value in place of 0 if the plans omit them
   */
  Stream<Slot> streamSlots(List<String> heatPumpNames) {
    List<String> omittedNames = heatPumpNames.stream().filter(this::omitsSetpoint).toList();
    Instant start = getDay().getStart();
    int slotSeconds = getSlotSeconds();
    int[] watts = computeWatts();
    int[] bounds =
        IntStream.concat(
                IntStream.rangeClosed(0, watts.length).map(slot -> slot * slotSeconds),
                curve.streamSetpointStarts().filter(second -> second < watts.length * slotSeconds))
            .distinct()
            .sorted()
            .toArray();
    return IntStream.range(1, bounds.length)
        .mapToObj(
            index ->
                new Slot(
                    start.plusSeconds(bounds[index - 1]),
                    start.plusSeconds(bounds[index]),
                    watts[bounds[index - 1] / slotSeconds],
                    getSetpoints(bounds[index - 1], omittedNames)));
  }

  private Map<String, Number> getSetpoints(int second, List<String> omittedNames) {
    var values = new TreeMap<String, Number>();
    for (Setpoint setpoint : curve.setpoints()) {
      Optional.ofNullable(Payloads.toNumber(setpoint.series().getValue(second)))
          .filter(value -> value.doubleValue() != 0 || !omittedNames.contains(setpoint.name()))
          .ifPresent(value -> values.put(setpoint.name(), value));
    }
    return values;
  }
}
