package org.treeplan.protocol.root;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.treeplan.core.optimize.Signal;
import org.treeplan.core.search.IterationOutcome;
import org.treeplan.core.search.SearchLoop;
import org.treeplan.core.search.SlowHomeRule;
import org.treeplan.protocol.message.IterationKind;
import org.treeplan.protocol.message.MemberCounts;
import org.treeplan.protocol.message.Order;
import org.treeplan.protocol.message.RoleResult;
import org.treeplan.protocol.message.RoleTask;
import org.treeplan.protocol.message.RoundNotice;
import org.treeplan.protocol.message.RoundProposal;
import org.treeplan.protocol.message.SealedContent;
import org.treeplan.protocol.run.RunSpec;
import org.treeplan.protocol.run.RunState;
import org.treeplan.protocol.timing.Timeouts;
import org.treeplan.protocol.tree.Collector;

/**
 * Leads a run for one epoch: it approves sums, holds the working total and orders the next
 * iteration. It has no timers and sees no member; each call of {@link #decide} is one transition.
 *
 * <pre>
 * before round 0: LOADING -> WAITING, WARMING_UP, JOINING, in any order;  JOINING -> LOADING
 * until the gate: LOADING -> AWAITING_GATE -> PREPARING_UPDATE
 * after the gate: PREPARING_UPDATE -> UPDATING; SEARCHING, CERTIFYING, IDLE, in any order -> FINISHED
 * </pre>
 */
public final class Root {
  /** What the root has ordered last. */
  enum State {
    /** The latest committed round. */
    LOADING,

    /** A roll call before the start. */
    WAITING,
    WARMING_UP,

    /** The update of round 0. */
    JOINING,

    /** A roll call before gate closure. The last ones collect the replies of its update. */
    AWAITING_GATE,

    /**
     * A roll call for the replies of all members that wait. It awaits every connected member,
     * unless it is one of an {@link UpdateOverlap}.
     */
    PREPARING_UPDATE,
    UPDATING,
    SEARCHING,

    /** A move that awaits every connected member, so that its proof covers them all. */
    CERTIFYING,

    /** A roll call after the search has stopped, or between the attempts at an update. */
    IDLE,
    FINISHED;

    boolean canPrecede(State next) {
      boolean isBeforeRounds = next == WAITING || next == WARMING_UP || next == JOINING;
      return switch (this) {
        case LOADING -> next != LOADING;
        case WAITING, WARMING_UP -> isBeforeRounds;
        case JOINING -> isBeforeRounds || next == LOADING;
        case AWAITING_GATE -> next == AWAITING_GATE || next == PREPARING_UPDATE;
        case PREPARING_UPDATE, UPDATING, SEARCHING, CERTIFYING, IDLE ->
            !isBeforeRounds && next != AWAITING_GATE && next != LOADING;
        case FINISHED -> false;
      };
    }
  }

  private static final long FIRST_PAUSE_NANOS = 5_000_000;

  /** A revision is reported by the second roll call after it, so the last ones come faster. */
  private static final long CLOSING_NANOS = 4 * Timeouts.IDLE_INTERVAL_NANOS;

  private final RunSpec spec;
  private final ClaimRounding rounding;
  private final StartPolicy start;
  private final Gate gate;
  private final UpdatePolicy updates;
  private final UpdateOverlap overlap;
  private final ResumptionPolicy resumption;
  private final IterationClock clock;
  private final WithheldRounds withheld = new WithheldRounds();
  private RoundCondition condition;
  private State state = State.LOADING;
  private Search search;

  /** Whether the order is the last update of an overlap. */
  private boolean endsOverlap;

  private boolean hasRounds;
  private boolean isGateClosed;
  private Optional<RoundNotice> notice = Optional.empty();
  private long pauseNanos;

  public Root(RunSpec spec, RoleTask.Baseline baseline, ClaimRounding rounding) {
    this.rounding = rounding;
    this.spec = spec;
    start = new StartPolicy(spec);
    gate = new Gate(spec);
    condition = new RoundCondition(spec, withheld, baseline);
    updates = new UpdatePolicy(spec);
    overlap = new UpdateOverlap(spec);
    resumption = new ResumptionPolicy(spec);
    clock = new IterationClock(spec.getCloseAtMillis() - spec.getStartAtMillis());
    search = new Search(spec, baseline, rounding);
  }

  /**
   * Returns false if {@code task} follows another decision than this root has made, as after a
   * flipped bit.
   */
  public boolean expectsTask(RoleTask.Decide task) {
    return task.baseline().isPresent() == (state == State.LOADING);
  }

  /** Returns the indexes of the answers to the last ordered move that the root applies. */
  public BitSet approveProposals(List<IterationOutcome.Proposal> offered) {
    BitSet approved = search.getLoop().approveProposals(offered);
    condition.recordMoves(approved.stream().map(index -> offered.get(index).moverCount()).sum());
    return approved;
  }

  /** Returns the round of a notice. */
  public Optional<RoundProposal> findRound(int number) {
    return withheld.revealRound(number);
  }

  /** Takes the outcome of the previous decision, with the root's own approval of its sums. */
  public RoleResult.Decision decide(RoleTask.Decide task, Optional<Collector.Outcome> outcome) {
    if (!expectsTask(task)) {
      throw new IllegalStateException(
          "a baseline must arrive exactly in state LOADING; state is " + state);
    }
    List<SealedContent.Proposal> approved =
        outcome.map(sums -> sums.report().proposals()).orElse(List.of());
    notice = Optional.empty();
    boolean hadOverlap = overlap.isOpen();
    applyOutcome(task, outcome, approved);
    State next;
    if (!hasRounds) {
      next = notice.isPresent() ? State.LOADING : start.selectState(task);
    } else if (!isGateClosed) {
      next = isGateDue(task) ? State.PREPARING_UPDATE : State.AWAITING_GATE;
    } else if (hadOverlap) {
      next = selectOverlapState(task);
    } else if (state == State.UPDATING && !approved.isEmpty()) {
      // The member counts precede the update, and the next move or roll call renews them.
      next =
          spec.request().getKind().hasSearch() && !hasRestoredLimits()
              ? State.SEARCHING
              : State.IDLE;
    } else {
      next = selectSearchState(task);
    }
    // A repeated step that has had no effect is paced, so an outage causes no busy loop.
    pauseNanos =
        next == state && outcome.isEmpty()
            ? Math.min(
                Timeouts.IDLE_INTERVAL_NANOS, Math.max(FIRST_PAUSE_NANOS, pauseNanos * 5 / 4))
            : 0;
    transitionTo(next);
    endsOverlap = hadOverlap && !overlap.isOpen() && state == State.UPDATING;
    if (state == State.PREPARING_UPDATE && !overlap.isOpen()) {
      updates.recordStart(task);
      if (canOverlap()) {
        overlap.open(task, clock.getSlowClosingMillis());
        if (search.needsInterimBound(task.millisUntilFinal()) && search.getLoop().isSearching()) {
          // The update may not fit, and then only this move has been at the last round.
          transitionTo(State.SEARCHING);
        }
      }
    }
    if (state == State.SEARCHING) {
      search.recordSlowHomes(task.memberCounts());
    }
    RoundSelector rounds = search.getRounds();

    return new RoleResult.Decision(
        approved.stream().flatMapToInt(proposal -> Arrays.stream(proposal.pools())).toArray(),
        rounds.takeRevertedZones(),
        notice,
        rounds.takeNewBest(),
        switch (state) {
          case LOADING -> RoleResult.Action.RELOAD;
          case FINISHED -> RoleResult.Action.FINALIZE;
          default -> RoleResult.Action.ITERATE;
        },
        createOrder(task),
        new RoleResult.SearchStatus(search.getIterationCount(), isIdle(task)),
        condition.takeAssessment(isIdle(task), task.memberCounts()));
  }

  private boolean isIdle(RoleTask.Decide task) {
    return state == State.FINISHED || (state == State.IDLE && !isAwaitingUpdate(task));
  }

  /** A rolling amendment polls for no move and no bound once its best total meets the limits. */
  private boolean hasRestoredLimits() {
    RoundSelector rounds = search.getRounds();
    return spec.request().terms().isRolling()
        && rounds.isAtBest()
        && rounds.getWorking().meetsLimits();
  }

  private void applyOutcome(
      RoleTask.Decide task,
      Optional<Collector.Outcome> outcome,
      List<SealedContent.Proposal> approved) {
    SearchLoop loop = search.getLoop();
    clock.recordSlowHomes(task.memberCounts());
    updates.setBoundMillis(clock.getSlowClosingMillis());
    clock.recordDecision(
        task.millisUntilFinal(),
        state == State.SEARCHING || state == State.CERTIFYING,
        state == State.CERTIFYING || loop.isSynchronous());
    loop.setTimeLimit(clock.estimateRemainingCount(loop.isSynchronous()));
    if (hasRounds) {
      search.recordMemberCounts(task.memberCounts());
    }
    if (overlap.isOpen()) {
      overlap.recordIteration(task, state == State.PREPARING_UPDATE);
    }
    switch (state) {
      case LOADING -> {
        RoleTask.Baseline baseline = task.baseline().orElseThrow();
        hasRounds = baseline.state() != RunState.JOINING;
        condition = new RoundCondition(spec, withheld, baseline);
        search = new Search(spec, baseline, rounding);
        search.retainCommittedBound(task.memberCounts().changedCount());
        isGateClosed |=
            search.hasSearchRound()
                || (baseline.state() == RunState.OPTIMIZING
                    && spec.request().findBase().isEmpty()
                    && gate.isClosedByRoundZero(task.memberCounts().joinedCount()));
      }
      case JOINING -> {
        if (!approved.isEmpty()) {
          notice = Optional.of(search.proposeJoins(approved, withheld));
          // Round 0 has awaited every connected member.
          isGateClosed = isGateDue(task);
        }
      }
      case PREPARING_UPDATE -> isGateClosed = true;
      case UPDATING -> {
        if (!overlap.isOpen()) {
          updates.recordAttempt(
              task,
              approved.isEmpty() ? 0 : outcome.orElseThrow().report().memberCount(),
              search.getIterationCount(),
              endsOverlap);
        }
        if (!approved.isEmpty()) {
          search.applyUpdate(approved);
        }
      }
      case SEARCHING, CERTIFYING ->
          outcome.ifPresentOrElse(
              moves -> search.applyMoves(moves, task.millisUntilFinal()),
              loop::recordMissingOutcome);
      case WAITING, WARMING_UP, AWAITING_GATE, IDLE, FINISHED -> {}
    }
  }

  private State selectOverlapState(RoleTask.Decide task) {
    MemberCounts counts = task.memberCounts();
    if (!overlap.isOpen()) {
      return counts.updateCount() > 0 ? State.UPDATING : selectSearchState(task);
    }
    SearchLoop loop = search.getLoop();
    resumption.resumeIfDue(task, loop);
    if (state == State.PREPARING_UPDATE
        && overlap.claimPartialUpdate(counts, loop.getSlowHomeRule())) {
      return State.UPDATING;
    }
    return loop.isSearching()
            && !loop.isSynchronous()
            && overlap.permitsMove(task, loop.getSlowHomeRule())
        ? State.SEARCHING
        : State.PREPARING_UPDATE;
  }

  /** An amendment judges its update before any move, and a synchronous move awaits every home. */
  private boolean canOverlap() {
    return spec.request().getKind().hasSearch()
        && spec.request().findBase().isEmpty()
        && !spec.request().terms().isConditional()
        && !search.getLoop().isSynchronous()
        && clock.hasTimeForUpdate();
  }

  private boolean isGateDue(RoleTask.Decide task) {
    return gate.isDue(task, search.isInherited())
        && (!search.isInherited() || start.canStartAmendment(task));
  }

  private State selectSearchState(RoleTask.Decide task) {
    SearchLoop loop = search.getLoop();
    MemberCounts memberCounts = task.memberCounts();
    if (isAwaitingUpdate(task)) {
      return updates.isBackingOff(task) ? State.IDLE : selectUpdateState();
    }
    if (state == State.PREPARING_UPDATE && memberCounts.updateCount() > 0) {
      return State.UPDATING;
    }
    if (hasUnrevealedResult()) {
      notice = Optional.of(condition.screenNotice(search.repeatLastRound(withheld)));
      return State.IDLE;
    }
    resumption.resumeIfDue(task, loop);
    if (loop.lacksReplies()
        && memberCounts.activeCount() > 0
        && resumption.claimRetry(task, loop)) {
      loop.awaitAllReplies();
    }
    boolean isBlocked = isBlocked(memberCounts) || hasRestoredLimits();
    boolean isInterrupted = isUpdateRequired(task, false) && !updates.isBackingOff(task);
    // The last bound must be about the last round, so an update that has not fitted goes first.
    boolean isClosing =
        !loop.isSearching()
            && (!clock.hasTimeForUpdate() || (memberCounts.hasSlowHomes() && !loop.hasTimeLeft()));
    notice =
        search
            .proposeRound(
                task.millisUntilFinal(), isBlocked || isInterrupted || isClosing, withheld)
            .map(condition::screenNotice);
    // A round that has restored a cap replaces the loop.
    loop = search.getLoop();
    boolean isStopped = isBlocked || loop.isStopped();
    // An update voids the proofs, so it does not wait for them.
    boolean isOnlyProving = !loop.isSearching() && search.getRounds().isAtLastRound();
    boolean needsUpdate = isInterrupted || isUpdateRequired(task, isStopped || isOnlyProving);
    if (needsUpdate && !updates.isBackingOff(task)) {
      // An update starts from the last round, so it is judged apart from any other.
      return search.getRounds().isAtLastRound() ? State.PREPARING_UPDATE : State.IDLE;
    }
    if (!isStopped) {
      return loop.needsAllReplies() ? State.CERTIFYING : State.SEARCHING;
    }
    return spec.request().finalizeWhenConverged() && !needsUpdate && !hasUnrevealedResult()
        ? State.FINISHED
        : State.IDLE;
  }

  /** The amended result, or the default plans, may meet the limits without any move. */
  private boolean hasUnrevealedResult() {
    RoundSelector rounds = search.getRounds();
    return condition.awaitsLimits()
        && rounds.isAtLastRound()
        && rounds.isAtBest()
        && rounds.getLast().meetsLimits();
  }

  private boolean isUpdateRequired(RoleTask.Decide task, boolean isSearchStopped) {
    RoundSelector rounds = search.getRounds();
    // A search that awaits slow homes in every move would keep the update waiting for minutes.
    boolean isSlowRepetition = search.getLoop().isSynchronous() && !rounds.hasUpdate();
    boolean isOutweighed =
        search.getLoop().isSynchronous() && rounds.hasUpdate() && updates.outweighsLastUpdate(task);
    boolean discardsSearch =
        !rounds.hasBest()
            && !isOutweighed
            && !(search.hasSearchRound() && (rounds.isAtLastRound() || isSlowRepetition));
    return clock.hasTimeForUpdate()
        && updates.isRequired(task, search.getIterationCount(), isSearchStopped, discardsSearch);
  }

  private State selectUpdateState() {
    return state == State.PREPARING_UPDATE ? State.UPDATING : State.PREPARING_UPDATE;
  }

  /** Returns whether nothing may be committed before the gate's update has been opened. */
  private boolean isAwaitingUpdate(RoleTask.Decide task) {
    return !search.hasSearchRound()
        && updates.isRequiredAtGate(task)
        && (!updates.hasFailed() || gate.leavesTimeToWait(task));
  }

  /** Returns whether no move could be opened even if the absent members returned. */
  private boolean isBlocked(MemberCounts memberCounts) {
    int fixedCount = memberCounts.waitingCount() - memberCounts.optOutCount();
    return !spec.request().getKind().hasSearch()
        || memberCounts.joinedCount() == 0
        || (memberCounts.activeCount() < spec.request().tree().minMovers()
            && 2 * fixedCount > spec.roster().getAgentCount());
  }

  private void transitionTo(State next) {
    if (!state.canPrecede(next)) {
      throw new IllegalStateException("illegal transition from " + state + " to " + next);
    }
    state = next;
  }

  private Optional<Order> createOrder(RoleTask.Decide task) {
    SearchLoop loop = search.getLoop();
    long untilStartNanos = TimeUnit.MILLISECONDS.toNanos(Math.max(0, task.millisUntilStart()));
    long untilCloseNanos = TimeUnit.MILLISECONDS.toNanos(task.millisUntilFinal());
    long fullWaitNanos =
        Math.min(
            Timeouts.MAX_LATENCY_NANOS,
            TimeUnit.MILLISECONDS.toNanos(Math.max(1, task.millisUntilFinal())) / 4);
    long waitNanos = loop.isSynchronous() ? fullWaitNanos : 0;
    long updateWaitNanos = overlap.isOpen() ? 0 : fullWaitNanos;
    boolean isClosing =
        state == State.IDLE && untilCloseNanos > 0 && untilCloseNanos < CLOSING_NANOS;
    // A relay repeats a poll only once per second unless it is awaited, and so would miss a return.
    boolean pollsAbsentHomes =
        isClosing
            && untilCloseNanos < 2 * Timeouts.IDLE_INTERVAL_NANOS
            && task.memberCounts().activeCount() < task.memberCounts().joinedCount();
    if (isClosing) {
      pauseNanos = Math.min(pauseNanos, Math.max(FIRST_PAUSE_NANOS, untilCloseNanos / 4));
    }
    if (state == State.WAITING && untilStartNanos > 0) {
      pauseNanos = Math.min(pauseNanos, untilStartNanos);
    }
    if (state == State.AWAITING_GATE && task.millisUntilGate() > 0) {
      pauseNanos = Math.min(pauseNanos, TimeUnit.MILLISECONDS.toNanos(task.millisUntilGate()));
    }
    return switch (state) {
      case LOADING, FINISHED -> Optional.empty();
      case WAITING ->
          createOrder(
              IterationKind.ROLL_CALL,
              Optional.empty(),
              task.baseline().isPresent() ? Math.min(fullWaitNanos, untilStartNanos / 4) : 0);
      case WARMING_UP ->
          createOrder(IterationKind.DRY_RUN, Math.min(fullWaitNanos, untilStartNanos / 4));
      case JOINING ->
          createOrder(
              IterationKind.UPDATE,
              SearchLoop.createJoinSignal(spec.request().search(), spec.request().getSlotCount()),
              Math.max(waitNanos, Math.min(fullWaitNanos, StartPolicy.getJoinWaitNanos(task))));
      case AWAITING_GATE ->
          createOrder(
              gate.isNear(task) ? IterationKind.UPDATE_ROLL_CALL : IterationKind.ROLL_CALL, 0);
      case PREPARING_UPDATE -> createOrder(IterationKind.UPDATE_ROLL_CALL, updateWaitNanos);
      case UPDATING -> createOrder(IterationKind.UPDATE, updateWaitNanos);
      case SEARCHING ->
          createOrder(
              IterationKind.MOVE, loop.getSlowHomeRule() == SlowHomeRule.AWAIT ? fullWaitNanos : 0);
      case CERTIFYING -> createOrder(IterationKind.MOVE, fullWaitNanos);
      case IDLE -> createOrder(IterationKind.ROLL_CALL, pollsAbsentHomes ? fullWaitNanos : 0);
    };
  }

  private Optional<Order> createOrder(IterationKind kind, long waitNanos) {
    return createOrder(kind, Optional.of(search.getLoop().getSignal()), waitNanos);
  }

  private Optional<Order> createOrder(IterationKind kind, Optional<Signal> signal, long waitNanos) {
    SearchLoop loop = search.getLoop();
    return Optional.of(
        new Order(
            kind,
            signal,
            waitNanos,
            pauseNanos,
            kind == IterationKind.MOVE && pauseNanos == 0 && loop.needsReshuffle(),
            hasRounds ? loop.getZoneSignals() : List.of(),
            kind == IterationKind.MOVE ? loop.getSkippedCohorts() : new BitSet(),
            // A late reply rules out a bound, and near the close any move may be the last.
            kind == IterationKind.MOVE
                && (loop.getSlowHomeRule() == SlowHomeRule.IGNORE || !clock.hasTimeForUpdate()),
            state == State.SEARCHING && !loop.isSynchronous(),
            // The search pauses for the members that are still pending, which would be stranded.
            overlap.isOpen() || (endsOverlap && !overlap.hasPendingMembers())));
  }
}
