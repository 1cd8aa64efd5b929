package org.treeplan.protocol.coordinator;

import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Optional;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.treeplan.protocol.ledger.LedgerState;
import org.treeplan.protocol.ledger.RunHead;
import org.treeplan.protocol.message.Command;
import org.treeplan.protocol.message.Deposit;
import org.treeplan.protocol.message.RoundNotice;
import org.treeplan.protocol.message.RoundProposal;
import org.treeplan.protocol.run.Assessment;
import org.treeplan.protocol.run.RunState;
import org.treeplan.protocol.runtime.RefusedException;
import org.treeplan.protocol.runtime.Scheduler;
import org.treeplan.protocol.token.TokenTable;

/**
 * Executes the ledger commands of one epoch, one at a time, while iterations go on.
 *
 * <pre>
 * deposit a round with an update -> record the tokens -> ask the root for their total -> commit
 * </pre>
 */
final class Committer {
  /** Asks the root for the round of a notice. */
  interface RoundSource {
    void requestRound(RoundNotice notice, long[] checksums, Consumer<RoundProposal> onRound);
  }

  private final CoordinatedRun run;
  private final Scheduler scheduler;
  private final int epoch;
  private final AttendanceRecorder recorder;
  private final Deputies deputies;
  private final RoundSource root;
  private final Consumer<RefusedException> onRefused;

  /** The first is running, and ends by calling {@link #finishStep}. */
  private final Queue<Runnable> steps = new ArrayDeque<>();

  /** The tokens and the id of the last committed round, which is the base of the next. */
  private TokenTable baseTokens = TokenTable.create(0);

  /** The tokens of the only total that the root may reveal. */
  private TokenTable recordedTokens = baseTokens;

  private long baseId;
  private long baseLimitWatts;

  /** Whether the next round is the sum of the default plans, to which the ledger adds profiles. */
  private boolean commitsJoins;

  Committer(
      CoordinatedRun run,
      Scheduler scheduler,
      int epoch,
      AttendanceRecorder recorder,
      Deputies deputies,
      RoundSource root,
      Consumer<RefusedException> onRefused) {
    this.run = run;
    this.scheduler = scheduler;
    this.epoch = epoch;
    this.recorder = recorder;
    this.deputies = deputies;
    this.root = root;
    this.onRefused = onRefused;
  }

  void setBase(RunHead head) {
    baseTokens = head.tokens();
    recordedTokens = baseTokens;
    baseId = head.roundId();
    baseLimitWatts = head.limitWatts();
    commitsJoins = head.baseline().state() == RunState.JOINING;
  }

  /** Queues a round. No poll may precede {@code onRecorded}, as it would lack this seen total. */
  void commitRound(long id, RoundNotice notice, WorkingTokens.Version round, Runnable onRecorded) {
    if (notice.isWithheld()) {
      onRecorded.run();
      return;
    }
    int attendanceRevision = run.attendance.getRevision();
    if (notice.source() == RoundNotice.Source.LAST_ROUND) {
      onRecorded.run();
    } else {
      addStep(
          () ->
              depositRound(
                  id,
                  notice,
                  round,
                  deposit -> recordTokens(id, round.tokens(), deposit, onRecorded)));
    }
    addStep(
        () ->
            root.requestRound(
                notice,
                run.getState().computeChecksums(run.spec.key(), recordedTokens),
                proposal -> sendRound(id, round, proposal, attendanceRevision)));
  }

  /**
   * Queues the round of an earlier epoch. Its claims were about that epoch's attendance, and are
   * dropped. If this fails, the round is lost; the caller reads the outcome from the ledger.
   */
  void commitDeposit(Deposit deposit) {
    Runnable abandon =
        () -> execute(new Command.DiscardDeposit(run.spec.key(), deposit.id()), this::finishStep);
    addStep(
        () ->
            deputies.requestRound(
                deposit,
                round ->
                    round
                        .map(
                            proposal ->
                                createCommit(
                                    deposit.id(),
                                    proposal,
                                    deposit.addedLimitWatts(),
                                    deposit.updatedAgents()))
                        .ifPresentOrElse(
                            command ->
                                run.callLedger(
                                    scheduler,
                                    ledger -> ledger.execute(command),
                                    reply -> finishStep(),
                                    refusal -> abandon.run()),
                            abandon)));
  }

  void executeInOrder(Command command, Runnable onExecuted) {
    addStep(() -> execute(command, this::finishStep));
    runWhenIdle(onExecuted);
  }

  /** Reads the ledger after the queued commands. */
  <T> void readInOrder(Function<LedgerState, T> reader, Consumer<T> onResult) {
    runWhenIdle(
        () -> run.callLedger(scheduler, ledger -> ledger.read(reader), onResult, onRefused));
  }

  void recordAssessment(Assessment assessment) {
    executeInOrder(new Command.RecordAssessment(run.spec.key(), epoch, assessment), () -> {});
  }

  /** A periodic attendance update in flight voids the closing one, which is then repeated. */
  void closeRun() {
    Runnable close = () -> executeInOrder(new Command.CloseRun(run.spec.key(), epoch), () -> {});
    recordAttendance(recorder.hasUpdateInFlight() ? () -> recordAttendance(close) : close);
  }

  private void recordAttendance(Runnable onRecorded) {
    recorder
        .createCommand()
        .ifPresentOrElse(command -> executeInOrder(command, onRecorded), onRecorded);
  }

  private void runWhenIdle(Runnable action) {
    addStep(
        () -> {
          action.run();
          finishStep();
        });
  }

  /** Only the loss of an update keeps homes out, and only under the disclosure rule. */
  private void depositRound(
      long id,
      RoundNotice notice,
      WorkingTokens.Version round,
      Consumer<Optional<Deposit>> onDeposit) {
    if (round.updatedAgents().isEmpty()
        || !run.spec.request().tree().toOpeningPolicy().isPrivate()) {
      onDeposit.accept(Optional.empty());
      return;
    }
    long addedLimitWatts = computeAddedLimitWatts(round.tokens());
    long[] checksums = run.getState().computeChecksums(run.spec.key(), round.tokens());
    deputies.requestDeposit(
        id, notice.number(), checksums, addedLimitWatts, round.updatedAgents(), onDeposit);
  }

  private void recordTokens(
      long id, TokenTable tokens, Optional<Deposit> deposit, Runnable onRecorded) {
    long key = run.spec.key();
    Command command =
        new Command.RecordTokens(
            key,
            epoch,
            id,
            baseId,
            tokens.computeUpdates(baseTokens),
            run.seenTotals.hasLostRun(),
            deposit);
    run.callLedger(
        scheduler,
        ledger ->
            ledger
                .execute(command)
                .thenCompose(reply -> ledger.read(state -> state.getSeenHistory(key))),
        history -> {
          recordedTokens = tokens;
          run.seenTotals.setHistory(history);
          run.replyValidity.voidReplies();
          onRecorded.run();
          finishStep();
        },
        onRefused);
  }

  private void sendRound(
      long id, WorkingTokens.Version round, RoundProposal proposal, int attendanceRevision) {
    long addedLimitWatts = computeAddedLimitWatts(round.tokens());
    execute(
        createCommit(id, proposal, addedLimitWatts, round.updatedAgents()),
        () -> {
          baseId = id;
          baseLimitWatts += addedLimitWatts;
          baseTokens = round.tokens();
          run.attendance.recordCommit(attendanceRevision);
          run.waitingMembers.recordCommit();
          finishStep();
        });
  }

  private Command createCommit(
      long id, RoundProposal round, long addedLimitWatts, BitSet updatedAgents) {
    var content =
        new Command.RoundContent(
            round.total(),
            round.blinding(),
            addedLimitWatts,
            round.zoneTotals(),
            round.zoneBlindings());
    return commitsJoins
        ? new Command.CommitJoins(run.spec.key(), epoch, id, content)
        : new Command.CommitRound(
            run.spec.key(),
            epoch,
            id,
            baseId,
            content,
            round.iterationCount(),
            round.certificate(),
            round.checkpoint(),
            round.stopReport(),
            updatedAgents);
  }

  private long computeAddedLimitWatts(TokenTable tokens) {
    long joinedLimitWatts =
        IntStream.range(0, tokens.getSize())
            .filter(agent -> !baseTokens.isJoined(agent) && tokens.isJoined(agent))
            .mapToLong(run.attendance::getPowerLimitWatts)
            .sum();
    // A home may have raised its limit since it joined.
    return Math.max(joinedLimitWatts, run.attendance.estimateLimitWatts(tokens) - baseLimitWatts);
  }

  private void addStep(Runnable step) {
    steps.add(step);
    if (steps.size() == 1) {
      step.run();
    }
  }

  private void finishStep() {
    steps.remove();
    Optional.ofNullable(steps.peek()).ifPresent(Runnable::run);
  }

  private void execute(Command command, Runnable onExecuted) {
    run.callLedger(
        scheduler, ledger -> ledger.execute(command), reply -> onExecuted.run(), onRefused);
  }
}
