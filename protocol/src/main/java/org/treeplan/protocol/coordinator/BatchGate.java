package org.treeplan.protocol.coordinator;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.treeplan.protocol.admission.BatchRule;
import org.treeplan.protocol.admission.CarryOverRule;
import org.treeplan.protocol.admission.LostBatchRule;
import org.treeplan.protocol.admission.OfferTable;
import org.treeplan.protocol.admission.SubtractedBatch;
import org.treeplan.protocol.attendance.AgentStatus;
import org.treeplan.protocol.attendance.RunAttendance;
import org.treeplan.protocol.message.MemberStatus;
import org.treeplan.protocol.timing.Timeouts;

/**
 * Chooses the members of each batch in one epoch, and records them in the ledger before their masks
 * are released.
 */
final class BatchGate {
  /** Round 0 is attempted this often before it leaves out the cohorts that have failed. */
  private static final int MAX_FIRST_ATTEMPTS = 3;

  /** With this share of the cohorts, the others come in a batch instead of delaying round 0. */
  private static final double MIN_FIRST_COHORT_SHARE = 0.9;

  /** A faulty member is no longer polled after this many batches of an epoch have lacked it. */
  private static final int MAX_FAULTY_MISS_COUNT = 3;

  private final CoordinatedRun run;
  private final Committer committer;
  private final Consumer<Boolean> changeHorizon;

  /** Whether the ledger may have no record of a release of this date's default plans. */
  private boolean hasUnrecordedRelease;

  /** The members that the latest batch was planned with, and those that it has lacked. */
  private BitSet plannedAgents = new BitSet();

  private BitSet lackedAgents = new BitSet();

  /**
   * The members of the batches that the root has subtracted, and those that were new in the last.
   */
  private final BitSet subtractedAgents = new BitSet();

  private BitSet retriedAgents = new BitSet();

  private final Map<Integer, Integer> missCountsByFaultyAgent = new TreeMap<>();

  private int firstAttemptCount;
  private long firstAttemptNanos;

  BatchGate(
      CoordinatedRun run,
      Committer committer,
      Consumer<Boolean> changeHorizon,
      boolean hasUnrecordedRelease) {
    this.run = run;
    this.committer = committer;
    this.changeHorizon = changeHorizon;
    this.hasUnrecordedRelease = hasUnrecordedRelease && run.rosterPolicy.includesEnrolledHomes();
  }

  /** Returns the offsets of each zone that could be opened now, by agent number. */
  List<OfferTable> selectBatches() {
    List<OfferTable> batches =
        retriedAgents.isEmpty() ? List.of() : selectBatches(retriedAgents::get);
    if (batches.isEmpty()) {
      batches = selectBatches(agent -> !lackedAgents.get(agent));
    }
    return batches.isEmpty() && !lackedAgents.isEmpty() ? selectBatches(agent -> true) : batches;
  }

  /**
   * Returns one of {@code stored} in which most members still make the same offer, but are in no
   * batch.
   */
  Optional<SubtractedBatch> findBlockedBatch(List<SubtractedBatch> stored) {
    return stored.stream().filter(this::isBlocked).findFirst();
  }

  private boolean isBlocked(SubtractedBatch stored) {
    BitSet selectedNumbers = new BitSet();
    selectBatches().forEach(batch -> Arrays.stream(batch.agents()).forEach(selectedNumbers::set));
    OfferTable earlier = stored.offers();
    OfferTable current =
        run.offsets.listOffers(
            Arrays.stream(earlier.agents()).map(run.rosterPolicy.roster()::findIndex));
    long blockedCount =
        earlier
            .streamRows()
            .filter(
                row ->
                    run.offsets.hasOffer(current.agents()[row])
                        && current.ids()[row] == earlier.ids()[row]
                        && !selectedNumbers.get(earlier.agents()[row]))
            .count();
    return 2 * blockedCount > earlier.getSize()
        && earlier
            .streamRows()
            .noneMatch(row -> hasWithdrawnOffer(current.agents()[row], earlier.ids()[row]));
  }

  /**
   * The attendance of the amended result tells whether a member that has not answered still waits.
   */
  private boolean hasWithdrawnOffer(int agent, long offerId) {
    if (run.offsets.hasOffer(agent)) {
      return run.offsets.listOffers(IntStream.of(agent)).ids()[0] != offerId;
    }
    RunAttendance recorded = run.getState().getAttendance(run.spec.id());
    return run.attendance.getStatus(agent) != MemberStatus.UNKNOWN
        || (recorded.isJoined(agent) && recorded.getStatus(agent) != AgentStatus.WAITING);
  }

  /** Offsets that have not fitted before must not keep out later ones, so those go next, alone. */
  void recordSubtraction(BitSet agents) {
    retriedAgents = agents.intersects(subtractedAgents) ? (BitSet) agents.clone() : new BitSet();
    retriedAgents.andNot(subtractedAgents);
    subtractedAgents.or(agents);
  }

  /**
   * Returns who is polled for the next batch. Round 0 also polls those who have made no offer,
   * unless it is repeated: a few new members would void it.
   */
  IntPredicate planBatch(boolean hasRounds) {
    BitSet planned = new BitSet();
    selectBatches().forEach(batch -> streamIndexes(batch).forEach(planned::set));
    plannedAgents = planned;
    run.attendance.setBatchMembers(planned);
    boolean isFirst = !hasRounds && createRule().released().groups().isEmpty();
    if (!hasRounds && !isFirst && planned.isEmpty()) {
      // No roll call follows, so only this poll can find the members that complete a group.
      return agent -> true;
    }
    BitSet dayOnlyZones = isFirst ? findDayOnlyZones() : new BitSet();
    return agent ->
        planned.get(agent)
            || (isFirst
                && (!run.offsets.isAvailable(agent) || dayOnlyZones.get(run.zones.getZone(agent))));
  }

  /** Returns the zones whose members join round 0 without their lookahead. */
  BitSet findDayOnlyZones() {
    BitSet zones = new BitSet();
    if (run.spec.request().includesLookahead()) {
      BatchRule rule = createRule();
      listOffersByZone(agent -> true)
          .forEach(
              (zone, offers) ->
                  zones.set(zone, rule.omitsLookahead(offers, listRepeats(offers).getSize() > 0)));
    }
    return zones;
  }

  /** Returns whether round 0 should be attempted again instead of opening {@code checked}. */
  boolean postponesFirstBatch(IterationContext context, List<Batch> checked) {
    return (checked.size() < MIN_FIRST_COHORT_SHARE * context.layout().getTree().getCohortCount()
            || !findDayOnlyZones().equals(context.poll().fixedLookaheadZones())
            || omitsFewMembers(context, checked))
        && claimFirstRetry(context.startNanos());
  }

  /**
   * Returns whether {@code checked} lacks reachable members of a zone that are too few for a later
   * batch.
   */
  private boolean omitsFewMembers(IterationContext context, List<Batch> checked) {
    BitSet omitted = (BitSet) plannedAgents.clone();
    checked.forEach(batch -> Arrays.stream(batch.sum().agents()).forEach(omitted::clear));
    long nowNanos = context.scheduler().getNanoTime();
    return listOffersByZone(
            agent -> omitted.get(agent) && run.attendance.isReachable(agent, nowNanos))
        .values()
        .stream()
        .anyMatch(offers -> offers.getSize() < run.openingPolicy.minMovers());
  }

  /** Ends the epoch unless it has the horizon that round 0 needs. Returns whether it has. */
  boolean checkHorizon() {
    boolean isExpected = run.lookaheadPolicy.isExpected();
    if (isExpected != run.spec.request().includesLookahead()) {
      changeHorizon.accept(isExpected);
      return false;
    }
    return true;
  }

  /** Passes {@code onRecorded} the zones' {@code pools} that may be opened. */
  void requestRelease(List<Pool> pools, Consumer<List<Pool>> onRecorded) {
    List<Pool> permitted = new ArrayList<>();
    List<OfferTable> batches = new ArrayList<>();
    boolean hasUnknownOffer = false;
    lackedAgents = (BitSet) plannedAgents.clone();
    for (Pool pool : pools) {
      pool.streamAgents().forEach(lackedAgents::clear);
      OfferTable batch = listOffers(pool.streamAgents());
      if (createZoneRule(batch).permitsBatch(batch)) {
        permitted.add(pool);
        OfferTable repeats = listRepeats(batch);
        hasUnknownOffer |= repeats.getSize() > 0;
        OfferTable replaced = createRule().listReplacedOffers(batch);
        if (replaced.getSize() > 0) {
          batches.add(replaced);
        }
        batches.add(repeats.getSize() > 0 ? repeats.addUnknownOffer() : batch);
      }
    }
    if (!permitted.isEmpty()) {
      retriedAgents.clear();
    }
    long nowNanos = run.scheduler.getNanoTime();
    lackedAgents.stream()
        .filter(agent -> !run.attendance.isReachable(agent, nowNanos))
        .forEach(run.offsets::recordMissing);
    run.attendance
        .streamFaulty()
        .filter(lackedAgents::get)
        .forEach(agent -> missCountsByFaultyAgent.merge(agent, 1, Integer::sum));
    if (permitted.isEmpty() || !run.openingPolicy.isPrivate()) {
      onRecorded.accept(permitted);
      return;
    }
    List<Pool> released = hasUnknownOffer ? List.of() : permitted;
    hasUnrecordedRelease = false;
    committer.recordRelease(batches, () -> onRecorded.accept(released));
  }

  private List<OfferTable> selectBatches(IntPredicate filter) {
    return listOffersByZone(filter).values().stream()
        .map(this::selectBatch)
        .filter(batch -> batch.getSize() > 0)
        .toList();
  }

  /**
   * A device that fails in a role after the release stays in its group. If that is too small to
   * split, only its reply, which is checked like any other, admits the healthy members.
   */
  private OfferTable selectBatch(OfferTable offers) {
    var rule = new LostBatchRule(createZoneRule(offers));
    OfferTable batch = rule.selectBatch(offers);
    if (batch.getSize() > 0) {
      return batch;
    }
    OfferTable faulty = listFaultyOffers(getZone(offers));
    if (faulty.getSize() == 0) {
      return batch;
    }
    OfferTable completed = rule.selectBatch(offers.appendRows(faulty));
    return streamIndexes(completed).allMatch(run.attendance::isFaulty) ? batch : completed;
  }

  /** Returns the released offers of the faulty members of {@code zone} that may still reply. */
  private OfferTable listFaultyOffers(int zone) {
    long nowNanos = run.scheduler.getNanoTime();
    int[] numbers =
        run.attendance
            .streamFaulty()
            .filter(
                agent ->
                    run.zones.getZone(agent) == zone
                        && run.attendance.isReachable(agent, nowNanos)
                        && missCountsByFaultyAgent.getOrDefault(agent, 0) < MAX_FAULTY_MISS_COUNT)
            .map(run::getAgentNumber)
            .toArray();
    return numbers.length == 0 ? OfferTable.EMPTY : createRule().released().findOffersOf(numbers);
  }

  private IntStream streamIndexes(OfferTable offers) {
    return Arrays.stream(offers.agents()).map(run.rosterPolicy.roster()::findIndex);
  }

  private int getZone(OfferTable offers) {
    return streamIndexes(offers).map(run.zones::getZone).findFirst().orElse(0);
  }

  private Map<Integer, OfferTable> listOffersByZone(IntPredicate filter) {
    Map<Integer, IntStream.Builder> agentsByZone = new TreeMap<>();
    run.offsets
        .streamAvailable()
        .filter(filter.and(agent -> !run.attendance.isFaulty(agent)))
        .forEach(
            agent ->
                agentsByZone
                    .computeIfAbsent(run.zones.getZone(agent), unused -> IntStream.builder())
                    .add(agent));
    Map<Integer, OfferTable> offersByZone = new TreeMap<>();
    agentsByZone.forEach((zone, agents) -> offersByZone.put(zone, listOffers(agents.build())));
    return offersByZone;
  }

  private OfferTable listOffers(IntStream agents) {
    return run.offsets.listOffers(agents).mapAgents(run::getAgentNumber);
  }

  private OfferTable listRepeats(OfferTable batch) {
    return hasUnrecordedRelease
        ? batch
        : new LostBatchRule(createZoneRule(batch)).listRepeats(batch);
  }

  /** Returns the rule for the zone of {@code offers}. */
  private CarryOverRule createZoneRule(OfferTable offers) {
    int zone = getZone(offers);
    return new CarryOverRule(
        createRule(),
        (int)
            run.offsets
                .streamCarryOvers()
                .filter(agent -> run.zones.getZone(agent) == zone)
                .count());
  }

  private BatchRule createRule() {
    return new BatchRule(run.openingPolicy, run.getState().getReleasedOffers(run.spec.key()));
  }

  /** Attempts can fail faster than dead holders are replaced, so they also go on for that long. */
  private boolean claimFirstRetry(long attemptNanos) {
    if (firstAttemptCount++ == 0) {
      firstAttemptNanos = attemptNanos;
    }
    return firstAttemptCount < MAX_FIRST_ATTEMPTS
        || attemptNanos - firstAttemptNanos < 2 * Timeouts.MAX_STALL_NANOS;
  }
}
