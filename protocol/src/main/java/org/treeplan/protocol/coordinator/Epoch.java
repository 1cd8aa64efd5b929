package org.treeplan.protocol.coordinator;

import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.treeplan.core.optimize.Signal;
import org.treeplan.core.plan.Freeze;
import org.treeplan.protocol.authority.DropReason;
import org.treeplan.protocol.authority.SignedGrant;
import org.treeplan.protocol.ledger.RunHead;
import org.treeplan.protocol.message.Call;
import org.treeplan.protocol.message.IterationKind;
import org.treeplan.protocol.message.MemberCounts;
import org.treeplan.protocol.message.Message;
import org.treeplan.protocol.message.Order;
import org.treeplan.protocol.message.Party;
import org.treeplan.protocol.message.Poll;
import org.treeplan.protocol.message.RoleResult;
import org.treeplan.protocol.message.RoleTask;
import org.treeplan.protocol.message.RoundNotice;
import org.treeplan.protocol.message.RoundProposal;
import org.treeplan.protocol.run.RunState;
import org.treeplan.protocol.run.RunTerms;
import org.treeplan.protocol.runtime.CancellableScheduler;
import org.treeplan.protocol.runtime.RefusedException;
import org.treeplan.protocol.timing.Timeouts;
import org.treeplan.protocol.token.LinearChecksum;
import org.treeplan.protocol.token.TokenTable;

/**
 * The coordinator's work for one root: it runs the root's orders, and applies its decisions to the
 * {@link WorkingTokens}.
 */
final class Epoch {
  private static final Logger LOG = LoggerFactory.getLogger(Epoch.class);

  private final CoordinatedRun run;
  private final CancellableScheduler scheduler;
  private final SignedGrant grant;
  private final Party root;
  private final RoleCalls calls;
  private final Committer committer;
  private final UpdatePlanner updates;
  private final RoundZeroPreparation preparation;
  private final HealthReporter health;
  private final Runnable onEnded;
  private Layout layout;
  private WorkingTokens tokens;

  private boolean hasRounds;
  private Optional<Signal> lastSignal = Optional.empty();
  private long lastId;
  private long uncommittedNanos;
  private long lastIterationNanos;
  private @Nullable Iteration iteration;

  Epoch(
      CoordinatedRun run,
      RootElection.Result elected,
      Layout layout,
      HealthReporter health,
      AttendanceRecorder recorder,
      Runnable onEnded) {
    this.run = run;
    this.layout = layout;
    this.health = health;
    this.onEnded = onEnded;
    grant = elected.grant();
    root = elected.root();
    scheduler = new CancellableScheduler(run.scheduler);
    calls = new RoleCalls(run, scheduler, grant);
    committer =
        new Committer(
            run,
            scheduler,
            grant.grant().epoch(),
            recorder,
            new Deputies(run, scheduler, calls, root, this::getLayout, this::end),
            this::requestRound,
            this::handleRefusal);
    updates = new UpdatePlanner(run);
    preparation =
        new RoundZeroPreparation(run, scheduler, grant.grant().epoch(), committer, this::end);
    tokens = new WorkingTokens(run.zones, TokenTable.create(0));
    run.waitingMembers.recordNewRoot();
    lastId = (long) grant.grant().epoch() << Integer.SIZE;
  }

  /** Continues from the committed state {@code head}, and first commits its deposit. */
  void start(RunHead head) {
    committer.setBase(head);
    head.deposit()
        .ifPresentOrElse(
            deposit -> {
              committer.commitDeposit(deposit);
              reload();
            },
            () -> load(head));
  }

  private void reload() {
    committer.readInOrder(
        state -> state.getHead(run.spec.key()),
        head -> {
          committer.setBase(head);
          load(head);
        });
  }

  private void load(RunHead head) {
    tokens = new WorkingTokens(run.zones, head.tokens());
    hasRounds = head.baseline().state() != RunState.JOINING;
    run.seenTotals.setHistory(head.seenHistory());
    run.lookaheadPolicy.setZones(head.lookaheadZones());

    iteration = null;
    run.timeline.recordWait("ledger");
    run.waitingMembers.recordReset(head.tokens());
    if (head.baseline().state() == RunState.INHERITING) {
      // Without a round, no member has said whether it waits for other than its working token.
      run.attendance.unsettleAll();
    }

    Runnable sendBaseline =
        () -> {
          iteration = null;
          askRoot(
              Optional.of(
                  new RoleTask.Baseline(
                      head.baseline().state(), head.baseline().round(), findAmendedWatts())),
              countMembers(IterationKind.ROLL_CALL, 0)
                  .withChangedCount(run.attendance.countUncommittedChanges()),
              Optional.empty());
        };
    if (run.hasPolled || head.baseline().state() == RunState.INHERITING) {
      sendBaseline.run();
    } else if (hasRounds) {
      pollRoleCandidates(sendBaseline);
    } else {
      pollRoster(sendBaseline);
    }
  }

  private long[] findAmendedWatts() {
    RunTerms terms = run.spec.request().terms();
    if (!terms.isConditional()) {
      return new long[0];
    }
    return run.getState().findAmendedTotals(run.spec.id()).orElseThrow().selectWatts(terms);
  }

  /**
   * A coordinator that takes over a search knows no keys. It needs those of the roles before the
   * first move, which may poll only a sample; those of the members come with their replies.
   */
  private void pollRoleCandidates(Runnable onFinished) {
    // A holder without a key is replaced, so the poll goes on while answers keep arriving.
    Order order = Order.createRollCall(Optional.empty(), Timeouts.RESEND_NANOS);
    startIteration(order, layout.selectRoleCandidates()::get, durationNanos -> onFinished.run());
  }

  /** Before anyone has answered, the root could only order this roll call. */
  private void pollRoster(Runnable onFinished) {
    long untilStartMillis =
        run.spec.getStartAtMillis() - run.environment.wallClockMillis().getAsLong();
    long waitNanos = TimeUnit.MILLISECONDS.toNanos(Math.max(0, untilStartMillis)) / 4;
    startIteration(
        Order.createRollCall(Optional.empty(), Math.min(Timeouts.MAX_LATENCY_NANOS, waitNanos)),
        durationNanos -> onFinished.run());
  }

  /** A deposed leader can still get an epoch granted, after which the relays ignore this one. */
  void endIfFenced() {
    if (!scheduler.isCancelled()
        && run.getState().getEpoch(run.spec.key()) > grant.grant().epoch()) {
      end("another replica has been granted a later epoch");
    }
  }

  Layout getLayout() {
    return layout;
  }

  void receiveReply(int gateway, Message.RelayReply reply) {
    if (iteration != null && !scheduler.isCancelled()) {
      iteration.receiveReply(gateway, reply);
    }
  }

  void receiveResponse(int host, Call.RoleResponse response) {
    if (!scheduler.isCancelled()) {
      calls.receiveResponse(host, response);
    }
  }

  private void askRoot(
      Optional<RoleTask.Baseline> baseline,
      MemberCounts memberCounts,
      Optional<RoleTask.Collect> sums) {
    long nowMillis = run.environment.wallClockMillis().getAsLong();
    RoleTask.Decide task =
        new RoleTask.Decide(
            baseline,
            memberCounts,
            sums,
            run.spec.getStartAtMillis() - nowMillis,
            run.getState().getGateClosureMillis(run.spec.key()) - nowMillis,
            run.getMillisUntilClose(),
            baseline.map(unused -> run.spec.createRootGrid()));
    String title =
        iteration == null
            ? "LOAD"
            : "%s %d/%d".formatted(iteration.getKind(), grant.grant().epoch(), (int) lastId);
    Timeline.Step times = run.timeline.startStep("decide", 1);
    new DecisionCall(run, scheduler, calls, root, this::end)
        .start(
            task,
            hasRounds,
            uncommittedNanos,
            result -> {
              times.recordAnswer(() -> "agent " + root.agent());
              times.close();
              run.logTimeline(title);
              handleResult(task, result);
            });
  }

  private void handleResult(RoleTask.Decide task, RoleResult result) {
    if (!(result instanceof RoleResult.Decision decision)
        || !run.attendance.canRemainRoot(root.agent())) {
      end("it has restarted, is faulty, or reports damaged input");
      return;
    }
    List<Pool> approved =
        Arrays.stream(decision.approvedPools())
            .distinct()
            .mapToObj(
                pool -> Optional.ofNullable(iteration).flatMap(last -> last.findOpenedPool(pool)))
            .flatMap(Optional::stream)
            .toList();
    if (approved.size() < decision.approvedPools().length
        || !DecisionChecker.isValid(run.spec, task, hasRounds, decision)) {
      excludeRoot();
      return;
    }
    if (iteration != null && approved.size() < iteration.countMandatoryPools()) {
      end("it has rejected an update, which it must not open a second time");
      return;
    }
    applyApproval(approved);
    Arrays.stream(decision.revertedZones()).forEach(tokens::revertZone);
    RoundNotice notice = decision.round().orElse(null);
    WorkingTokens.Version round = notice == null ? null : tokens.createRound(notice.source());
    if (decision.keepsTokens()) {
      tokens.keepWorkingTokens();
    }
    if (decision.revertedZones().length > 0
        || (notice != null && notice.source() == RoundNotice.Source.KEPT)) {
      run.waitingMembers.recordReset(tokens.getTable());
    }
    health.recordDecision(task.memberCounts(), decision.status());
    decision.assessment().ifPresent(committer::recordAssessment);
    if (notice == null || round == null) {
      takeAction(decision);
      return;
    }
    uncommittedNanos = 0;
    lastIterationNanos = 0;
    if (notice.source() != RoundNotice.Source.LAST_ROUND) {
      run.waitingMembers.recordNotice(round.updatedAgents());
    }
    committer.commitRound(
        ++lastId, notice, round, () -> scheduler.execute(() -> takeAction(decision)));
  }

  private boolean isUpdate() {
    return iteration != null && iteration.getKind() == IterationKind.UPDATE;
  }

  private void applyApproval(List<Pool> approved) {
    if (iteration == null) {
      return;
    }
    iteration.recordApproval(approved);
    for (Pool pool : approved) {
      for (CheckedSum checked : pool.cohorts()) {
        if (isUpdate()) {
          tokens.addUpdate(checked.sum(), this::computeFrozenProfileChecksum);
          Arrays.stream(checked.sum().agents()).forEach(run.waitingMembers::recordUpdate);

        } else {
          tokens.addMoves(checked.sum());
        }
      }
    }
  }

  /** Round 0 has whole plans, which leave no profile in any slot. */
  private long computeFrozenProfileChecksum(int agent) {
    Freeze freeze = run.spec.request().getFreeze();
    return hasRounds
            && (freeze.firstSlot() > 0 || freeze.endSlot() < run.spec.request().getSlotCount())
        ? LinearChecksum.compute(run.sumProfiles(IntStream.of(agent), /* isFrozen= */ true))
        : 0;
  }

  private void takeAction(RoleResult.Decision decision) {
    run.timeline.recordWait(decision.round().isPresent() ? "record" : "apply");
    switch (decision.action()) {
      case ITERATE -> {
        Order order = decision.order().orElseThrow();
        scheduler.schedule(order.delayNanos(), () -> executeOrder(order));
      }
      case RELOAD -> reload();
      // The roll call needs the last round in the local state, which has it only after a read.
      case FINALIZE ->
          committer.readInOrder(state -> state.getRunId(run.spec.key()), unused -> closeRun());
    }
  }

  /** Asks the members whose status the last round may have changed, for the final attendance. */
  private void closeRun() {
    long waitNanos = TimeUnit.MILLISECONDS.toNanos(Math.max(1, run.getMillisUntilClose())) / 4;
    startIteration(
        Order.createRollCall(lastSignal, Math.min(Timeouts.MAX_LATENCY_NANOS, waitNanos)),
        durationNanos -> committer.closeRun());
  }

  private void requestRound(RoundNotice notice, long[] checksums, Consumer<RoundProposal> onRound) {
    new DecisionCall(run, scheduler, calls, root, this::end)
        .startRelaxed(
            new RoleTask.Reveal(notice.number(), checksums),
            result -> {
              if (!(result instanceof RoleResult.RevealedRound revealed)) {
                end("it has restarted, or reports damaged input");
              } else if (DecisionChecker.isValid(run.spec, revealed.round())
                  && notice.matchesClaims(revealed.round())) {
                onRound.accept(revealed.round());
              } else {
                excludeRoot();
              }
            });
  }

  private void excludeRoot() {
    run.environment.drops().recordDrop(DropReason.MALFORMED);
    run.attendance.excludeFaulty(root.agent(), "its decision as the root is invalid");
    end("it is faulty");
  }

  private void executeOrder(Order order) {
    lastSignal = order.signal();
    Runnable start = () -> startIteration(order, this::finishIteration);
    if (order.kind() == IterationKind.UPDATE_ROLL_CALL
        && order.waitNanos() > 0
        && !order.overlapsUpdate()) {
      startIteration(order, durationNanos -> pollRequestingMembers(order, durationNanos));
    } else if (hasRounds) {
      start.run();
    } else {
      preparation.prepareIteration(
          order.kind(),
          () -> {
            if (order.kind() == IterationKind.UPDATE && updates.hasUnsettledReserve()) {
              startIteration(
                  Order.createRollCall(Optional.empty(), order.waitNanos()), unused -> start.run());
            } else {
              start.run();
            }
          });
    }
  }

  /** A few members whose revision was announced during a roll call could have no later update. */
  private void pollRequestingMembers(Order rollCall, long durationNanos) {
    int count = run.attendance.countRequesting();
    if (count > 0 && count < run.spec.request().tree().minMovers()) {
      startIteration(
          rollCall.withWait(Math.min(rollCall.waitNanos(), Timeouts.REPOLL_NANOS)),
          extraNanos -> finishIteration(durationNanos + extraNanos));
    } else {
      finishIteration(durationNanos);
    }
  }

  private void startIteration(Order order, LongConsumer onFinished) {
    startIteration(order, agent -> true, onFinished);
  }

  /** Passes the iteration's duration to {@code onFinished}. An update plans its own members. */
  private void startIteration(Order order, IntPredicate members, LongConsumer onFinished) {
    run.timeline.recordWait("pause");
    layout = layout.selectNext(grant.grant().createPlacement(run.rosterPolicy), order.redraws());
    updates.recordOrder(order);
    if (order.voidsLateReplies()) {
      run.replyValidity.voidMoveReplies();
    }
    Poll poll =
        new Poll(
            grant,
            ++lastId,
            order.kind(),
            layout.getNumber(),
            hasRounds,
            order.signal(),
            run.seenTotals.getHistoryId(),
            run.seenTotals.getCount());
    IntPredicate isPolled =
        switch (order.kind()) {
          case UPDATE -> updates.planUpdate(poll.iteration(), hasRounds, order);
          case UPDATE_ROLL_CALL -> updates.planRollCall(order);
          case MOVE -> updates.planMove(order);
          case DRY_RUN -> layout.selectDryRunMembers();
          case ROLL_CALL -> members;
        };
    IterationContext context =
        new IterationContext(
            run,
            scheduler,
            calls,
            layout,
            tokens.getTable(),
            poll,
            order.zoneSignals(),
            run.lookaheadPolicy.listModes(order.kind()),
            order.skippedCohorts(),
            run.replyValidity
                .createRules(
                    run.spec.request(),
                    poll,
                    order.waitNanos(),
                    order.skippedCohorts(),
                    order.overlapsUpdate())
                .withOnlySlowHomes(order.awaitsOnlySlowHomes()),
            scheduler.getNanoTime(),
            isPolled);
    iteration =
        new Iteration(
            context,
            new ReportTree(context, order.signal(), root),
            updates,
            () -> onFinished.accept(scheduler.getNanoTime() - context.startNanos()));
    iteration.start();
  }

  private MemberCounts countMembers(IterationKind kind, int lateReplyCount) {
    boolean canUpdate = hasRounds && !run.spec.request().terms().isConditional();
    return run.attendance
        .countMembers(
            kind,
            tokens.getTable(),
            lateReplyCount,
            canUpdate ? updates.countMembers(lastId + 1) : 0)
        .withPendingCount(updates.countPending(kind));
  }

  private void finishIteration(long durationNanos) {
    Iteration finished = Objects.requireNonNull(iteration);
    if (finished.hasOpenedDelta()) {
      layout.recordOpening();
      if (finished.getKind() == IterationKind.UPDATE) {
        run.updateOpeners.set(root.agent());
      }
    }
    MemberCounts memberCounts = countMembers(finished.getKind(), finished.getLateReplyCount());
    health.recordIteration(finished, durationNanos);
    uncommittedNanos += lastIterationNanos;
    lastIterationNanos = estimateRepetitionNanos(finished.getKind(), durationNanos, memberCounts);
    LOG.debug(
        "{} ms after the start, {} {}/{} took {} us and released {} cohorts: {}",
        run.environment.wallClockMillis().getAsLong() - run.spec.getStartAtMillis(),
        finished.getKind(),
        grant.grant().epoch(),
        (int) lastId,
        durationNanos / 1000,
        finished.countReleasedCohorts(),
        memberCounts);
    askRoot(Optional.empty(), memberCounts, finished.findRootTask());
  }

  /** A new root repeats no idle roll call, but awaits the slow homes of an update again. */
  private static long estimateRepetitionNanos(
      IterationKind kind, long durationNanos, MemberCounts counts) {
    if (kind.isRollCall()) {
      return 0;
    }
    return kind == IterationKind.UPDATE && counts.hasSlowHomes()
        ? Timeouts.MAX_LATENCY_NANOS
        : durationNanos;
  }

  private void handleRefusal(RefusedException refusal) {
    if (refusal.getReason() == RefusedException.Reason.INVALID) {
      run.environment.drops().recordDrop(DropReason.CHECKSUM);
      run.attendance.excludeFaulty(
          root.agent(), "the ledger refused its round: " + refusal.getMessage());
    }
    end(refusal.getMessage());
  }

  private void end(String cause) {
    if (scheduler.isCancelled()) {
      return;
    }
    LOG.info(
        "Run {} replaces the root of epoch {}: {}", run.spec.id(), grant.grant().epoch(), cause);
    scheduler.cancel();
    onEnded.run();
  }
}
