package org.treeplan.protocol.root;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.treeplan.core.optimize.Signal;
import org.treeplan.core.optimize.ZoneSignal;
import org.treeplan.core.search.IterationOutcome;
import org.treeplan.protocol.admission.BatchPolicy;
import org.treeplan.protocol.admission.ReservePolicy;
import org.treeplan.protocol.message.IterationKind;
import org.treeplan.protocol.message.Order;
import org.treeplan.protocol.message.RoleResult;
import org.treeplan.protocol.message.RoleTask;
import org.treeplan.protocol.message.RoundNotice;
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
 * before round 0:  LOADING -> WAITING, WARMING_UP, JOINING, in any order;  JOINING -> LOADING
 * after round 0:   LOADING -> SEARCHING, ADMITTING, REVISING, CERTIFYING, IDLE, in any order -> FINISHED
 *                  SEARCHING, CERTIFYING -> LOADING, if the last moves cannot be committed
 * in an amendment: LOADING -> AWAITING_MEMBERS, until the start -> the states after round 0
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
    /** The default plans of round 0. */
    JOINING,
    /**
     * A roll call before the start of an amendment, between the attempts of its batch, or before
     * the end.
     */
    AWAITING_MEMBERS,
    SEARCHING,
    /** A batch of offsets. */
    ADMITTING,
    /** A move of the revised homes alone, which is approved whatever it costs. */
    REVISING,
    /** A move that awaits every connected member, so that its proof covers them all. */
    CERTIFYING,
    /** A roll call after convergence, or while the first move waits for arriving plans. */
    IDLE,
    FINISHED;

    boolean canPrecede(State next) {
      boolean isNextBeforeRounds = next == WAITING || next == WARMING_UP || next == JOINING;
      return switch (this) {
        case LOADING -> next != LOADING;
        case WAITING, WARMING_UP -> isNextBeforeRounds;
        case JOINING -> isNextBeforeRounds || next == LOADING;
        case SEARCHING, CERTIFYING -> !isNextBeforeRounds;
        case AWAITING_MEMBERS, ADMITTING, REVISING, IDLE -> !isNextBeforeRounds && next != LOADING;
        case FINISHED -> false;
      };
    }
  }

  private static final long FIRST_PAUSE_NANOS = 5_000_000;

  private final RunSpec spec;
  private final StartPolicy start;
  private final ResumptionPolicy resumption;

  private final BatchPolicy batches;
  private final RevisionPolicy revisions;
  private final ReservePolicy reserve;
  private final IterationClock clock;
  private final WithheldRounds withheld = new WithheldRounds();
  private State state = State.LOADING;
  private Search search;
  private boolean hasRounds;

  private boolean idlesAfterLoading;

  /**
   * Whether only a roll call with the committed tokens remains, which updates the homes' statuses.
   */
  private boolean isClosing;

  private long pauseNanos;

  public Root(RunSpec spec, RoleTask.Baseline baseline) {
    this.spec = spec;
    start = new StartPolicy(spec);
    clock = new IterationClock(spec.getCloseAtMillis() - spec.getStartAtMillis());
    resumption = new ResumptionPolicy(spec);
    batches =
        new BatchPolicy(
            spec, baseline.state() != RunState.JOINING, baseline.round().iterationCount() > 0);
    revisions = new RevisionPolicy(spec);
    reserve = new ReservePolicy(spec, batches);
    search = new Search(spec, baseline, Optional.empty());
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
    if (state == State.REVISING) {
      BitSet all = new BitSet();
      all.set(0, offered.size());
      return all;
    }
    return search.getLoop().approveProposals(offered);
  }

  public RoleResult revealRound(RoleTask.Reveal task) {
    return withheld
        .revealRound(task.number())
        .<RoleResult>map(RoleResult.RevealedRound::new)
        .orElseGet(RoleResult.Declined::new);
  }

  /** Takes the outcome of the previous decision, with the root's own approval of its sums. */
  public RoleResult.Decision decide(RoleTask.Decide task, Optional<Collector.Outcome> outcome) {
    if (!expectsTask(task)) {
      throw new IllegalStateException(
          "a baseline must arrive exactly in state LOADING; state is " + state);
    }
    outcome.ifPresent(search::recordReplies);
    List<SealedContent.Proposal> approved =
        outcome
            .map(sums -> sums.report().proposals())
            .map(search::trimMoves)
            .map(search::rejectExposedLookaheads)
            .orElse(List.of());
    boolean isMove = state == State.SEARCHING || state == State.CERTIFYING;
    if (isMove && search.claimMoveRetry(approved, countMovers(outcome))) {
      approved = List.of();
    }
    if (state == State.REVISING
        && !revisions.recordAttempt(
            countMovers(outcome),
            outcome.map(sums -> search.canPublishMoves(sums.report().proposals())).orElse(true))) {
      approved = List.of();
    }
    clock.recordDecision(
        task.millisUntilFinal(),
        isMove,
        state == State.CERTIFYING || search.getLoop().isSynchronous());

    List<SealedContent.Proposal> offsets = state == State.ADMITTING ? approved : List.of();
    Optional<RoundNotice> round = applyOutcome(task, outcome, approved);
    State next;

    if (isClosing) {
      next = state == State.LOADING ? State.AWAITING_MEMBERS : State.FINISHED;
    } else if (hasRounds) {
      if (search.subtractUnfitBatches()) {
        batches.recordSubtraction();
      }
      if (search.fitsSubtractedBatches()) {
        batches.recordFit();
      }
      next = selectSearchState(task);

    } else {
      next = round.isPresent() ? State.LOADING : start.selectState(task);
    }
    // A repeated step that has had no effect is paced, so an outage causes no busy loop.
    pauseNanos =
        next == state && outcome.isEmpty()
            ? Math.min(
                Timeouts.IDLE_INTERVAL_NANOS, Math.max(FIRST_PAUSE_NANOS, pauseNanos * 5 / 4))
            : 0;
    transitionTo(next);
    return new RoleResult.Decision(
        approved.stream().flatMapToInt(proposal -> Arrays.stream(proposal.pools())).toArray(),
        round,
        search.takeNewDeferredRound(),
        switch (state) {
          case LOADING -> RoleResult.Action.RELOAD;
          case FINISHED -> RoleResult.Action.FINALIZE;
          default -> RoleResult.Action.ITERATE;
        },
        createOrder(task),
        new RoleResult.SearchStatus(
            search.getIterationCount(),
            (state == State.IDLE && !search.isDeferred() && !isSearchDelayed(task))
                || state == State.FINISHED),
        offsets,
        isClosing && state != State.LOADING ? 0 : search.getBatchCount());
  }

  private Optional<RoundNotice> applyOutcome(
      RoleTask.Decide task,
      Optional<Collector.Outcome> outcome,
      List<SealedContent.Proposal> approved) {
    if (isClosing) {
      return Optional.empty();
    }
    search.getLoop().setTimeLimit(clock.estimateRemainingCount(search.getLoop().isSynchronous()));
    if (hasRounds) {
      batches.recordMemberCounts(
          task.memberCounts(), -task.millisUntilStart(), task.millisUntilFinal());
      search.recordMemberCounts(task.memberCounts());
    }
    switch (state) {
      case LOADING -> {
        hasRounds = task.baseline().orElseThrow().state() != RunState.JOINING;
        search =
            new Search(
                spec,
                task.baseline().orElseThrow(),
                Optional.of(search).filter(unused -> idlesAfterLoading));
        idlesAfterLoading = false;
      }
      case JOINING -> {
        return approved.isEmpty()
            ? Optional.empty()
            : Optional.of(search.proposeJoins(approved, withheld));
      }
      case ADMITTING -> {
        batches.recordAttempt(
            approved.isEmpty() ? 0 : outcome.orElseThrow().report().memberCount());
        search.addBatch(approved);
        if (!approved.isEmpty()) {
          revisions.recordBatch();
        }
      }
      case REVISING -> search.addRevisedShifts(approved);
      case SEARCHING, CERTIFYING ->
          outcome.ifPresent(sums -> search.applyMoves(sums, approved, task));
      case WAITING, WARMING_UP, AWAITING_MEMBERS, IDLE, FINISHED -> {}
    }
    if (search.isInherited() && state != State.REVISING) {
      revisions.requireShifts(task.memberCounts().revisedCount());
    }
    return hasRounds && !revisions.isDue()
        ? search.proposeRound(reserve.updateShare(), withheld)
        : Optional.empty();
  }

  private static int countMovers(Optional<Collector.Outcome> outcome) {
    return outcome.stream()
        .flatMap(sums -> sums.offered().stream())
        .mapToInt(IterationOutcome.Proposal::moverCount)
        .sum();
  }

  private State selectSearchState(RoleTask.Decide task) {
    if (search.isInherited()) {
      if (state == State.LOADING
          || (state == State.AWAITING_MEMBERS && !start.canStartAmendment(task))) {
        return State.AWAITING_MEMBERS;
      }
      // Only the first round may raise the cost, so the waiting offsets precede every move.
      if (batches.isPending() || (batches.isRequired() && !StartPolicy.isPastHalfOfWindow(task))) {
        return batches.isDue() ? State.ADMITTING : State.AWAITING_MEMBERS;
      }
    }
    if (resumption.shouldResume(task, search)) {
      search.resume();
    }
    if (revisions.isDue()) {
      return State.REVISING;
    }
    if (search.getLoop().lacksReplies()
        && task.memberCounts().activeCount() > 0
        && resumption.claimRetry(task)) {
      search.getLoop().awaitAllReplies();
    }
    if (batches.isDue()) {
      return State.ADMITTING;
    }
    if (isSearchDelayed(task)) {
      return State.IDLE;
    }
    if (!search.isConverged() && task.memberCounts().joinedCount() > 0) {
      return search.getLoop().needsAllReplies() ? State.CERTIFYING : State.SEARCHING;
    }
    if (search.isDeferred()) {
      return State.IDLE;
    }
    if (spec.request().finalizeWhenConverged() && !batches.isPending()) {
      isClosing = search.hasUncommittedRevisions() && state.canPrecede(State.LOADING);
      return isClosing ? State.LOADING : State.FINISHED;
    }
    // A home that leaves an idle run follows its committed plan, so the search must resume from
    // that.
    idlesAfterLoading = search.hasUncommittedMoves() && state.canPrecede(State.LOADING);
    return idlesAfterLoading ? State.LOADING : State.IDLE;
  }

  private boolean isSearchDelayed(RoleTask.Decide task) {
    return batches.delaysSearch() && task.memberCounts().joinedCount() > 0;
  }

  private void transitionTo(State next) {
    if (!state.canPrecede(next)) {
      throw new IllegalStateException("illegal transition from " + state + " to " + next);
    }
    state = next;
  }

  private Optional<Order> createOrder(RoleTask.Decide task) {
    long untilStartNanos = TimeUnit.MILLISECONDS.toNanos(Math.max(0, task.millisUntilStart()));
    long fullWaitNanos =
        Math.min(
            Timeouts.MAX_LATENCY_NANOS,
            TimeUnit.MILLISECONDS.toNanos(Math.max(1, task.millisUntilFinal())) / 4);
    long waitNanos = search.getLoop().isSynchronous() ? fullWaitNanos : 0;
    // A relay repeats a poll only once per second unless it is awaited, and so would miss a return.
    long untilCloseNanos = TimeUnit.MILLISECONDS.toNanos(task.millisUntilFinal());
    boolean pollsAbsentHomes =
        state == State.IDLE
            && untilCloseNanos > 0
            && untilCloseNanos < 2 * Timeouts.IDLE_INTERVAL_NANOS
            && task.memberCounts().activeCount() < task.memberCounts().joinedCount();
    if (pollsAbsentHomes) {
      pauseNanos = Math.min(pauseNanos, Math.max(FIRST_PAUSE_NANOS, untilCloseNanos / 4));
    }
    if (state == State.WAITING && untilStartNanos > 0) {
      pauseNanos = Math.min(pauseNanos, untilStartNanos);
    }
    return switch (state) {
      case LOADING, FINISHED -> Optional.empty();
      case WAITING -> createOrder(IterationKind.ROLL_CALL, Optional.empty(), 0);
      case WARMING_UP ->
          createOrder(
              IterationKind.DRY_RUN,
              search.createSignal(),
              Math.min(fullWaitNanos, untilStartNanos / 4));
      case JOINING ->
          createOrder(
              IterationKind.JOIN,
              search.createJoinSignal(),
              Math.max(waitNanos, Math.min(fullWaitNanos, StartPolicy.getJoinWaitNanos(task))));
      case SEARCHING -> createOrder(IterationKind.MOVE, search.createSignal(), waitNanos);
      case AWAITING_MEMBERS ->
          createOrder(IterationKind.ROLL_CALL, search.createSignal(), fullWaitNanos);
      case ADMITTING ->
          createOrder(
              IterationKind.JOIN,
              search.createSignal(),
              search.isInherited() || batches.hasFailed() ? fullWaitNanos : waitNanos);
      case REVISING, CERTIFYING ->
          createOrder(IterationKind.MOVE, search.createSignal(), fullWaitNanos);
      case IDLE ->
          createOrder(
              IterationKind.ROLL_CALL, search.createSignal(), pollsAbsentHomes ? fullWaitNanos : 0);
    };
  }

  private Optional<Order> createOrder(IterationKind kind, Optional<Signal> signal, long waitNanos) {
    boolean redraws = kind == IterationKind.MOVE && pauseNanos == 0 && search.needsRedraw();
    return Optional.of(
        new Order(
            kind,
            signal,
            waitNanos,
            pauseNanos,
            redraws,
            hasRounds ? createZoneSignals() : List.of()));
  }

  private List<ZoneSignal> createZoneSignals() {
    return state == State.REVISING
        ? search.createRevisionSignals(
            revisions.getAbstentionProbability(), revisions.getRetentionProbability())
        : search.createZoneSignals();
  }
}
