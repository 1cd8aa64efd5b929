package org.treeplan.protocol.coordinator;

import java.util.List;
import java.util.function.Consumer;
import org.treeplan.protocol.message.Poll;
import org.treeplan.protocol.privacy.JoinCover;
import org.treeplan.protocol.privacy.SumSize;

/**
 * Decides, for the iterations of one epoch, how joins are covered and whether their sum is opened.
 */
final class JoinGate {
  /** Round 0 is attempted this often before it leaves out the cohorts that have failed. */
  private static final int MAX_FIRST_ATTEMPTS = 3;

  private final CoordinatedRun run;
  private final Committer committer;
  private final Consumer<Boolean> changeHorizon;
  private boolean mayHaveBeenOpened;
  private int firstAttemptCount;
  private boolean canRetry;

  JoinGate(
      CoordinatedRun run,
      Committer committer,
      Consumer<Boolean> changeHorizon,
      boolean mayHaveBeenOpened) {
    this.run = run;
    this.committer = committer;
    this.changeHorizon = changeHorizon;
    this.mayHaveBeenOpened = mayHaveBeenOpened;
  }

  double computeCoverShare(boolean hasRounds) {
    JoinCover.Participants participants = run.attendance.getCoverParticipants();
    return hasRounds
        ? Math.max(
            run.joinCover.computeLateShare(participants),
            run.lookaheadGate.computeMinCoverShare(participants.activeCount()))
        : run.joinCover.computeFirstShare(mayHaveBeenOpened, participants.joinerCount());
  }

  /** Returns whether the last join was held back only for lack of cover, and more is possible. */
  boolean canRetry() {
    return canRetry;
  }

  void requestOpening(
      IterationContext context,
      List<Batch> batches,
      int participantCount,
      Runnable onPermitted,
      Runnable onRefused) {
    Poll poll = context.poll();
    SumSize size = Batch.sumSizes(batches);
    boolean isIncomplete =
        !poll.hasRounds()
            && batches.size() < context.layout().getTree().getCohortCount()
            && ++firstAttemptCount < MAX_FIRST_ATTEMPTS;
    canRetry = false;
    if (isIncomplete || size.joinCount() == 0) {
      onRefused.run();
      return;
    }
    boolean includesLookahead = run.spec.request().includesLookahead();
    if (!poll.hasRounds() && run.lookaheadPolicy.checkJoins(batches) != includesLookahead) {
      changeHorizon.accept(!includesLookahead);
      return;
    }
    boolean hidesLookahead = run.lookaheadGate.recordJoins(poll, size);
    boolean hasEnoughMovers =
        hidesLookahead && run.openingPolicy.canOpenDelta(size, participantCount);
    canRetry =
        (poll.hasRounds() || mayHaveBeenOpened)
            && run.joinCover.recordAttempt(poll.coverShare(), size.moverCount(), participantCount);
    canRetry |= !hidesLookahead && poll.lookaheadFactor() > 0;
    if (!hasEnoughMovers) {
      onRefused.run();
    } else if (poll.hasRounds() || mayHaveBeenOpened) {
      onPermitted.run();
    } else {
      mayHaveBeenOpened = true;
      committer.recordJoinOpening(onPermitted);
    }
  }
}
