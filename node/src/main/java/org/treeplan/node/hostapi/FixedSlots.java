package org.treeplan.node.hostapi;

import java.util.Arrays;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.function.Function;
import org.treeplan.core.calendar.DeliveryDay;
import org.treeplan.core.plan.PlanSet;
import org.treeplan.node.config.AgentConfig;
import org.treeplan.node.plans.FollowedPlan;
import org.treeplan.node.plans.PlanStore;
import org.treeplan.node.plans.RoundFiles;
import org.treeplan.node.plans.Submission;
import org.treeplan.protocol.host.HostQueries;
import org.treeplan.protocol.host.Instruction;
import org.treeplan.protocol.host.InstructionFinder;
import org.treeplan.protocol.host.KnownRound;
import org.treeplan.protocol.host.KnownRounds;
import org.treeplan.protocol.member.Selection;

/**
 * Keeps new plans from changing an instruction in elapsed slots, or in a next day that is final.
 */
record FixedSlots(HostQueries host, PlanStore store, RoundFiles rounds) {
  /** Returns the result of {@code parser} as it must be stored, or refuses it. */
  Submission readSubmission(
      AgentConfig agent, DeliveryDay day, Function<FollowedPlan, Submission> parser) {
    FollowedPlan followed = findFollowedPlan(agent, day);
    Submission submission = parser.apply(followed);
    if (followed.watts().length == 0 || !changesPlans(agent, day, submission.plans())) {
      return submission;
    }
    followed.checkPlans(submission);
    return followed.restrictPlans(submission);
  }

  FollowedPlan findFollowedPlan(AgentConfig agent, DeliveryDay day) {
    long slot =
        Math.floorDiv(getNowMillis() - day.getStart().toEpochMilli(), 1000L * day.slotSeconds());
    boolean isNextDayFinal =
        rounds.getRounds(day.date().plusDays(1).toString()).rounds().stream()
            .anyMatch(KnownRound::isFinal);
    if (slot >= day.getSlotCount() || (slot < 0 && !isNextDayFinal)) {
      return FollowedPlan.createEmpty(day);
    }
    return new FollowedPlan(
        day,
        findPlan(agent, day)
            .map(Selection::watts)
            .filter(watts -> watts.length >= day.getSlotCount())
            .orElse(new int[0]),
        slot < 0 ? OptionalInt.empty() : OptionalInt.of((int) slot),
        isNextDayFinal);
  }

  /**
   * Plans that are repeated, or submitted again after a loss, must keep their digest. Without a
   * run, nothing was instructed.
   */
  private boolean changesPlans(AgentConfig agent, DeliveryDay day, PlanSet plans) {
    String date = day.date().toString();
    return !rounds.getRounds(date).rounds().isEmpty()
        && store
            .findLatestSubmission(agent.number(), date)
            .filter(latest -> latest.hasPlans(plans))
            .isEmpty()
        && findPlan(agent, day)
            .filter(
                backup ->
                    backup.plans().isEmpty()
                        && backup.planIndex() < plans.getPlanCount()
                        && Arrays.equals(backup.watts(), plans.getWatts(backup.planIndex())))
            .isEmpty();
  }

  private Optional<Selection> findPlan(AgentConfig agent, DeliveryDay day) {
    KnownRounds known = rounds.getRounds(day.date().toString());
    return new InstructionFinder(agent.toIdentity(), store, day.date().toString(), known)
        .findInstruction(known.findInForce(getNowMillis()))
        .map(Instruction::plan);
  }

  private long getNowMillis() {
    return host.getLedgerTimeMillis().orElseGet(System::currentTimeMillis);
  }
}
