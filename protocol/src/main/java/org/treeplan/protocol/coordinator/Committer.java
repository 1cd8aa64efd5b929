package org.treeplan.protocol.coordinator;

import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.treeplan.protocol.ledger.RunHead;
import org.treeplan.protocol.message.Command;
import org.treeplan.protocol.message.RoundProposal;
import org.treeplan.protocol.runtime.RefusedException;
import org.treeplan.protocol.runtime.Scheduler;
import org.treeplan.protocol.token.TokenTable;

/** Adds the tokens to the root's rounds and commits them, one at a time, while iterations go on. */
final class Committer {
  private record Queued(long id, RoundProposal round, TokenTable tokens) {}

  private final CoordinatedRun run;
  private final Scheduler scheduler;
  private final int epoch;
  private final AttendanceRecorder recorder;
  private final Consumer<RefusedException> onRefused;

  /** The tokens and the id of the last round that was sent, which is the base of the next. */
  private TokenTable baseTokens = TokenTable.create(0);

  private long baseId;

  /**
   * Of the last round that was sent or queued. Blinding values are random, so it names the tokens.
   */
  private long lastBlinding;

  private long deferredBlinding;
  private Optional<TokenTable> deferredTokens = Optional.empty();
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

  void setBase(RunHead head) {
    baseTokens = head.tokens();
    baseId = head.roundId();
    lastBlinding = head.baseline().round().blinding();
  }

  int countCommittedJoins() {
    return baseTokens.countJoined();
  }

  void setHorizon(boolean includesLookahead, Runnable onRecorded) {
    execute(new Command.SetHorizon(run.spec.key(), epoch, includesLookahead));
    whenIdle(onRecorded);
  }

  void recordJoinOpening(Runnable onRecorded) {
    execute(new Command.OpenJoins(run.spec.key(), epoch));
    whenIdle(onRecorded);
  }

  void commitJoins(RoundProposal joins, TokenTable tokens) {
    execute(new Command.CommitJoins(run.spec.key(), epoch, createContent(joins, tokens)));
  }

  /** Queues a round, which replaces one that is still queued. */
  void commitRound(long id, RoundProposal round, TokenTable tokens) {
    queued = new Queued(id, round, findTokens(round.blinding()).orElseGet(tokens::copy));
    lastBlinding = round.blinding();
    sendQueued();
  }

  /** Keeps {@code tokens} for a later round with {@code blinding}, unless that is 0. */
  void deferRound(long blinding, TokenTable tokens) {
    if (blinding != deferredBlinding) {
      deferredBlinding = blinding;
      deferredTokens = blinding == 0 ? Optional.empty() : Optional.of(tokens.copy());
    }
  }

  void closeRun() {
    whenIdle(
        () -> {
          recorder.createCommand().ifPresent(this::execute);
          whenIdle(() -> execute(new Command.CloseRun(run.spec.key(), epoch)));
        });
  }

  void whenIdle(Runnable action) {
    onIdle = action;
    sendQueued();
  }

  private Optional<TokenTable> findTokens(long blinding) {
    if (blinding == lastBlinding) {
      return Optional.of(queued == null ? baseTokens : queued.tokens());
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
              createContent(round, next.tokens()),
              round.iterationCount(),
              round.certificate(),
              round.checkpoint(),
              round.stopReport()));
      baseId = next.id();
      baseTokens = next.tokens();
    } else if (!isInFlight && action != null) {
      onIdle = null;
      action.run();
    }
  }

  private Command.RoundContent createContent(RoundProposal round, TokenTable tokens) {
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
        round.zoneBlindings());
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
