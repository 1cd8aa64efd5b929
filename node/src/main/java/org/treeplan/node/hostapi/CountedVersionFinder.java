package org.treeplan.node.hostapi;

import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.treeplan.core.calendar.DeliveryDay;
import org.treeplan.node.config.AgentConfig;
import org.treeplan.node.plans.CarryOver;
import org.treeplan.node.plans.Night;
import org.treeplan.node.plans.PlanVersion;
import org.treeplan.protocol.host.KnownRounds;
import org.treeplan.protocol.host.RoundReader;
import org.treeplan.protocol.member.PlanSource;

/**
 * Recovers the carry-over of plans that are submitted again because a disk was lost before their
 * backup. The round's token names the counted values, so it confirms the right one exactly.
 */
record CountedVersionFinder(HomeSchedule schedule, AgentConfig agent, DeliveryDay day) {
  /**
   * Returns {@code draft} with the carry-over under which it has the lost plan, if there is one.
   */
  Optional<PlanVersion> findCountedVersion(PlanVersion draft, DayPlan previous) {
    // Read once: a backup that arrives during the search would resolve the token for any night.
    KnownRounds known = schedule.rounds().getRounds(day.date().toString());
    if (!hasLostPlan(known, schedule.store())) {
      return Optional.empty();
    }
    return Stream.concat(
            Stream.of(Optional.<Night>empty()), streamNights(previous).map(Optional::of))
        .map(night -> CarryOver.create(night, agent.powerLimitWatts()))
        .map(carryOver -> draft.withTerms(terms -> terms.withCarryOver(carryOver)))
        .map(version -> HomeSchedule.addCarryOver(version, previous))
        .filter(version -> !hasLostPlan(known, (number, date) -> List.of(version.getPlans())))
        .findFirst();
  }

  /** Returns the nights that the previous date may have had at the first submission. */
  private static Stream<Night> streamNights(DayPlan previous) {
    PlanVersion version = previous.getVersion();
    return IntStream.range(0, version.getPlans().getPlanCount())
        .mapToObj(index -> version.getCurve(index, previous.getSlotSeconds()))
        .map(previous.eligibility().dates()::extractNight)
        .map(curve -> new Night(curve, version.getTerms().source()));
  }

  private boolean hasLostPlan(KnownRounds known, PlanSource source) {
    return known.rounds().stream()
        .limit(1)
        .anyMatch(round -> new RoundReader(round, known, source).hasLostPlan(agent.toIdentity()));
  }
}
