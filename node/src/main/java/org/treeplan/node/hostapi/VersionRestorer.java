package org.treeplan.node.hostapi;

import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.treeplan.core.calendar.DeliveryDay;
import org.treeplan.core.plan.PlanSet;
import org.treeplan.node.config.AgentConfig;
import org.treeplan.node.plans.CarryOver;
import org.treeplan.node.plans.FollowedPlan;
import org.treeplan.node.plans.PlanVersion;
import org.treeplan.node.plans.Submission;
import org.treeplan.protocol.host.Instruction;
import org.treeplan.protocol.host.InstructionFinder;
import org.treeplan.protocol.host.KnownRound;
import org.treeplan.protocol.member.AgentIdentity;
import org.treeplan.protocol.member.Selection;

/**
 * Rebuilds a version that a run counts and that the disk has lost, from the same submission. Its
 * digest also covers a carry-over and an alignment, so each possible one is tried.
 */
record VersionRestorer(HomeSchedule schedule, AgentConfig agent, DeliveryDay day) {
  /**
   * Bounds the pairs of a submitted plan and one of the previous day whose setpoints are compared.
   */
  private static final int MAX_COMPARED_PLAN_COUNT = 2048;

  /** Returns whether a known round counts the agent by {@code version}. */
  boolean isCounted(PlanVersion version) {
    AgentIdentity identity = agent.toIdentity();
    List<PlanSet> versions =
        schedule
            .createFinder(agent, day)
            .source()
            .getVersions(identity.getNumber(), day.date().toString());
    return schedule.rounds().getRounds(day.date().toString()).rounds().stream()
        .anyMatch(round -> round.countsPlans(identity, version.getPlans(), versions));
  }

  /** {@code carryOver} is that of a new submission. */
  Optional<PlanVersion> findCountedVersion(
      Submission received, CarryOver carryOver, FollowedPlan followed) {
    InstructionFinder finder = schedule.createFinder(agent, day);
    if (!finder.hasLostPlans()) {
      return Optional.empty();
    }
    Optional<Selection> backup =
        finder
            .findBackup()
            .filter(
                plan ->
                    plan.planIndex() >= 0 && plan.planIndex() < received.plans().getPlanCount());
    Stream<int[]> missingWatts =
        Stream.of(
                Stream.of(new int[0]),
                streamPreviousChanges(),
                // Any change that all candidates share would pass for a carry-over.
                backup
                    .filter(unused -> finder.isBackupOf(received.plans()))
                    .map(
                        plan ->
                            subtractWatts(
                                plan.watts(), received.plans().getWatts(plan.planIndex()), 0))
                    .stream())
            .flatMap(changes -> changes);
    return Stream.concat(
            Stream.concat(
                    Stream.concat(
                        streamPreviousCarryOvers(
                            MAX_COMPARED_PLAN_COUNT / received.plans().getPlanCount()),
                        streamCarryOversWithoutInstruction()),
                    missingWatts.map(carryOver::withMissingWatts))
                .map(PlanVersion.of(received)::withCarryOver)
                .map(this::addCarryOver),
            backup.stream()
                .flatMap(plan -> streamAlignments(plan, followed))
                .map(
                    alignment ->
                        PlanVersion.alignPlans(received, alignment).withCarryOver(carryOver)))
        .filter(this::isCounted)
        .findFirst()
        .map(
            version ->
                Optional.of(version.continueFrom(followed)).filter(this::isCounted).orElse(version))
        // Plans that have the backup's plan were valid when it was selected.
        .or(
            () ->
                backup
                    .filter(
                        plan ->
                            Arrays.equals(
                                plan.watts(), received.plans().getWatts(plan.planIndex())))
                    .map(
                        plan -> {
                          followed.checkNearestPlan(received, carryOver);
                          return PlanVersion.of(received)
                              .withCarryOver(carryOver)
                              .continueFrom(followed);
                        }));
  }

  /**
   * Returns the counted form of {@code version} if a disconnected host has taken it to include
   * another instruction of the previous day than the selection that its run already knew.
   */
  Optional<PlanVersion> findCountedCarryOver(PlanVersion version) {
    long openedAtMillis =
        schedule.rounds().getRounds(day.date().toString()).rounds().stream()
            .findFirst()
            .filter(round -> round.wasFollowedBy(agent.number()))
            .map(KnownRound::openedAtMillis)
            .orElse(Long.MIN_VALUE);
    return schedule
        .findPreviousPlan(agent, day)
        .filter(previous -> previous.getSource() == Instruction.Source.SELECTION)
        .filter(previous -> previous.round().orElseThrow().openedAtMillis() <= openedAtMillis)
        .filter(
            unused ->
                version.findCarryOver().isPresent()
                    && !isCountedIgnoringOptOut(addCarryOver(version)))
        .map(
            previous ->
                version.withCarryOver(
                    previous.createCarryOver(
                        agent.powerLimitWatts(),
                        version.findCarryOver().orElseThrow().mayRemoveLoads())))
        .filter(this::isCountedIgnoringOptOut);
  }

  /** The lost disk may have had another opt-out than {@code version}. */
  private boolean isCountedIgnoringOptOut(PlanVersion version) {
    return Stream.of(PlanVersion.OptOut.NONE, PlanVersion.OptOut.PERSISTENT)
        .map(version::withOptOut)
        .anyMatch(this::isCounted);
  }

  private PlanVersion addCarryOver(PlanVersion version) {
    return schedule.addCarryOver(agent, day, version);
  }

  /**
   * Returns the carry-overs of plans that include the previous day's instruction or a candidate.
   */
  private Stream<CarryOver> streamPreviousCarryOvers(int maxCandidateCount) {
    return schedule.findPreviousPlan(agent, day).stream()
        .flatMap(
            previous ->
                Stream.concat(
                    Stream.of(previous),
                    previous.instruction().plan().plans().stream()
                        .flatMapToInt(plans -> IntStream.range(0, plans.getPlanCount()))
                        .limit(maxCandidateCount)
                        .mapToObj(previous::selectCandidate)))
        .flatMap(
            included ->
                Stream.of(false, true)
                    .map(
                        mayRemoveLoads ->
                            included.createCarryOver(agent.powerLimitWatts(), mayRemoveLoads)));
  }

  /** Returns the carry-overs of plans that preceded those of the previous day. */
  private Stream<CarryOver> streamCarryOversWithoutInstruction() {
    return Stream.of(false, true)
        .filter(unused -> schedule.findPreviousPlan(agent, day).isPresent())
        .map(
            mayRemoveLoads ->
                CarryOver.createWithoutInstruction(agent.powerLimitWatts(), mayRemoveLoads));
  }

  /** Returns the previous day's instruction minus each of its candidates, after midnight. */
  private Stream<int[]> streamPreviousChanges() {
    return schedule.findPreviousPlan(agent, day).stream()
        .flatMap(
            previous ->
                previous.instruction().plan().plans().stream()
                    .flatMap(
                        plans -> IntStream.range(0, plans.getPlanCount()).mapToObj(plans::getWatts))
                    .map(
                        candidate ->
                            subtractWatts(
                                previous.watts(), candidate, previous.day().getSlotCount())));
  }

  private Stream<FollowedPlan> streamAlignments(Selection backup, FollowedPlan followed) {
    return IntStream.rangeClosed(0, followed.elapsedSlotCount().orElse(0))
        .boxed()
        .flatMap(
            count ->
                Stream.of(false, followed.freezesNextDay())
                    .distinct()
                    .map(
                        freezesNextDay ->
                            new FollowedPlan(
                                day,
                                backup.watts(),
                                Optional.empty(),
                                OptionalInt.of(count),
                                freezesNextDay)));
  }

  private static int[] subtractWatts(int[] first, int[] second, int firstSlot) {
    return IntStream.range(firstSlot, Math.min(first.length, second.length))
        .map(slot -> first[slot] - second[slot])
        .toArray();
  }
}
