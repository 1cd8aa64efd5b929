package org.treeplan.protocol.root;

import java.util.BitSet;
import java.util.Optional;
import java.util.function.IntConsumer;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import org.treeplan.core.optimize.Controller;
import org.treeplan.core.optimize.IterationOutcome;
import org.treeplan.core.optimize.Signal;
import org.treeplan.core.plan.Aggregate;
import org.treeplan.protocol.agent.AgentContext;
import org.treeplan.protocol.message.AgentMessage.CountRange;
import org.treeplan.protocol.message.Command;
import org.treeplan.protocol.message.IterationKind;
import org.treeplan.protocol.message.Message;
import org.treeplan.protocol.message.Query;
import org.treeplan.protocol.message.Reply;
import org.treeplan.protocol.message.ReplyLayout;
import org.treeplan.protocol.message.Scope;
import org.treeplan.protocol.message.Timing;
import org.treeplan.protocol.run.RootCheckpoint;
import org.treeplan.protocol.run.RunPhase;
import org.treeplan.protocol.run.RunRequest;
import org.treeplan.protocol.run.TreeHealth;
import org.treeplan.protocol.tree.Collector;

/**
 * Coordinates a run for one epoch: it holds the working state, starts iterations and proposes
 * rounds. It chooses no plan, and all that it must not lose is in the ledger.
 *
 * <pre>
 * warm up -> (round 0) -> move -> converged -> finalize
 *                           ^--------' homes join or return
 * </pre>
 */
final class Root {
  /** A root that hears no member in this many iterations is probably cut off, and resigns. */
  private static final int MAX_SILENT_ITERATIONS = 6;

  /** A root that can send but not receive would keep its lease, so it resigns after 3 s. */
  private static final int MAX_UNANSWERED_HEARTBEATS = 60;

  private static final long MIN_ADMISSION_RETRY_NANOS = 5_000_000_000L;

  private final Epoch epoch;
  private final RunRequest request;
  private final long[] standardTotal;
  private final TreeDriver tree;
  private final WorkingState state;
  private final WarmUp warmUp;
  private final JoinLoop joins;
  private final AbsenceMonitor absences;
  private final MoveTimingPolicy timingPolicy;
  private final IntConsumer restart;
  private int rejectedBatchCount;
  private Controller controller;

  /** Null until round 0 is known. */
  private @Nullable Committer committer;

  private int iterationCount;
  private int silentIterationCount;
  private int unansweredHeartbeatCount;

  /** Identifies the warm-up or move iteration in progress, or 0. */
  private long activeStep;

  private RunPhase requestedPhase = RunPhase.JOINING;
  private boolean fetchingStart;

  /**
   * Creates the root of a newly claimed epoch.
   *
   * @param rejectedBatchCount waiting join batches are admitted only if there are more than this
   *     many batches
   * @param restart takes a new epoch, with the given {@code rejectedBatchCount}
   */
  Root(
      AgentContext context,
      Reply.RootState saved,
      IntFunction<Collector> rootCollectors,
      int rejectedBatchCount,
      IntConsumer restart) {
    this.rejectedBatchCount = rejectedBatchCount;
    this.restart = restart;
    request = context.getRequest();
    standardTotal = saved.standardTotal();
    epoch = new Epoch(context, saved.epoch(), saved.progress());
    state = new WorkingState(saved.total(), saved.tokens(), saved.progress().admittedBatchCount());
    Optional<RootCheckpoint> checkpoint =
        saved
            .checkpoint()
            .flatMap(bytes -> RootCheckpoint.tryDecode(bytes, request.getSlotCount()));
    tree = new TreeDriver(epoch, rootCollectors, state.getTokens(), checkpoint, saved.lastHealth());
    timingPolicy = new MoveTimingPolicy(epoch, tree.getLatency());
    warmUp = new WarmUp(epoch, tree);
    joins =
        new JoinLoop(
            epoch,
            tree,
            saved.joinBatches(),
            Controller.createJoinSignal(request.search(), request.getSlotCount()),
            this::advance);
    absences = new AbsenceMonitor(epoch, tree, this::finishProbe);
    absences.recordIteration(state.copyJoinedAgents(), new BitSet());
    controller = createController(checkpoint);
  }

  void start(Reply.Progress progress) {
    sendHeartbeats();
    if (progress.latestRound().isPresent()) {
      beginOptimizing(progress);
      scheduleAdmissionRetry();
    } else {
      epoch.schedule(epoch.getNanosUntilStart() / 3, joins::start);
      advance();
    }
  }

  boolean isEnded() {
    return epoch.isEnded();
  }

  void end() {
    epoch.end();
  }

  void sendTokens(Scope scope, int collector) {
    tree.sendTokens(scope, collector);
  }

  /** Takes a replica's view of the run, which reveals a newer epoch or the commit of round 0. */
  void observe(Message.RunSummary run) {
    unansweredHeartbeatCount = 0;
    if (run.epoch() > epoch.getNumber() || run.phase() == RunPhase.FINAL) {
      end();
    } else if (run.phase() == RunPhase.OPTIMIZING) {
      fetchStart();
    }
  }

  private void fetchStart() {
    if (committer == null && !fetchingStart) {
      fetchingStart = true;
      epoch.callLedger(
          new Query.GetProgress(epoch.getRun()), reply -> beginOptimizing((Reply.Progress) reply));
    }
  }

  private void beginOptimizing(Reply.Progress progress) {
    if (progress.admittedBatchCount() > joins.getRecordedBatches().size()) {
      // Round 0 has a batch whose acknowledgment is still in flight. The next heartbeat retries.
      fetchingStart = false;
      return;
    }
    activeStep = 0;
    admitJoins(progress.admittedBatchCount());
    committer = new Committer(epoch, progress, this::advance);
    iterationCount = progress.latestRound().orElseThrow().iteration();
    warmUp.skip();
    advance();
  }

  /** Takes the next step, unless a warm-up or move iteration is in progress. */
  private void advance() {
    if (activeStep != 0 || epoch.isEnded()) {
      return;
    }
    int recordedCount = joins.getRecordedBatches().size();
    admitJoins(recordedCount > rejectedBatchCount ? recordedCount : 0);
    if (warmUp.hasKeys()) {
      joins.start();
    }
    if (!warmUp.isDone()) {
      long step = beginStep();
      warmUp.startIteration(
          createController(Optional.empty()).createSignal(state.copyTotal(), state.copyTotal()),
          () -> finishStep(step));
    } else if (committer == null) {
      if (joins.hasEveryoneJoined()) {
        requestPhase(
            RunPhase.OPTIMIZING,
            new Command.StartRun(epoch.getRun(), epoch.getNumber()),
            this::fetchStart);
      }
    } else if (state.getJoinedCount() > 0
        && (!controller.isConverged() || timingPolicy.hasLongIterations())) {
      startMoves(committer);
    } else if (committer.isIdle()) {
      handleConvergence(committer);
    }
  }

  /** Each retry halves the remaining time, which bounds the number of retries. */
  private void scheduleAdmissionRetry() {
    long delayNanos = epoch.getNanosUntilFinal() / 2;
    if (rejectedBatchCount > 0 && delayNanos >= MIN_ADMISSION_RETRY_NANOS) {
      epoch.schedule(
          delayNanos,
          () -> {
            rejectedBatchCount = 0;
            advance();
          });
    }
  }

  private void admitJoins(int batchCount) {
    if (state.getAdmittedBatchCount() >= batchCount) {
      return;
    }
    boolean first = state.getAdmittedBatchCount() == 0;
    joins
        .getRecordedBatches()
        .subList(state.getAdmittedBatchCount(), batchCount)
        .forEach(state::admit);
    if (committer == null || first) {
      controller = createController(Optional.empty());
    } else {
      controller.resume();
    }
    if (committer == null) {
      warmUp.repeatRehearsal(first);
    } else {
      propose(committer);
    }
  }

  private void startMoves(Committer rounds) {
    long step = beginStep();
    Timing timing = timingPolicy.createTiming(iterationCount, absences.hasUnheardHomes());
    Signal signal = controller.createSignal(state.copyTotal(), rounds.getProposedTotal());
    tree.startIteration(
        new TreeDriver.Order(
            IterationKind.MOVE,
            Optional.of(signal),
            timing,
            Optional.empty(),
            CountRange.EMPTY,
            false),
        result -> {
          if (result.countReplies() == 0
              || (result.getColdShare() > 0.5 && result.report().proposals().isEmpty())) {
            skipSilentIteration(result, step);
            return;
          }
          applyMoves(result);
          propose(rounds);
          if (tree.redrawIfNeeded(controller.needsReshuffle())) {
            warmUp.repeatKeyAgreement();
          }
          finishStep(step);
        });
  }

  private void applyMoves(IterationResult result) {
    silentIterationCount = 0;
    iterationCount++;
    timingPolicy.recordIteration();
    state.applyMoves(result);
    boolean isOutageOver = absences.isMassReturn(result.attendance());
    absences.recordIteration(state.copyJoinedAgents(), result.attendance());
    if (isOutageOver) {
      // Prices that have converged without these homes adapt slower than new ones
      // (journal/0069-mass-return.md).
      controller = createController(computeJoinedTotal(), Optional.empty());
      return;
    }
    long[] header = result.report().header();
    controller.update(
        new IterationOutcome(
            state.copyTotal(),
            result.offeredDeltas(),
            result.report().proposals().size(),
            result.report().statisticsCount(),
            ReplyLayout.getMoverCount(header),
            ReplyLayout.getStatistics(header),
            state.getJoinedCount()));
  }

  /** An iteration that opened nothing says nothing about convergence. */
  private void skipSilentIteration(IterationResult result, long step) {
    if (result.report().batches().size() == 1 && ++silentIterationCount >= MAX_SILENT_ITERATIONS) {
      end();
    }
    epoch.schedule(tree.getLatency().getLatencyNanos(), () -> finishStep(step));
  }

  private void propose(Committer rounds) {
    rounds.propose(
        state,
        iterationCount,
        controller.getCertificate(),
        () -> tree.createCheckpoint(controller.getCheckpoint()));
  }

  private void handleConvergence(Committer rounds) {
    if (state.getAdmittedBatchCount() > rounds.getProposedBatchCount()) {
      // With the late joiners the cost stays above the committed one, so they keep waiting.
      end();
      restart.accept(state.getAdmittedBatchCount());
    } else if (absences.confirmAbsences()
        && joins.isExhausted()
        && request.finalizeWhenConverged()) {
      requestPhase(
          RunPhase.FINAL, new Command.FinalizeRun(epoch.getRun(), epoch.getNumber()), this::end);
    }
  }

  private void finishProbe(boolean resume) {
    if (resume) {
      timingPolicy.requestLongIterations();
      if (activeStep == 0) {
        controller.resume();
      }
    }
    advance();
  }

  private void requestPhase(RunPhase phase, Command command, Runnable onEntered) {
    if (requestedPhase != phase) {
      requestedPhase = phase;
      epoch.callLedger(command, reply -> onEntered.run());
    }
  }

  private long beginStep() {
    activeStep = epoch.allocateId();
    return activeStep;
  }

  private void finishStep(long step) {
    if (activeStep == step) {
      activeStep = 0;
      advance();
    }
  }

  private void sendHeartbeats() {
    if (++unansweredHeartbeatCount > MAX_UNANSWERED_HEARTBEATS) {
      end();
      return;
    }
    epoch.schedule(Message.Heartbeat.INTERVAL_NANOS, this::sendHeartbeats);
    TreeHealth health =
        tree.getHealth(
            joins.getMaskedJoinerCount(),
            iterationCount,
            committer != null && activeStep == 0,
            rejectedBatchCount > state.getAdmittedBatchCount());
    epoch
        .getContext()
        .sendToReplicas(
            new Message.Heartbeat(epoch.getRun(), epoch.getNumber(), tree.getLayout(), health));
  }

  /** Returns the total before any move. */
  private long[] computeJoinedTotal() {
    long[] total = standardTotal.clone();
    joins
        .getRecordedBatches()
        .subList(0, state.getAdmittedBatchCount())
        .forEach(batch -> Aggregate.add(total, batch.delta()));
    return total;
  }

  private Controller createController(Optional<RootCheckpoint> checkpoint) {
    return createController(state.copyTotal(), checkpoint);
  }

  private Controller createController(long[] total, Optional<RootCheckpoint> checkpoint) {
    return new Controller(
        request.search(),
        tree.getCohortCount(),
        request.tree().minMovers(),
        total,
        checkpoint.map(RootCheckpoint::search));
  }
}
