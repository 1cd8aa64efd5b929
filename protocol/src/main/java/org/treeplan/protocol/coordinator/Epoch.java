package org.treeplan.protocol.coordinator;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.treeplan.core.plan.Aggregate;
import org.treeplan.protocol.admission.SubtractedBatch;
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
import org.treeplan.protocol.message.ReplyLayout;
import org.treeplan.protocol.message.RoleResult;
import org.treeplan.protocol.message.RoleTask;
import org.treeplan.protocol.message.RoundNotice;
import org.treeplan.protocol.message.RoundProposal;
import org.treeplan.protocol.message.SealedContent;
import org.treeplan.protocol.run.RunState;
import org.treeplan.protocol.runtime.CancellableScheduler;
import org.treeplan.protocol.runtime.RefusedException;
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
  private final BatchGate batchGate;
  private final HealthReporter health;
  private final Runnable onEnded;
  private Layout layout;
  private WorkingTokens tokens;

  /** Empty once the root has proposed a round. */
  private List<SubtractedBatch> storedBatches = List.of();

  private boolean hasRounds;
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
            this::requestRound,
            this::handleRefusal);
    batchGate =
        new BatchGate(run, committer, this::changeHorizon, elected.head().hasUnrecordedRelease());
    tokens = new WorkingTokens(run, TokenTable.create(0));
    lastId = (long) grant.grant().epoch() << Integer.SIZE;
  }

  /** Continues from the committed state {@code head}. */
  void load(RunHead head) {
    tokens = new WorkingTokens(run, head.tokens());
    hasRounds = head.baseline().state() != RunState.JOINING;
    storedBatches = head.storedBatches();
    committer.setBase(head);
    iteration = null;
    run.attendance.unsettleAll();
    askRoot(
        Optional.of(head.baseline()),
        run.attendance.countMembers(IterationKind.ROLL_CALL, getTokens(), 0, List.of()),
        Optional.empty(),
        0);
  }

  /** A deposed leader can still get an epoch granted, after which the relays ignore this one. */
  void endIfFenced() {
    if (!scheduler.isCancelled()
        && run.getState().getEpoch(run.spec.key()) > grant.grant().epoch()) {
      end("another replica has been granted a later epoch");
    }
  }

  TokenTable getTokens() {
    return tokens.getTable();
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
      Optional<RoleTask.Collect> sums,
      long publicSlack) {
    long nowMillis = run.environment.wallClockMillis().getAsLong();
    RoleTask.Decide task =
        new RoleTask.Decide(
            baseline,
            memberCounts,
            sums,
            run.spec.getStartAtMillis() - nowMillis,
            run.getMillisUntilClose(),
            publicSlack);
    new DecisionCall(run, scheduler, calls, root, this::end)
        .start(task, hasRounds, uncommittedNanos, result -> handleResult(task, result));
  }

  private void handleResult(RoleTask.Decide task, RoleResult result) {
    if (!(result instanceof RoleResult.Decision decision)
        || run.attendance.isBarredFromRoles(root.agent())) {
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
        || !DecisionChecker.isValid(run.spec, task, hasRounds, decision)
        || !hasValidBatches(decision, approved)) {
      excludeRoot();
      return;
    }
    if (isBatch(approved)) {
      tokens.addBatch(
          approved,
          decision.addedOffsets().stream()
              .collect(
                  Collectors.toMap(
                      sum -> layout.getZoneCohorts().getZone(sum.pools()[0]),
                      SealedContent.Proposal::words,
                      (first, second) -> Aggregate.sum(List.of(first, second)))));
    } else {
      approved.forEach(tokens::addMoves);
      Optional.ofNullable(iteration).ifPresent(last -> last.recordApproval(approved));
    }
    decision.round().ifPresent(this::commitRound);
    committer.storeBatches(
        tokens.listSmallBatchesAfter(decision.batchCount()),
        tokens.listLoadsAfter(decision.batchCount()));
    // The root's batch count omits round 0.
    BitSet subtractedAgents =
        hasRounds ? tokens.subtractBatchesAfter(decision.batchCount()) : new BitSet();
    if (!subtractedAgents.isEmpty()) {
      batchGate.recordSubtraction(subtractedAgents);
    }
    if (decision.defersRound()) {
      committer.deferRound(tokens);
    }
    health.recordDecision(task.memberCounts(), decision.status());
    switch (decision.action()) {
      case ITERATE -> {
        Order order = decision.order().orElseThrow();
        scheduler.schedule(order.delayNanos(), () -> startIteration(order));
      }
      case RELOAD -> committer.whenIdle(this::reload);
      case FINALIZE -> committer.closeRun();
    }
  }

  private boolean isBatch(List<Pool> approved) {
    return !approved.isEmpty() && Objects.requireNonNull(iteration).getKind() == IterationKind.JOIN;
  }

  /** The ledger stores the offsets for a fresh run, so they must match their pools' tokens. */
  private boolean hasValidBatches(RoleResult.Decision decision, List<Pool> approved) {
    int width = ReplyLayout.getDeltaWidth(run.spec.request().getSlotCount());
    boolean addsOffsets = hasRounds && isBatch(approved);
    return Arrays.equals(
            decision.addedOffsets().stream()
                .flatMapToInt(sum -> Arrays.stream(sum.pools()))
                .toArray(),
            addsOffsets ? decision.approvedPools() : new int[0])
        && decision.addedOffsets().stream()
            .allMatch(
                sum ->
                    sum.pools().length > 0
                        && sum.words().length == width
                        && ReplyLayout.computeChecksum(sum.words())
                            == Arrays.stream(sum.pools())
                                .mapToLong(
                                    pool ->
                                        Objects.requireNonNull(iteration)
                                            .findChecksum(pool)
                                            .orElse(0L))
                                .sum())
        && IntStream.of(
                decision.batchCount(), decision.round().map(RoundNotice::batchCount).orElse(0))
            .allMatch(
                count -> count >= 0 && count <= tokens.getBatchCount() + (addsOffsets ? 1 : 0));
  }

  private void commitRound(RoundNotice notice) {
    storedBatches = List.of();
    uncommittedNanos = 0;
    lastIterationNanos = 0;
    committer.commitRound(++lastId, notice, tokens);
  }

  private void requestRound(RoundNotice notice, Consumer<RoundProposal> onRound) {
    new DecisionCall(run, scheduler, calls, root, this::end)
        .start(
            new RoleTask.Reveal(notice.number()),
            result -> {
              if (!(result instanceof RoleResult.RevealedRound revealed)) {
                end("it has restarted, or reports damaged input");
              } else if (DecisionChecker.isValid(run.spec, revealed.round())
                  && revealed.round().certificate().equals(notice.certificate())) {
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

  private void reload() {
    run.callLedger(
        scheduler,
        ledger -> ledger.read(state -> state.getHead(run.spec.key())),
        this::load,
        this::handleRefusal);
  }

  /** An epoch has one horizon, so this ends it. */
  private void changeHorizon(boolean includesLookahead) {
    committer.setHorizon(
        includesLookahead,
        () ->
            end(
                "the horizon now "
                    + (includesLookahead ? "includes" : "excludes")
                    + " the lookahead"));
  }

  private void startIteration(Order order) {
    if (!hasRounds
        && order.kind() != IterationKind.ROLL_CALL
        && !run.spec.request().includesLookahead()
        && !batchGate.checkHorizon()) {
      return;
    }
    Optional<SubtractedBatch> blocked =
        order.kind() == IterationKind.ROLL_CALL
            ? Optional.empty()
            : batchGate.findBlockedBatch(storedBatches);
    if (blocked.isPresent()) {
      committer.addStoredBatch(blocked.get(), () -> end("the total now includes a stored batch"));
      return;
    }
    if (order.redraws() || layout.needsRedraw()) {
      layout =
          new Layout(
              run,
              grant.grant().createPlacement(run.rosterPolicy),
              new Message.LayoutState(layout.getNumber() + 1, 0, new int[0]));
    }
    Poll poll =
        new Poll(
            grant,
            ++lastId,
            order.kind(),
            layout.getNumber(),
            hasRounds,
            order.signal(),
            hasRounds ? findFixedLookaheadZones() : batchGate.findDayOnlyZones());
    IterationContext context =
        new IterationContext(
            run,
            scheduler,
            calls,
            layout,
            getTokens(),
            poll,
            order.zoneSignals(),
            run.replyValidity.createRules(run.spec.request(), poll, order.waitNanos()),
            scheduler.getNanoTime(),
            order.kind() == IterationKind.JOIN && !run.spec.request().search().isClassic()
                ? batchGate.planBatch(hasRounds)
                : agent -> true);
    iteration =
        new Iteration(
            context,
            new ReportTree(context, order.signal(), root),
            batchGate,
            () -> finishIteration(scheduler.getNanoTime() - context.startNanos()));
    iteration.start();
  }

  private BitSet findFixedLookaheadZones() {
    BitSet zones = new BitSet();
    if (run.spec.request().includesLookahead()) {
      int[] counts = run.lookaheadPolicy.countLongPlans();
      IntStream.range(0, counts.length)
          .filter(zone -> run.lookaheadGates.get(zone).forbidsMoves(counts[zone]))
          .forEach(zones::set);
    }
    return zones;
  }

  private void finishIteration(long durationNanos) {
    Iteration finished = Objects.requireNonNull(iteration);
    if (finished.hasOpenedDelta()) {
      layout.recordOpening();
    }
    MemberCounts memberCounts =
        run.attendance.countMembers(
            finished.getKind(),
            getTokens(),
            finished.getLateReplyCount(),
            hasRounds ? batchGate.selectBatches() : List.of());
    health.recordIteration(finished, durationNanos);
    uncommittedNanos += lastIterationNanos;
    lastIterationNanos = durationNanos;
    LOG.debug(
        "{} ms after the start, {} {}/{} took {} us and released {} cohorts: {}",
        run.environment.wallClockMillis().getAsLong() - run.spec.getStartAtMillis(),
        finished.getKind(),
        grant.grant().epoch(),
        (int) lastId,
        durationNanos / 1000,
        finished.countReleasedCohorts(),
        memberCounts);
    askRoot(Optional.empty(), memberCounts, finished.findRootTask(), finished.computePublicSlack());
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
    LOG.info(
        "Run {} replaces the root of epoch {}: {}", run.spec.id(), grant.grant().epoch(), cause);
    scheduler.cancel();
    onEnded.run();
  }
}
