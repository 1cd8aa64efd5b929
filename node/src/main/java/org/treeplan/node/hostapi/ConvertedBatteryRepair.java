package org.treeplan.node.hostapi;

import java.io.IOException;
import java.util.List;
import java.util.Optional;
import org.treeplan.core.calendar.DeliveryDay;
import org.treeplan.node.config.AgentConfig;
import org.treeplan.node.plans.FollowedPlan;
import org.treeplan.node.plans.PlanCurve;
import org.treeplan.node.plans.PlanVersion;
import org.treeplan.node.plans.ServedPlan;
import org.treeplan.node.plans.Setpoint;
import org.treeplan.node.plans.Submission;
import org.treeplan.node.plans.VersionTerms;

/**
 * Plan store format 5 carried only deferrable loads into the next date. Release d1a85489 has
 * converted each other setpoint of the night into zeros in that date's plans, which switch a
 * battery off. This replaces them by the night's values. Stated setpoints leave the power as it is.
 */
record ConvertedBatteryRepair(PlanEditor editor) {
  /** Must follow the repair of the night before {@code day}, under the agent's lock. */
  void repairMorning(AgentConfig agent, DeliveryDay day) throws IOException {
    HomeSchedule schedule = editor.schedule();
    DayPlan previous = schedule.findPreviousPlan(agent, day).orElse(null);
    if (previous == null) {
      return;
    }
    int midnight = FollowedPlan.getDaySeconds(previous.getDay());
    PlanCurve night = previous.curve().extractPeriod(midnight, 2 * midnight);
    String date = day.date().toString();
    if (editor.store().listLatest(agent.number(), date).stream()
        .allMatch(version -> replaceZeros(version, night).isEmpty())) {
      return;
    }
    PlanCurve instructed = schedule.findPlan(agent, day).orElseThrow().curve();
    editor.changeVersions(
        agent,
        day,
        latest -> latest.stream().map(each -> replaceZeros(each, night).orElse(each)).toList());
    // An instruction that has not got the zeros yet stays as it is.
    if (instructed.setpoints().stream().noneMatch(setpoint -> isZeroedSetpoint(setpoint, night))) {
      restoreRecord(agent, day, instructed);
    }
  }

  private void restoreRecord(AgentConfig agent, DeliveryDay day, PlanCurve curve) {
    var served = editor.schedule().rounds().getServed();
    synchronized (served.getLock(agent.number())) {
      ServedPlan plan = editor.schedule().getServedPlan(agent, day);
      served.putPlan(
          day.date().toString(),
          new ServedPlan(
              plan.agent(),
              Optional.of(curve),
              plan.submittedMillis(),
              plan.requestMillis(),
              plan.planIndex(),
              plan.candidateChecksum(),
              plan.run(),
              plan.round(),
              plan.elapsedSecond(),
              plan.backupMillis(),
              plan.hasMoved()));
    }
    served.syncChanges();
  }

  /** Empty if {@code version} has no such zeros. */
  private static Optional<PlanVersion> replaceZeros(PlanVersion version, PlanCurve night) {
    Submission submitted = version.getSubmitted();
    if (!ConvertedNightRepair.isConverted(version)) {
      return Optional.empty();
    }
    List<Submission.Annotation> annotations =
        submitted.annotations().stream().map(own -> replaceZeros(own, night)).toList();
    if (annotations.equals(submitted.annotations())) {
      return Optional.empty();
    }
    var repaired = new Submission(submitted.plans(), annotations);
    VersionTerms terms = version.getTerms();
    VersionTerms.Source old = terms.source();
    var source =
        new VersionTerms.Source(
            old.submittedMillis(),
            repaired.computeDigest(old.slotSeconds()),
            old.slotSeconds(),
            old.overlap(),
            old.continuesPower(),
            old.restoredIndex(),
            old.previousNightSeconds(),
            old.includesServedNight(),
            old.taskDigest());
    return Optional.of(new PlanVersion(repaired, terms.withSource(source, terms.continuation())));
  }

  /** The payload names each setpoint that the member has stated. */
  private static Submission.Annotation replaceZeros(Submission.Annotation own, PlanCurve night) {
    List<Setpoint> setpoints =
        own.setpoints().stream()
            .map(
                setpoint ->
                    isZeroedSetpoint(setpoint, night)
                            && !own.payload().orElse("").contains('"' + setpoint.name() + '"')
                        ? new Setpoint(setpoint.name(), night.getSeries(setpoint.name()))
                        : setpoint)
            .toList();
    return setpoints.equals(own.setpoints())
        ? own
        : new Submission.Annotation(own.id(), own.payload(), setpoints);
  }

  private static boolean isZeroedSetpoint(Setpoint setpoint, PlanCurve night) {
    return !Setpoint.isDeferrable(setpoint.name())
        && isZero(setpoint)
        && !isZero(new Setpoint(setpoint.name(), night.getSeries(setpoint.name())));
  }

  private static boolean isZero(Setpoint setpoint) {
    return new PlanCurve(PlanCurve.EMPTY.power(), List.of(setpoint))
        .hasSameSetpoints(PlanCurve.EMPTY, 0);
  }
}
