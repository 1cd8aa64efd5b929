package org.treeplan.node.hostapi;

import java.io.IOException;
import java.time.LocalDate;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.treeplan.core.calendar.DeliveryDay;
import org.treeplan.node.config.AgentConfig;
import org.treeplan.node.plans.FollowedPlan;
import org.treeplan.node.plans.PlanCurve;
import org.treeplan.node.plans.PlanStore;
import org.treeplan.node.plans.PlanVersion;
import org.treeplan.node.plans.StepSeries;
import org.treeplan.node.plans.Submission;
import org.treeplan.node.plans.VersionTerms;

/**
 * Repairs what release d1a85489 has converted from plan store format 5. That format served a frozen
 * night in place of the one that a revision stated, and the conversion kept the frozen power with
 * the stated setpoints. The setpoints of that power are in the instruction at the conversion, or
 * else in the version from before the freeze. Thread-safe. See
 * journal/3110-converted-battery-night.md.
 */
final class ConvertedNightRepair {
  private static final Logger LOG = LoggerFactory.getLogger(ConvertedNightRepair.class);

  /** The time of acceptance of a version whose repair is uncertain, so that it stays reported. */
  private static final long UNVERIFIED_MILLIS = 1;

  private final PlanEditor editor;
  private final HomeSchedule schedule;
  private final PlanStore store;

  /** The agent numbers and dates whose night could be neither confirmed nor repaired. */
  private final Set<Map.Entry<Integer, LocalDate>> unverifiedNights = ConcurrentHashMap.newKeySet();

  ConvertedNightRepair(PlanEditor editor) {
    this.editor = editor;
    schedule = editor.schedule();
    store = editor.store();
  }

  /** Returns whether an unverified night has neither ended nor been submitted again. */
  boolean hasUnverifiedNights() {
    unverifiedNights.removeIf(
        night ->
            schedule.hasEnded(schedule.createDay(night.getValue()))
                || store
                    .findCurrent(night.getKey(), night.getValue().toString())
                    .filter(version -> isConverted(version) || isRestoredConversion(version))
                    .isEmpty());
    return !unverifiedNights.isEmpty();
  }

  /** Changes nothing if the night after {@code day} is right. */
  void repairNight(AgentConfig agent, DeliveryDay day) throws IOException {
    synchronized (store.getLock(agent.number())) {
      Optional<PlanVersion> found = schedule.findVersion(agent, day);
      if (found.filter(version -> hasRestoredFrozenNight(version, day)).isPresent()) {
        reportNight(agent, day);
      }
      if (found.filter(ConvertedNightRepair::isConverted).isEmpty()) {
        return;
      }
      new ConvertedBatteryRepair(editor).repairMorning(agent, day);
      PlanVersion current = schedule.findVersion(agent, day).orElseThrow();
      long freezeMillis = findFreezeMillis(day).orElse(Long.MAX_VALUE);
      if (current.getTerms().source().submittedMillis() < freezeMillis) {
        return;
      }
      DayPlan plan = schedule.findPlan(agent, day).orElseThrow();
      Optional<PlanCurve> original = findOriginalInstruction(plan, current);
      Optional<PlanCurve> source =
          original
              .or(() -> findEarlierCandidate(agent, day, current, plan.curve(), freezeMillis))
              .or(() -> findIncludedNight(agent, day, plan.curve()));
      boolean isVerified =
          current.getTerms().continuation().acceptedMillis() != UNVERIFIED_MILLIS
              && (original.isPresent()
                  || source
                      .map(frozen -> isUnambiguous(plan, current, frozen))
                      .orElse(plan.curve().setpoints().isEmpty()));
      if (!isVerified) {
        reportNight(agent, day);
      }
      if (source.isPresent()) {
        restoreSetpoints(
            agent,
            day,
            source.get(),
            isVerified ? schedule.getNow().toEpochMilli() : UNVERIFIED_MILLIS);
      }
    }
  }

  private Optional<Long> findFreezeMillis(DeliveryDay day) {
    return schedule
        .rounds()
        .getRounds(day.date().plusDays(1).toString())
        .findEarliestOpeningMillis();
  }

  /**
   * A backup has no source for a repair. Its disk may know only the next date's last run, so the
   * time of the freeze is unknown too.
   */
  private boolean hasRestoredFrozenNight(PlanVersion version, DeliveryDay day) {
    if (!isRestoredConversion(version) || findFreezeMillis(day).isEmpty()) {
      return false;
    }
    PlanCurve curve = version.getCurve(0, day.slotSeconds());
    return !curve.setpoints().isEmpty() && curve.getEndSecond() > FollowedPlan.getDaySeconds(day);
  }

  /**
   * A backup has no time of acceptance, but only a converted submission has no length of the
   * previous night.
   */
  private static boolean isRestoredConversion(PlanVersion version) {
    VersionTerms.Source source = version.getTerms().source();
    return version.isRestored()
        && source.submittedMillis() > 0
        && source.previousNightSeconds() == 0;
  }

  private void restoreSetpoints(
      AgentConfig agent, DeliveryDay day, PlanCurve source, long acceptedMillis)
      throws IOException {
    Predicate<PlanVersion> isWrong =
        version ->
            isConverted(version)
                && !listCurvesWithNightPower(version, day, source).stream()
                    .allMatch(
                        curve ->
                            hasSameNightSetpoints(day, curve, withFrozenNight(day, curve, source)));
    if (store.listLatest(agent.number(), day.date().toString()).stream().anyMatch(isWrong)) {
      LOG.warn("Restoring the setpoints of agent {} in the night after {}", agent.id(), day.date());
      editor.changeVersions(
          agent,
          day,
          latest ->
              latest.stream()
                  .map(
                      each ->
                          isWrong.test(each)
                              ? withAcceptance(replaceSetpoints(each, day, source), acceptedMillis)
                              : each)
                  .toList());
    }
  }

  /**
   * Returns the instruction at the conversion. A revision during its day has a copy, and the record
   * has it until the home changes its candidate.
   */
  private static Optional<PlanCurve> findOriginalInstruction(DayPlan plan, PlanVersion version) {
    DeliveryDay day = plan.getDay();
    PlanCurve candidate = version.getCurve(plan.planIndex(), day.slotSeconds());
    int firstSecond = Math.max(FollowedPlan.getDaySeconds(day), plan.nowSecond());
    return version
        .getTerms()
        .continuation()
        .instruction()
        .filter(curve -> hasSameNightPower(day, curve, plan.curve()))
        .or(
            () ->
                Optional.of(plan.curve())
                    .filter(curve -> !curve.hasSameSetpoints(candidate, firstSecond)));
  }

  /**
   * Returns {@code instructed} with the night that the next date's converted plans include, unless
   * the night has changed between their submission and the conversion.
   */
  private Optional<PlanCurve> findIncludedNight(
      AgentConfig agent, DeliveryDay day, PlanCurve instructed) {
    int midnight = FollowedPlan.getDaySeconds(day);
    return schedule
        .findVersion(agent, schedule.createDay(day.date().plusDays(1)))
        .filter(ConvertedNightRepair::isConverted)
        .flatMap(next -> next.getTerms().carryOver())
        .filter(
            carryOver ->
                carryOver
                    .night()
                    .map(night -> night.curve().sumLoads().addScaled(carryOver.addedWatts(), 1))
                    .map(loads -> loads.addScaled(carryOver.included().sumLoads(), -1))
                    .filter(
                        change ->
                            Arrays.stream(change.computeSlotMeans(day.slotSeconds()))
                                .allMatch(watts -> watts == 0))
                    .isPresent())
        .map(carryOver -> carryOver.included().extractPeriod(-midnight, Integer.MAX_VALUE))
        .map(night -> new PlanCurve(instructed.power(), night.setpoints()));
  }

  /**
   * Revisions that are no longer stored may have added or dropped a setpoint other than a
   * deferrable load. So those are certain only if all candidates and {@code source} agree on them.
   */
  private static boolean isUnambiguous(DayPlan plan, PlanVersion version, PlanCurve source) {
    DeliveryDay day = plan.getDay();
    PlanCurve expected = withFrozenNight(day, plan.curve(), source);
    PlanCurve loads = source.shiftDeferrableLoads(0);
    return listCurvesWithNightPower(version, day, source).stream()
        .allMatch(
            curve -> hasSameNightSetpoints(day, withFrozenNight(day, curve, loads), expected));
  }

  private void reportNight(AgentConfig agent, DeliveryDay day) {
    LOG.warn(
        "The setpoints of agent {} in the night after {} may differ from its power; submit that date's plans again",
        agent.id(),
        day.date());
    unverifiedNights.add(Map.entry(agent.number(), day.date()));
  }

  /** Every other version of submitted plans has the time of its acceptance. */
  static boolean isConverted(PlanVersion version) {
    return !version.isImported()
        && !version.isRestored()
        && version.getTerms().continuation().acceptedMillis() <= UNVERIFIED_MILLIS;
  }

  /** Returns the candidate with the night's power in the oldest version from before the freeze. */
  private Optional<PlanCurve> findEarlierCandidate(
      AgentConfig agent,
      DeliveryDay day,
      PlanVersion current,
      PlanCurve instructed,
      long freezeMillis) {
    String date = day.date().toString();
    return store.getVersions(agent.number(), date).stream()
        .filter(plans -> !current.hasPlans(plans))
        .flatMap(plans -> store.findVersion(agent.number(), date, plans).stream())
        .filter(ConvertedNightRepair::isConverted)
        .filter(version -> version.getTerms().source().submittedMillis() < freezeMillis)
        .sorted(Comparator.comparingLong(version -> version.getTerms().source().submittedMillis()))
        .map(version -> listCurvesWithNightPower(version, day, instructed))
        .filter(curves -> !curves.isEmpty())
        .findFirst()
        .filter(
            curves -> curves.stream().map(curve -> getNight(day, curve)).distinct().count() == 1)
        .map(curves -> curves.get(0));
  }

  private static List<PlanCurve> listCurvesWithNightPower(
      PlanVersion version, DeliveryDay day, PlanCurve instructed) {
    return IntStream.range(0, version.getPlans().getPlanCount())
        .mapToObj(index -> version.getCurve(index, day.slotSeconds()))
        .filter(curve -> hasSameNightPower(day, curve, instructed))
        .toList();
  }

  /**
   * The digest stays, so that the next date takes the change for one of loads and keeps its power.
   */
  private static PlanVersion replaceSetpoints(
      PlanVersion version, DeliveryDay day, PlanCurve source) {
    Submission submitted = version.getSubmitted();
    List<Submission.Annotation> annotations =
        IntStream.range(0, submitted.annotations().size())
            .mapToObj(
                index -> {
                  Submission.Annotation own = submitted.getAnnotation(index);
                  return hasSameNightPower(day, version.getCurve(index, day.slotSeconds()), source)
                      ? new Submission.Annotation(
                          own.id(),
                          own.payload(),
                          withFrozenNight(
                                  day, new PlanCurve(StepSeries.EMPTY, own.setpoints()), source)
                              .setpoints())
                      : own;
                })
            .toList();
    return new PlanVersion(new Submission(submitted.plans(), annotations), version.getTerms());
  }

  /** With the same terms, the store would take the version for a repetition. */
  private static PlanVersion withAcceptance(PlanVersion version, long acceptedMillis) {
    VersionTerms.Continuation old = version.getTerms().continuation();
    var accepted =
        new VersionTerms.Continuation(
            acceptedMillis,
            old.fixedSecond(),
            old.instruction(),
            old.exclusions(),
            old.carryOver());
    return version.withTerms(terms -> terms.withSource(terms.source(), accepted));
  }

  private static PlanCurve withFrozenNight(DeliveryDay day, PlanCurve curve, PlanCurve source) {
    return curve.withFrozenSetpoints(FollowedPlan.getDaySeconds(day), source);
  }

  private static boolean hasSameNightPower(DeliveryDay day, PlanCurve first, PlanCurve second) {
    return Arrays.equals(
        getNight(day, first).power().computeSlotMeans(day.slotSeconds()),
        getNight(day, second).power().computeSlotMeans(day.slotSeconds()));
  }

  private static boolean hasSameNightSetpoints(DeliveryDay day, PlanCurve first, PlanCurve second) {
    return first.hasSameSetpoints(second, FollowedPlan.getDaySeconds(day));
  }

  private static PlanCurve getNight(DeliveryDay day, PlanCurve curve) {
    int midnight = FollowedPlan.getDaySeconds(day);
    return curve.extractPeriod(midnight, Math.max(midnight, curve.getEndSecond()));
  }
}
