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
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.treeplan.core.calendar.DeliveryDay;
import org.treeplan.node.config.AgentConfig;
import org.treeplan.node.plans.FollowedPlan;
import org.treeplan.node.plans.PlanCurve;
import org.treeplan.node.plans.PlanStore;
import org.treeplan.node.plans.PlanVersion;
import org.treeplan.node.plans.Setpoint;
import org.treeplan.node.plans.StepSeries;
import org.treeplan.node.plans.Submission;
import org.treeplan.node.plans.VersionTerms;
import org.treeplan.protocol.host.KnownRound;

/**
 * Repairs what release d1a85489 has converted from plan store format 5. That format served a frozen
 * night in place of the one that a revision stated, and the conversion kept the frozen power with
 * the stated setpoints. The version from before the freeze has the setpoints of that power.
 * Thread-safe. See journal/2603-converted-nights.md.
 */
final class ConvertedNightRepair {
  private static final Logger LOG = LoggerFactory.getLogger(ConvertedNightRepair.class);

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
                    .filter(ConvertedNightRepair::isConverted)
                    .isEmpty());
    return !unverifiedNights.isEmpty();
  }

  /** Changes nothing if the night after {@code day} is right. */
  void repairNight(AgentConfig agent, DeliveryDay day) throws IOException {
    synchronized (store.getLock(agent.number())) {
      PlanVersion current =
          schedule.findVersion(agent, day).filter(ConvertedNightRepair::isConverted).orElse(null);
      if (current == null) {
        return;
      }
      DeliveryDay nextDay = schedule.createDay(day.date().plusDays(1));
      long freezeMillis =
          schedule.findRound(nextDay).map(KnownRound::openedAtMillis).orElse(Long.MAX_VALUE);
      if (current.getTerms().source().submittedMillis() < freezeMillis) {
        return;
      }
      PlanCurve instructed = schedule.findPlan(agent, day).orElseThrow().curve();
      List<PlanCurve> frozen = listCurvesWithNightPower(current, day, instructed);
      Optional<PlanCurve> source = findSource(agent, day, current, instructed);
      if (source.isEmpty()) {
        if (!isVerified(agent, day, instructed, frozen)) {
          reportNight(agent, day);
        }
        return;
      }
      // Format 5 served the stated setpoint of a battery that only the revision names.
      if (getNight(day, instructed).hasBatteryDifference(getNight(day, source.get()))) {
        reportNight(agent, day);
      }
      if (!frozen.stream()
          .allMatch(curve -> hasSetpoints(day, curve, getNight(day, source.get())))) {
        LOG.warn(
            "Restoring the setpoints of agent {} in the night after {}", agent.id(), day.date());
        PlanVersion repaired = replaceSetpoints(current, day, source.get());
        editor.changeVersions(
            agent,
            day,
            latest -> latest.stream().map(each -> each.isReserved() ? each : repaired).toList());
      }
    }
  }

  /**
   * A night is right if the next date's plans include it, or if its candidates agree on it and its
   * power covers its loads.
   *
   * @param frozen the candidates that have the night's power of {@code instructed}
   */
  private boolean isVerified(
      AgentConfig agent, DeliveryDay day, PlanCurve instructed, List<PlanCurve> frozen) {
    boolean isIncluded =
        schedule
            .findVersion(agent, schedule.createDay(day.date().plusDays(1)))
            .flatMap(next -> next.getTerms().carryOver())
            .filter(carryOver -> hasSetpoints(day, instructed, carryOver.included()))
            .isPresent();
    boolean isConsistent =
        frozen.stream().allMatch(curve -> hasSetpoints(day, curve, getNight(day, instructed)))
            && Arrays.stream(
                    getNight(day, instructed).subtractLoads().computeSlotMeans(day.slotSeconds()))
                .allMatch(watts -> watts >= 0);
    return isIncluded || isConsistent;
  }

  private void reportNight(AgentConfig agent, DeliveryDay day) {
    LOG.warn(
        "The setpoints of agent {} in the night after {} may differ from its power; submit that date's plans again",
        agent.id(),
        day.date());
    unverifiedNights.add(Map.entry(agent.number(), day.date()));
  }

  /** Every other version of submitted plans has the time of its acceptance. */
  private static boolean isConverted(PlanVersion version) {
    return !version.isImported()
        && !version.isRestored()
        && version.getTerms().continuation().acceptedMillis() == 0;
  }

  /** Searches the oldest version first, because later ones can have been converted wrongly too. */
  private Optional<PlanCurve> findSource(
      AgentConfig agent, DeliveryDay day, PlanVersion current, PlanCurve instructed) {
    String date = day.date().toString();
    return store.getVersions(agent.number(), date).stream()
        .filter(plans -> !current.hasPlans(plans))
        .flatMap(plans -> store.findVersion(agent.number(), date, plans).stream())
        .filter(ConvertedNightRepair::isConverted)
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
  private PlanVersion replaceSetpoints(PlanVersion version, DeliveryDay day, PlanCurve source) {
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
                          replaceDeferrableLoads(own.setpoints(), day, source))
                      : own;
                })
            .toList();
    VersionTerms terms = version.getTerms();
    VersionTerms.Continuation old = terms.continuation();
    // With the same terms, the store would take the version for a repetition.
    var accepted =
        new VersionTerms.Continuation(
            schedule.getNow().toEpochMilli(),
            old.fixedSecond(),
            old.instruction(),
            old.exclusions(),
            old.carryOver());
    return new PlanVersion(
        new Submission(submitted.plans(), annotations), terms.withSource(terms.source(), accepted));
  }

  private static List<Setpoint> replaceDeferrableLoads(
      List<Setpoint> own, DeliveryDay day, PlanCurve source) {
    PlanCurve spliced =
        new PlanCurve(StepSeries.EMPTY, own).splice(FollowedPlan.getDaySeconds(day), source);
    return Stream.concat(
            own.stream().filter(setpoint -> !Setpoint.isDeferrable(setpoint.name())),
            spliced.shiftDeferrableLoads(0).setpoints().stream())
        .toList();
  }

  private static boolean hasSameNightPower(DeliveryDay day, PlanCurve first, PlanCurve second) {
    return Arrays.equals(
        getNight(day, first).power().computeSlotMeans(day.slotSeconds()),
        getNight(day, second).power().computeSlotMeans(day.slotSeconds()));
  }

  /** Compares the deferrable loads of {@code night} with those of {@code curve} after midnight. */
  private static boolean hasSetpoints(DeliveryDay day, PlanCurve curve, PlanCurve night) {
    StepSeries difference =
        getNight(day, curve)
            .shiftDeferrableLoads(0)
            .sumLoads()
            .addScaled(night.shiftDeferrableLoads(0).sumLoads(), -1);
    return Arrays.stream(difference.computeSlotMeans(day.slotSeconds()))
        .allMatch(watts -> watts == 0);
  }

  private static PlanCurve getNight(DeliveryDay day, PlanCurve curve) {
    int midnight = FollowedPlan.getDaySeconds(day);
    return curve.extractPeriod(midnight, Math.max(midnight, curve.getEndSecond()));
  }
}
