package org.treeplan.protocol.coordinator;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.treeplan.protocol.admission.OfferTable;
import org.treeplan.protocol.admission.SubtractedBatch;
import org.treeplan.protocol.ledger.RunHead;
import org.treeplan.protocol.message.Command;
import org.treeplan.protocol.message.RoundNotice;
import org.treeplan.protocol.message.RoundProposal;
import org.treeplan.protocol.privacy.ZoneLoads;
import org.treeplan.protocol.run.RunState;
import org.treeplan.protocol.runtime.RefusedException;
import org.treeplan.protocol.runtime.Scheduler;
import org.treeplan.protocol.token.TokenTable;

/** Adds the tokens to the root's rounds and commits them, one at a time, while iterations go on. */
final class Committer {
  private record Queued(
      long id, RoundNotice notice, WorkingTokens tokens, int attendanceRevision) {}

  /** Asks the root for the round of a notice. */
  interface RoundSource {
    void requestRound(RoundNotice notice, Consumer<RoundProposal> onRound);
  }

  private final CoordinatedRun run;
  private final Scheduler scheduler;
  private final int epoch;
  private final AttendanceRecorder recorder;
  private final RoundSource root;
  private final Consumer<RefusedException> onRefused;

  /** The tokens and the id of the last round that was sent, which is the base of the next. */
  private WorkingTokens base;

  private long baseId;
  private boolean hasRounds;
  private long baseLimitWatts;

  /** Of the last round that was sent or queued. */
  private WorkingTokens lastTokens;

  private WorkingTokens deferredTokens;
  private final List<SubtractedBatch> unstoredBatches = new ArrayList<>();
  private final List<ZoneLoads> unstoredLoads = new ArrayList<>();
  private long[] recordedSketches = {};
  private ZoneLoads recordedLoads = ZoneLoads.ROUND_ZERO;
  private @Nullable Queued queued;
  private @Nullable Runnable onIdle;
  private boolean isInFlight;

  Committer(
      CoordinatedRun run,
      Scheduler scheduler,
      int epoch,
      AttendanceRecorder recorder,
      RoundSource root,
      Consumer<RefusedException> onRefused) {
    this.run = run;
    this.scheduler = scheduler;
    this.epoch = epoch;
    this.recorder = recorder;
    this.root = root;
    this.onRefused = onRefused;
    base = new WorkingTokens(run, TokenTable.create(0));
    lastTokens = base;
    deferredTokens = base;
  }

  void setBase(RunHead head) {
    base = new WorkingTokens(run, head.tokens());
    lastTokens = base;
    deferredTokens = base;
    baseId = head.roundId();
    recordedLoads = head.baseline().loadGuard().getLatest();
    baseLimitWatts = head.limitWatts();
    hasRounds = head.baseline().state() != RunState.JOINING;
  }

  void setHorizon(boolean includesLookahead, Runnable onRecorded) {
    execute(new Command.SetHorizon(run.spec.key(), epoch, includesLookahead));
    whenIdle(onRecorded);
  }

  void recordRelease(List<OfferTable> batches, Runnable onRecorded) {
    executeWhenIdle(new Command.ReleaseBatches(run.spec.key(), epoch, batches), onRecorded);
  }

  /**
   * Stores the small {@code batches} and the {@code loads} of all subtracted ones before the next
   * action of {@link #whenIdle}, which may close the run.
   */
  void storeBatches(List<SubtractedBatch> batches, List<ZoneLoads> loads) {
    unstoredBatches.addAll(batches);
    unstoredLoads.addAll(loads);
    sendQueued();
  }

  void addStoredBatch(SubtractedBatch batch, Runnable onAdded) {
    executeWhenIdle(new Command.AddStoredBatch(run.spec.key(), epoch, batch), onAdded);
  }

  private void executeWhenIdle(Command command, Runnable onExecuted) {
    whenIdle(
        () -> {
          execute(command);
          whenIdle(onExecuted);
        });
  }

  /** Queues a round, which replaces one that is still queued. */
  void commitRound(long id, RoundNotice notice, WorkingTokens working) {
    WorkingTokens shifts =
        switch (notice.shifts()) {
          case WORKING -> working;
          case DEFERRED -> deferredTokens;
          case LAST_ROUND -> lastTokens;
        };
    lastTokens = shifts.withBatchesOf(working, notice.batchCount());
    queued = new Queued(id, notice, lastTokens, run.attendance.getRevision());
    sendQueued();
  }

  /** Keeps the shifts of {@code working} for a later round. */
  void deferRound(WorkingTokens working) {
    deferredTokens = working.copy();
  }

  void closeRun() {
    // The attendance follows the local state, which has the last round only after a read.
    whenIdle(
        () ->
            run.callLedger(
                scheduler,
                ledger -> ledger.read(state -> state.getRunId(run.spec.key())),
                unused -> recordAndClose(),
                onRefused));
  }

  private void recordAndClose() {
    recorder.createCommand().ifPresent(this::execute);
    whenIdle(() -> execute(new Command.CloseRun(run.spec.key(), epoch)));
  }

  void whenIdle(Runnable action) {
    onIdle = action;
    sendQueued();
  }

  private void sendQueued() {
    Queued next = queued;
    Runnable action = onIdle;
    if (!isInFlight && next != null) {
      queued = null;
      recordSketches(
          next.notice(), () -> root.requestRound(next.notice(), round -> sendRound(next, round)));
    } else if (!isInFlight && !unstoredLoads.isEmpty()) {
      List<SubtractedBatch> batches = List.copyOf(unstoredBatches);
      List<ZoneLoads> loads = List.copyOf(unstoredLoads);
      unstoredBatches.clear();
      unstoredLoads.clear();
      execute(new Command.StoreBatches(run.spec.key(), epoch, batches, loads));
    } else if (!isInFlight && action != null) {
      onIdle = null;
      action.run();
    }
  }

  private void recordSketches(RoundNotice notice, Runnable onRecorded) {
    long[] sketches = notice.sketches();
    isInFlight = true;
    // The guard always has the sketches of 0.
    if (Arrays.equals(sketches, Arrays.copyOf(recordedSketches, sketches.length))
        && notice.loads().hasSketchesOf(recordedLoads)) {
      onRecorded.run();
    } else {
      recordedSketches = sketches;
      recordedLoads = notice.loads();
      execute(
          new Command.RecordSketches(run.spec.key(), epoch, sketches, notice.loads()), onRecorded);
    }
  }

  private void sendRound(Queued next, RoundProposal round) {
    Command.RoundContent content = createContent(round, next.tokens());
    execute(
        hasRounds
            ? new Command.CommitRound(
                run.spec.key(),
                epoch,
                next.id(),
                baseId,
                content,
                round.iterationCount(),
                round.certificate(),
                round.checkpoint(),
                round.stopReport(),
                run.offsets.hasRecordedRevisedShift(),
                findCountedRevisions(next.tokens().getTable()))
            : new Command.CommitJoins(run.spec.key(), epoch, content),
        () -> {
          run.attendance.recordCommit(next.attendanceRevision());
          finishCommand();
        });
    baseId = next.id();
    baseLimitWatts += content.addedLimitWatts();
    base = next.tokens();
  }

  private BitSet findCountedRevisions(TokenTable next) {
    return IntStream.range(0, next.getSize())
        .filter(
            agent ->
                run.offsets.isEstimated(agent, base.getTable().get(agent), next.get(agent))
                    && !run.offsets.isEstimated(agent, next.get(agent), next.get(agent)))
        .collect(BitSet::new, BitSet::set, BitSet::or);
  }

  private Command.RoundContent createContent(RoundProposal round, WorkingTokens next) {
    TokenTable tokens = next.getTable();
    TokenTable baseTokens = base.getTable();
    long addedLimitWatts =
        IntStream.range(0, tokens.getSize())
            .filter(agent -> !baseTokens.isJoined(agent) && tokens.isJoined(agent))
            .mapToLong(run.attendance::getPowerLimitWatts)
            .sum();
    return new Command.RoundContent(
        round.total(),
        round.blinding(),
        tokens.computeUpdates(baseTokens),
        // A home may have raised its limit since it joined.
        Math.max(addedLimitWatts, run.attendance.estimateLimitWatts(tokens) - baseLimitWatts),
        round.zoneTotals(),
        round.zoneBlindings(),
        next.sumBatchesSince(base));
  }

  private void execute(Command command) {
    isInFlight = true;
    execute(command, this::finishCommand);
  }

  private void finishCommand() {
    isInFlight = false;
    sendQueued();
  }

  private void execute(Command command, Runnable onExecuted) {
    run.callLedger(
        scheduler, ledger -> ledger.execute(command), reply -> onExecuted.run(), onRefused);
  }
}
