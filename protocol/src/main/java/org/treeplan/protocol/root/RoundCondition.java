package org.treeplan.protocol.root;

import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.treeplan.protocol.message.RoleTask;
import org.treeplan.protocol.message.RoundNotice;
import org.treeplan.protocol.message.RoundProposal;
import org.treeplan.protocol.run.Assessment;
import org.treeplan.protocol.run.RunSpec;
import org.treeplan.protocol.run.RunState;
import org.treeplan.protocol.run.RunTerms;

/**
 * Withholds the rounds of a conditional run until one satisfies its {@link RunTerms.Condition}.
 *
 * <p>The search and the coordinator's tokens treat a withheld round as the last round, but the
 * ledger commits nothing, and a new root begins again. Prices and verdicts follow the exact total,
 * so the coordinator records each withheld update as seen. Withheld moves are not recorded, like
 * those of any working total: that would take their novelty from the run that a dry run predicts.
 * An update after them would record them too, so only the gate's updates precede the first round. A
 * dry amendment opens none, and so records nothing.
 */
final class RoundCondition {
  private final RunSpec spec;
  private final WithheldRounds rounds;
  private boolean isWithholding;

  /** The sum of the default plans, until a baseline brings the other homes' standard profiles. */
  private @Nullable RoundProposal joins;

  private @Nullable Assessor assessor;
  private @Nullable RoundProposal last;
  private boolean isAssessed;
  private long moveCount;
  private long lastMoveCount;

  RoundCondition(RunSpec spec, WithheldRounds rounds) {
    this.spec = spec;
    this.rounds = rounds;
  }

  /** Returns the baseline from which the search starts. */
  RoleTask.Baseline completeBaseline(RoleTask.Baseline received) {
    boolean hasRound = joins == null && received.state() == RunState.OPTIMIZING;
    isWithholding = spec.request().terms().isConditional() && !hasRound;
    RoundProposal round = joins == null ? received.round() : joins.addTotals(received.round());
    joins = null;
    if (isWithholding && received.state() != RunState.JOINING) {
      last = round;
      assessor = new Assessor(spec, round);
    }
    return new RoleTask.Baseline(received.state(), round);
  }

  boolean isWithholding() {
    return isWithholding;
  }

  /** Returns whether the next round that meets the limits is the first to be revealed. */
  boolean awaitsLimits() {
    return isWithholding && assessor != null && !spec.request().terms().isDryRun();
  }

  void recordMoves(int count) {
    moveCount += count;
  }

  /** Returns {@code notice}, or its withheld form. */
  RoundNotice screenNotice(RoundNotice notice) {
    if (!isWithholding) {
      return notice;
    }
    RoundProposal round = rounds.revealRound(notice.number()).orElseThrow();
    boolean hasNewTokens = notice.source() != RoundNotice.Source.LAST_ROUND;
    if (assessor == null) {
      joins = round;
    } else {
      last = round;
      lastMoveCount = hasNewTokens ? moveCount : lastMoveCount;
      isAssessed = false;
    }
    if (awaitsLimits() && hasNewTokens && spec.listShortfalls(round.listZoneTotals()).isEmpty()) {
      isWithholding = false;
      return notice;
    }
    rounds.discardRound(notice.number());
    return new RoundNotice(
        notice.number(),
        notice.source(),
        Optional.empty(),
        Optional.empty(),
        /* isWithheld= */ true);
  }

  /** Returns the figures of the last round once, when the search has stopped or revealed it. */
  Optional<Assessment> takeAssessment(boolean isSearchStopped, int waitingCount) {
    if (assessor == null || last == null || isAssessed || (isWithholding && !isSearchStopped)) {
      return Optional.empty();
    }
    isAssessed = true;
    return Optional.of(assessor.assessRound(last, lastMoveCount, waitingCount));
  }
}
