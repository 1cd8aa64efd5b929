package org.treeplan.node.hostapi;

import java.io.IOException;
import java.time.LocalDate;
import java.util.Arrays;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.treeplan.core.calendar.DeliveryDay;
import org.treeplan.node.config.AgentConfig;
import org.treeplan.node.plans.CarryOver;
import org.treeplan.node.plans.FollowedPlan;
import org.treeplan.node.plans.PlanStore;
import org.treeplan.node.plans.PlanVersion;
import org.treeplan.node.plans.Submission;
import org.treeplan.protocol.host.HostQueries;
import org.treeplan.protocol.member.Selection;

/**
 * Stores each change of a home's plans as a version that continues its instruction, and carries a
 * changed load after midnight into the next day's plans. Thread-safe.
 */
record PlanEditor(HomeSchedule schedule, HostQueries host, PlanStore store) {
  private static final Logger LOG = LoggerFactory.getLogger(PlanEditor.class);

  /** Refuses a plan that cannot continue the instruction. */
  PlanVersion submitPlans(
      AgentConfig agent, DeliveryDay day, Submission received, long reservedAfterMillis)
      throws IOException {
    PlanVersion stored =
        store.submitPlans(
            agent.number(),
            day.date().toString(),
            reservedAfterMillis,
            latest ->
                latest
                    .filter(known -> known.getSubmitted().plans().hasSameContent(received.plans()))
                    .map(
                        known ->
                            updateVersion(
                                agent, day, known.withAnnotations(received.annotations())))
                    .orElseGet(() -> createVersion(agent, day, received)));
    announceChange(agent, day);
    return stored;
  }

  /** See {@link PlanStore#setOptOut}. */
  Optional<PlanVersion> setOptOut(AgentConfig agent, DeliveryDay day, boolean isOptedOut)
      throws IOException {
    Optional<PlanVersion> stored =
        store.setOptOut(
            agent.number(),
            day.date().toString(),
            isOptedOut,
            latest -> updateVersion(agent, day, latest));
    announceChange(agent, day);
    return stored;
  }

  /** Opts out until the agent's next submission. Empty without plans. */
  Optional<PlanVersion> withdrawPlans(AgentConfig agent, DeliveryDay day) throws IOException {
    Optional<PlanVersion> stored =
        store.revisePlans(
            agent.number(),
            day.date().toString(),
            latest ->
                latest.isOptedOut()
                    ? latest
                    : updateVersion(agent, day, latest)
                        .withOptOut(PlanVersion.OptOut.UNTIL_NEXT_SUBMISSION));
    announceChange(agent, day);
    return stored;
  }

  /** Carries the instruction of {@code date} into the next day's plans, and tells its run. */
  void updateNextDay(AgentConfig agent, LocalDate date) {
    DeliveryDay next = schedule.createDay(date.plusDays(1));
    String nextDate = next.date().toString();
    boolean isOutdated =
        store
            .findLatest(agent.number(), nextDate)
            .filter(latest -> !latest.hasPlans(addCarryOver(agent, next, latest).getPlans()))
            .isPresent();
    if (isOutdated && host.hasEnrolledSecret(agent.number()) && findBackup(agent, next).isEmpty()) {
      try {
        store.revisePlans(agent.number(), nextDate, latest -> updateVersion(agent, next, latest));
        host.notifyPlans(agent.number(), nextDate);
      } catch (IOException e) {
        LOG.error(
            "Cannot update the plans for {}; check the data directory's disk: {}",
            nextDate,
            e.toString());
      }
    }
  }

  private void announceChange(AgentConfig agent, DeliveryDay day) {
    host.notifyPlans(agent.number(), day.date().toString());
    updateNextDay(agent, day.date());
  }

  private PlanVersion createVersion(AgentConfig agent, DeliveryDay day, Submission received) {
    FollowedPlan followed = findInstructedPlan(agent, day);
    // Plans that are submitted again after a loss must keep their digest.
    boolean isRestored =
        findBackup(agent, day)
            .filter(backup -> backup.planIndex() < received.plans().getPlanCount())
            .filter(
                backup ->
                    Arrays.equals(backup.watts(), received.plans().getWatts(backup.planIndex())))
            .isPresent();
    int[] includedWatts =
        schedule
            .findPreviousPlan(agent, day)
            .map(DayPlan::getWattsAfterMidnight)
            .orElse(new int[0]);
    return (followed.watts().length == 0 || isRestored
            ? PlanVersion.of(received)
            : PlanVersion.createAligned(received, followed))
        .withCarryOver(new CarryOver(includedWatts, new int[0], agent.powerLimitWatts()));
  }

  private PlanVersion updateVersion(AgentConfig agent, DeliveryDay day, PlanVersion version) {
    return addCarryOver(agent, day, version).continueFrom(findInstructedPlan(agent, day));
  }

  private PlanVersion addCarryOver(AgentConfig agent, DeliveryDay day, PlanVersion version) {
    return version
        .findCarryOver()
        .flatMap(unused -> schedule.findPreviousPlan(agent, day))
        .map(previous -> previous.carryInto(version))
        .orElse(version);
  }

  /** Without a run, nothing was instructed. */
  private FollowedPlan findInstructedPlan(AgentConfig agent, DeliveryDay day) {
    return schedule.rounds().getRounds(day.date().toString()).rounds().isEmpty()
        ? FollowedPlan.createEmpty(day)
        : schedule.findFollowedPlan(agent, day);
  }

  /** Returns the instruction if it comes from a backup at the ledger. */
  private Optional<Selection> findBackup(AgentConfig agent, DeliveryDay day) {
    return schedule
        .findPlan(agent, day)
        .filter(plan -> plan.version().isEmpty())
        .map(plan -> plan.instruction().plan());
  }
}
