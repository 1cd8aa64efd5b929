package org.treeplan.protocol.coordinator;

import java.util.BitSet;
import java.util.function.Consumer;
import org.treeplan.protocol.message.Command;
import org.treeplan.protocol.message.IterationKind;
import org.treeplan.protocol.runtime.Scheduler;

/**
 * Settles what the plans of round 0 depend on: the zones' horizons and the previous date's night.
 */
final class RoundZeroPreparation {
  private static final long CHECK_INTERVAL_NANOS = 50_000_000;

  private final CoordinatedRun run;
  private final Scheduler scheduler;
  private final int epoch;
  private final Committer committer;
  private final Consumer<String> endEpoch;
  private boolean hasRequestedFreeze;

  RoundZeroPreparation(
      CoordinatedRun run,
      Scheduler scheduler,
      int epoch,
      Committer committer,
      Consumer<String> endEpoch) {
    this.run = run;
    this.scheduler = scheduler;
    this.epoch = epoch;
    this.committer = committer;
    this.endEpoch = endEpoch;
  }

  /**
   * Runs {@code onReady} when an iteration of {@code kind} can start, unless the epoch must end.
   */
  void prepareIteration(IterationKind kind, Runnable onReady) {
    switch (kind) {
      case DRY_RUN -> settleHorizon(onReady);
      case UPDATE -> settleHorizon(() -> freezePreviousDate(onReady));
      case ROLL_CALL, UPDATE_ROLL_CALL, MOVE -> onReady.run();
    }
  }

  private void settleHorizon(Runnable onSettled) {
    BitSet zones = run.lookaheadPolicy.selectZones();
    if (zones.equals(run.lookaheadPolicy.getZones())) {
      onSettled.run();
      return;
    }
    committer.executeInOrder(
        new Command.SetHorizon(run.spec.key(), epoch, zones),
        () -> {
          run.lookaheadPolicy.setZones(zones);
          run.attendance.unsettleAll();
          if (zones.isEmpty() == run.spec.request().includesLookahead()) {
            endEpoch.accept("an epoch has one horizon, and the lookahead zones are now " + zones);
          } else {
            onSettled.run();
          }
        });
  }

  private void freezePreviousDate(Runnable onFrozen) {
    if (hasRequestedFreeze) {
      onFrozen.run();
      return;
    }
    hasRequestedFreeze = true;
    committer.executeInOrder(
        new Command.FreezePreviousDate(run.spec.key(), epoch), () -> awaitPreviousDate(onFrozen));
  }

  private void awaitPreviousDate(Runnable onFrozen) {
    long key = run.spec.key();
    long windowMillis = run.spec.getCloseAtMillis() - run.spec.getStartAtMillis();
    if (run.getState().isPreviousDateFrozen(key)) {
      onFrozen.run();
    } else if (run.getMillisUntilClose() <= windowMillis / 2) {
      // No round of the previous date may follow the poll.
      committer.readInOrder(
          state -> state.findPreviousDateDiscard(key),
          found ->
              found.ifPresentOrElse(
                  discard -> committer.executeInOrder(discard, () -> awaitPreviousDate(onFrozen)),
                  onFrozen));
    } else {
      scheduler.schedule(CHECK_INTERVAL_NANOS, () -> awaitPreviousDate(onFrozen));
    }
  }
}
