package org.treeplan.protocol.coordinator;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.treeplan.core.cost.Objective;
import org.treeplan.protocol.crypto.SplitMix;
import org.treeplan.protocol.message.IterationKind;
import org.treeplan.protocol.message.MemberCounts;
import org.treeplan.protocol.message.MemberStatus;
import org.treeplan.protocol.message.Order;
import org.treeplan.protocol.privacy.Reserve;
import org.treeplan.protocol.privacy.UpdateSelection;
import org.treeplan.protocol.run.RunRequest;
import org.treeplan.protocol.timing.Timeouts;

/**
 * Chooses who is polled for each update of one epoch, and which of its sums are opened. An attempt
 * that would strand a few members is repeated, since too few cannot have an update of their own.
 * Otherwise it opens the sum of those who have answered. Members that keep failing are not worth a
 * repetition, and all repetitions share a small part of the run's time.
 */
final class UpdatePlanner {
  /** An update is attempted this often before it leaves out the members that have failed. */
  private static final int MAX_ATTEMPTS = 3;

  /** Attempts can fail faster than dead holders are replaced, so they also go on for this long. */
  private static final long MIN_RETRY_NANOS = 2 * Timeouts.MAX_STALL_NANOS;

  /** The share of the remaining time that the repetitions of one update may take. */
  private static final double MAX_RETRY_SHARE = 0.25;

  /** The standard profiles take their shape from round 0, so it is repeated for a larger share. */
  private static final double MAX_OMITTED_SHARE = 0.1;

  private final CoordinatedRun run;
  private List<UpdateSelection> selections = List.of();
  private BitSet polledAgents = new BitSet();

  /** The members that the attempt leaves for the next update, so that it has enough of them. */
  private BitSet reservedAgents = new BitSet();

  /** The members that the last attempt has lacked. The next is planned without them if possible. */
  private BitSet missedAgents = new BitSet();

  private boolean hasNearedGate;
  private boolean hasMoved;
  private boolean isPartial;
  private boolean isOverlapping;
  private boolean followsOverlap;

  /** Null unless an update overlaps the search, and has had a roll call. */
  private @Nullable AwaitedMembers awaited;

  /** The members of the latest update that have reached no opened pool. */
  private BitSet lostAgents = new BitSet();

  private int attemptCount;
  private long firstAttemptNanos;
  private long lastAttemptNanos;

  UpdatePlanner(CoordinatedRun run) {
    this.run = run;
  }

  /**
   * The first roll call near gate closure polls every member. A home that has lost power stays
   * connected until a poll finds it silent, and many such homes must postpone the gate.
   *
   * @return who is polled. Between moves, a roll call would void the late moves of active members
   */
  IntPredicate planRollCall(Order order) {
    if (order.waitNanos() == 0 && !order.overlapsUpdate() && !hasNearedGate) {
      hasNearedGate = true;
      run.attendance.unsettleAll();
    }
    BitSet skipped = new BitSet();
    if (order.overlapsUpdate() && hasMoved) {
      skipped.or(run.attendance.selectAgents(MemberStatus.ACTIVE::equals));
      skipped.andNot(run.waitingMembers.selectPending());
    }
    run.waitingMembers.clearPending();
    return agent -> !skipped.get(agent);
  }

  /** Returns who is polled. A relay drops the held update of a member that is polled for a move. */
  IntPredicate planMove(Order order) {
    hasMoved = true;
    if (!order.overlapsUpdate()) {
      return agent -> true;
    }
    BitSet skipped = run.waitingMembers.selectCandidates();
    skipped.or(run.waitingMembers.selectPending());
    return agent -> !skipped.get(agent);
  }

  /** Ends an overlap that the root has ended. */
  void recordOrder(Order order) {
    followsOverlap = isOverlapping;
    isOverlapping = order.overlapsUpdate();
    awaited = isOverlapping ? awaited : null;
  }

  /** Returns {@link MemberCounts#pendingCount} after an iteration of {@code kind}. */
  int countPending(IterationKind kind) {
    if (!isOverlapping) {
      return 0;
    }
    AwaitedMembers members = awaited == null ? new AwaitedMembers(run) : awaited;
    boolean isLast = kind == IterationKind.UPDATE && !isPartial;
    awaited = isLast ? null : members;
    return isLast ? members.countAmong(lostAgents) : members.countPending();
  }

  /** Returns the size of an update that {@code iteration} could open. */
  int countMembers(long iteration) {
    return selectMembers(iteration, run.waitingMembers.selectCandidates()).stream()
        .mapToInt(zone -> zone.getMembers().length)
        .sum();
  }

  /**
   * Returns whether a roll call must precede round 0. A reserve can only be updated by itself if
   * its members change the same parts, and a new horizon changes their statements.
   */
  boolean hasUnsettledReserve() {
    return !selectReserve(run.waitingMembers.selectCandidates()).stream()
        .allMatch(run.attendance::isSettled);
  }

  /**
   * Returns who is polled. Round 0 also polls the members that have no current statement. An update
   * that overlaps the search leaves out the pending members, and is partial if it awaits no role.
   */
  IntPredicate planUpdate(long iteration, boolean hasRounds, Order order) {
    BitSet candidates = run.waitingMembers.selectCandidates();
    isPartial = order.overlapsUpdate() && order.waitNanos() == 0;
    reservedAgents = hasRounds ? new BitSet() : selectReserve(candidates);
    if (order.overlapsUpdate()) {
      reservedAgents = isPartial ? selectDeferred(candidates) : run.waitingMembers.selectPending();
      reservedAgents.and(candidates);
    } else if (hasRounds) {
      // These have had their wait. A settled member lacks a reply only after its first poll.
      run.waitingMembers.selectPending().stream()
          .filter(
              agent ->
                  run.attendance.isUnstable(agent)
                      || !(followsOverlap || run.attendance.isSettled(agent)))
          .forEach(missedAgents::set);
    }
    candidates.andNot(reservedAgents);
    selections = selectMembers(iteration, candidates);
    polledAgents = new BitSet();
    selections.forEach(zone -> Arrays.stream(zone.getMembers()).forEach(polledAgents::set));
    if (!hasRounds) {
      IntStream.range(0, run.rosterPolicy.roster().getSize())
          .filter(
              agent ->
                  !run.attendance.isSettled(agent) || !run.attendance.getStatus(agent).canUpdate())
          .forEach(polledAgents::set);
      polledAgents.andNot(reservedAgents);
    }
    return polledAgents::get;
  }

  /** Returns those of the zones' {@code pools} that are opened; none to repeat the attempt. */
  List<Pool> selectPools(IterationContext context, List<Pool> pools) {
    List<Pool> permitted =
        pools.stream()
            .filter(
                pool ->
                    selections
                        .get(context.getZone(pool.getNumber()))
                        .permitsOpening(pool.streamAgents().toArray()))
            .toList();
    lostAgents = findOmittedAgents(permitted);
    if (isPartial) {
      return permitted;
    }
    boolean hasStaleHorizon =
        !context.poll().hasRounds()
            && !run.lookaheadPolicy.selectZones().equals(run.lookaheadPolicy.getZones());

    if ((hasStaleHorizon || strandsMembers(permitted, context.poll().hasRounds()))
        && claimRetry(context.startNanos())) {
      return List.of();
    }
    attemptCount = permitted.isEmpty() ? attemptCount : 0;
    missedAgents = permitted.isEmpty() ? findOmittedAgents(pools) : new BitSet();
    return permitted;
  }

  private boolean strandsMembers(List<Pool> pools, boolean hasRounds) {
    BitSet omitted = findOmittedAgents(pools);
    int[] countsByZone = new int[run.zones.getZoneCount()];
    int repliedCount = polledAgents.cardinality() - omitted.cardinality();
    omitted.and(run.waitingMembers.selectCandidates());
    BitSet stable = (BitSet) omitted.clone();
    omitted.stream().filter(run.attendance::isUnstable).forEach(stable::clear);
    int stableCount = stable.cardinality();
    omitted.or(reservedAgents);
    omitted.stream().forEach(agent -> countsByZone[run.zones.getZone(agent)]++);
    return (!hasRounds && stableCount > MAX_OMITTED_SHARE * (stableCount + repliedCount))
        || stable.stream()
            .map(run.zones::getZone)
            .anyMatch(zone -> countsByZone[zone] < run.spec.getMinMovers(zone));
  }

  private BitSet findOmittedAgents(List<Pool> pools) {
    BitSet omitted = (BitSet) polledAgents.clone();
    pools.forEach(pool -> pool.streamAgents().forEach(omitted::clear));
    return omitted;
  }

  private boolean claimRetry(long attemptNanos) {
    if (attemptCount == 0 || attemptNanos - lastAttemptNanos > 2 * Timeouts.MAX_LATENCY_NANOS) {
      attemptCount = 0;
      firstAttemptNanos = attemptNanos;
    }
    lastAttemptNanos = run.scheduler.getNanoTime();
    // The next attempt takes the place of the first in this sum.
    boolean hasTime =
        lastAttemptNanos - firstAttemptNanos
            < MAX_RETRY_SHARE * TimeUnit.MILLISECONDS.toNanos(run.getMillisUntilClose());
    return (++attemptCount < MAX_ATTEMPTS || attemptNanos - firstAttemptNanos < MIN_RETRY_NANOS)
        && hasTime;
  }

  /** The splits need not be secret, only independent of every earlier total. */
  private List<UpdateSelection> selectMembers(long iteration, BitSet candidates) {
    RandomGenerator random = createRandom(iteration);
    List<int[]> agentsByZone = groupByZone(candidates);

    return IntStream.range(0, agentsByZone.size())
        .mapToObj(zone -> selectZone(zone, agentsByZone.get(zone), random))
        .toList();
  }

  /** A zone whose homes are all punctual has none, so its round 0 is the sum of their defaults. */
  private BitSet selectReserve(BitSet candidates) {
    BitSet reserve = new BitSet();
    long nowMillis = run.environment.wallClockMillis().getAsLong();
    if (run.spec.getGateClosureMillis() <= Math.max(nowMillis, run.spec.getStartAtMillis())
        || rewardsEnergy()) {
      return reserve;
    }
    List<int[]> agentsByZone = groupByZone(candidates);
    for (int zone = 0; zone < agentsByZone.size(); zone++) {
      if (agentsByZone.get(zone).length < run.zones.getSize(zone)) {
        Arrays.stream(
                Reserve.selectAgents(
                    run.spec.getMinMovers(zone),
                    agentsByZone.get(zone),
                    run.waitingMembers::getChange,
                    run::getAgentNumber))
            .forEach(reserve::set);
      }
    }
    return reserve;
  }

  /** Returns the {@code candidates} that a partial update leaves for the next. */
  private BitSet selectDeferred(BitSet candidates) {
    BitSet deferred = run.waitingMembers.selectPending();
    BitSet prepared = (BitSet) candidates.clone();
    prepared.andNot(deferred);
    List<int[]> agentsByZone = groupByZone(prepared);
    for (int zone = 0; zone < agentsByZone.size(); zone++) {
      Reserve.streamDeferred(
              run.spec.getMinMovers(zone),
              agentsByZone.get(zone),
              run.waitingMembers::getChange,
              agent -> run.attendance.isPrompt(agent) && !run.attendance.isUnstable(agent))
          .forEach(deferred::set);
    }
    return deferred;
  }

  /** The extra energy of a profile then lowers the cost, so the reserve's update would not fit. */
  private boolean rewardsEnergy() {
    RunRequest request = run.spec.request();
    Objective objective = request.search().objective();
    return objective.isPrice()
        && objective.computeGlobalCost(
                Arrays.stream(request.profileShape()).asLongStream().toArray())
            < 0;
  }

  private RandomGenerator createRandom(long iteration) {
    return new SplittableRandom(SplitMix.mix(run.spec.key(), iteration));
  }

  private List<int[]> groupByZone(BitSet agents) {
    List<IntStream.Builder> agentsByZone =
        Stream.generate(IntStream::builder).limit(run.zones.getZoneCount()).toList();
    agents.stream().forEach(agent -> agentsByZone.get(run.zones.getZone(agent)).add(agent));
    return agentsByZone.stream().map(zone -> zone.build().toArray()).toList();
  }

  private UpdateSelection selectZone(int zone, int[] candidates, RandomGenerator random) {
    Function<int[], UpdateSelection> select =
        agents ->
            UpdateSelection.create(
                run.spec.getMinMovers(zone),
                agents,
                run.waitingMembers::getChange,
                run.waitingMembers::isJoined,
                random);
    int[] responsive =
        missedAgents.isEmpty()
            ? candidates
            : Arrays.stream(candidates).filter(agent -> !missedAgents.get(agent)).toArray();
    UpdateSelection selection = select.apply(responsive);
    return selection.getMembers().length > 0 || responsive.length == candidates.length
        ? selection
        : select.apply(candidates);
  }
}
