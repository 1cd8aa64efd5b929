package org.treeplan.protocol.root;

import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.treeplan.core.plan.Aggregate;
import org.treeplan.protocol.message.RoleTask;
import org.treeplan.protocol.message.RoundNotice;
import org.treeplan.protocol.message.RoundProposal;
import org.treeplan.protocol.run.Assessment;
import org.treeplan.protocol.run.RunRequest;
import org.treeplan.protocol.run.RunSpec;
import org.treeplan.protocol.run.RunState;
import org.treeplan.protocol.run.RunTerms;

/**
 * Withholds the rounds of a conditional run until one satisfies its {@link RunTerms.Condition}.
 *
 * <p>The search and the coordinator's tokens treat a withheld round as the last round, but the
 * ledger records nothing. So the operator sees no total, no plan loses its novelty, and a new root
 * begins again. The sum of the default plans is withheld too: it never becomes a round, because the
 * later moves were chosen as if it were unseen.
 */
final class RoundCondition {
  /** The first prices give a total to this step, which is the highest power of a hidden home. */
  private static final long PRICED_STEP_WATTS = 25_000;

  private final RunSpec spec;
  private final WithheldRounds rounds;
  private boolean isWithholding;

  /** The sum of the default plans, until a baseline brings the other homes' standard profiles. */
  private @Nullable RoundProposal joins;

  private @Nullable Assessor assessor;
  private @Nullable RoundProposal last;
  private boolean hasWithheldTokens;
  private boolean isAssessed;
  private long moveCount;
  private long lastMoveCount;

  RoundCondition(RunSpec spec, WithheldRounds rounds) {
    this.spec = spec;
    this.rounds = rounds;
  }

  /** Returns what the first prices may reveal of {@code total}, at which a search starts. */
  static long[] concealTotal(RunRequest request, long[] total) {
    if (!request.terms().isConditional() || request.findBase().isPresent()) {
      return total;
    }
    long[] rounded = total.clone();
    for (int slot = 0; slot < Aggregate.getSlotCount(total); slot++) {
      rounded[slot] = Math.round((double) total[slot] / PRICED_STEP_WATTS) * PRICED_STEP_WATTS;
    }
    return rounded;
  }

  /** Returns the baseline from which the search starts. */
  RoleTask.Baseline completeBaseline(RoleTask.Baseline received) {
    isWithholding =
        spec.request().terms().isConditional()
            && (joins != null || received.state() != RunState.OPTIMIZING);
    if (!isWithholding) {
      return received;
    }
    RoundProposal round = joins == null ? received.round() : joins.addTotals(received.round());
    joins = null;
    if (received.state() != RunState.JOINING) {
      assessor = new Assessor(spec, round);
      last = round;
    }
    return new RoleTask.Baseline(received.state(), round);
  }

  void recordMoves(int count) {
    moveCount += count;
  }

  /**
   * Returns {@code notice}, or its withheld form.
   *
   * @param isAtLastRound whether the working total is that of {@code notice}
   */
  RoundNotice screenNotice(RoundNotice notice, boolean isAtLastRound) {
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
      // Later moves were chosen without knowledge of this total, and must not follow it.
      isWithholding =
          spec.request().terms().isDryRun()
              || !isAtLastRound
              || !spec.listShortfalls(round.listZoneTotals()).isEmpty();
    }
    if (isWithholding) {
      hasWithheldTokens |= hasNewTokens;
      rounds.discardRound(notice.number());
      return new RoundNotice(notice.number(), notice.source(), Optional.empty(), true);
    }
    return hasWithheldTokens && !hasNewTokens
        ? new RoundNotice(notice.number(), RoundNotice.Source.WORKING, notice.certificate(), false)
        : notice;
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
