package org.treeplan.protocol.coordinator;

import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.treeplan.protocol.admission.OfferTable;
import org.treeplan.protocol.ledger.RunHead;
import org.treeplan.protocol.message.Command;
import org.treeplan.protocol.message.RoundProposal;
import org.treeplan.protocol.run.ZoneTotals;
import org.treeplan.protocol.runtime.RefusedException;
import org.treeplan.protocol.runtime.Scheduler;
import org.treeplan.protocol.token.TokenTable;

/** Adds the tokens to the root's rounds and commits them, one at a time, while iterations go on. */
final class Committer {
  private record Queued(long id, RoundProposal round, WorkingTokens.Snapshot working) {}

  private final CoordinatedRun run;
  private final Scheduler scheduler;
  private final int epoch;
  private final AttendanceRecorder recorder;
  private final Consumer<RefusedException> onRefused;

  /** The tokens and the id of the last round that was sent, which is the base of the next. */
  private WorkingTokens.Snapshot base = new WorkingTokens.Snapshot(TokenTable.create(0), List.of());

  private long baseId;

  /**
   * Of the last round that was sent or queued. Blinding values are random, so it names the tokens.
   */
  private long lastBlinding;

  private long deferredBlinding;
  private Optional<WorkingTokens.Snapshot> deferredTokens = Optional.empty();
  private @Nullable Queued queued;
  private @Nullable Runnable onIdle;
  private boolean isInFlight;

  Committer(
      CoordinatedRun run,
      Scheduler scheduler,
      int epoch,
      AttendanceRecorder recorder,
      Consumer<RefusedException> onRefused) {
    this.run = run;
    this.scheduler = scheduler;
    this.epoch = epoch;
    this.recorder = recorder;
    this.onRefused = onRefused;
  }

  void setBase(RunHead head, WorkingTokens tokens) {
    base = tokens.createSnapshot();
    baseId = head.roundId();
    lastBlinding = head.baseline().round().blinding();
  }

  void setHorizon(boolean includesLookahead, Runnable onRecorded) {
    execute(new Command.SetHorizon(run.spec.key(), epoch, includesLookahead));
    whenIdle(onRecorded);
  }

  void recordRelease(List<OfferTable> batches, Runnable onRecorded) {
    whenIdle(
        () -> {
          execute(new Command.ReleaseBatches(run.spec.key(), epoch, batches));
          whenIdle(onRecorded);
        });
  }

  void commitJoins(RoundProposal joins, WorkingTokens tokens) {
    execute(
        new Command.CommitJoins(
            run.spec.key(), epoch, createContent(joins, tokens.createSnapshot())));
  }

  /** Queues a round, which replaces one that is still queued. */
  void commitRound(long id, RoundProposal round, WorkingTokens tokens) {
    queued = new Queued(id, round, findTokens(round.blinding()).orElseGet(tokens::createSnapshot));
    lastBlinding = round.blinding();
    sendQueued();
  }

  /** Keeps {@code tokens} for a later round with {@code blinding}, unless that is 0. */
  void deferRound(long blinding, WorkingTokens tokens) {
    if (blinding != deferredBlinding) {
      deferredBlinding = blinding;
      deferredTokens = blinding == 0 ? Optional.empty() : Optional.of(tokens.createSnapshot());
    }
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

  private Optional<WorkingTokens.Snapshot> findTokens(long blinding) {
    if (blinding == lastBlinding) {
      return Optional.of(queued == null ? base : queued.working());
    }
    return deferredTokens.filter(tokens -> blinding == deferredBlinding);
  }

  private void sendQueued() {
    Queued next = queued;
    Runnable action = onIdle;
    if (!isInFlight && next != null) {
      queued = null;
      RoundProposal round = next.round();
      execute(
          new Command.CommitRound(
              run.spec.key(),
              epoch,
              next.id(),
              baseId,
              createContent(round, next.working()),
              round.iterationCount(),
              round.certificate(),
              round.checkpoint(),
              round.stopReport()));
      baseId = next.id();
      base = next.working();
    } else if (!isInFlight && action != null) {
      onIdle = null;
      action.run();
    }
  }

  private Command.RoundContent createContent(RoundProposal round, WorkingTokens.Snapshot working) {
    TokenTable tokens = working.tokens();
    TokenTable baseTokens = base.tokens();
    long[] offsets = ZoneTotals.of(working.offsetTotals()).words();
    long[] baseOffsets = ZoneTotals.of(base.offsetTotals()).words();
    Arrays.setAll(offsets, index -> offsets[index] - baseOffsets[index]);
    long addedLimitWatts =
        IntStream.range(0, tokens.getSize())
            .filter(agent -> !baseTokens.isJoined(agent) && tokens.isJoined(agent))
            .mapToLong(run.attendance::getPowerLimitWatts)
            .sum();
    return new Command.RoundContent(
        round.total(),
        round.blinding(),
        tokens.computeUpdates(baseTokens),
        addedLimitWatts,
        round.zoneTotals(),
        round.zoneBlindings(),
        Arrays.stream(offsets).allMatch(word -> word == 0)
            ? ZoneTotals.NONE
            : new ZoneTotals(offsets));
  }

  private void execute(Command command) {
    isInFlight = true;
    run.callLedger(
        scheduler,
        ledger -> ledger.execute(command),
        reply -> {
          isInFlight = false;
          sendQueued();
        },
        onRefused);
  }
}
