package org.treeplan.protocol.root;

import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.treeplan.core.search.LimitProof;
import org.treeplan.protocol.message.MemberCounts;
import org.treeplan.protocol.message.RoleTask;
import org.treeplan.protocol.message.RoundNotice;
import org.treeplan.protocol.message.RoundProposal;
import org.treeplan.protocol.run.Assessment;
import org.treeplan.protocol.run.Assessor;
import org.treeplan.protocol.run.RunSpec;
import org.treeplan.protocol.run.RunState;
import org.treeplan.protocol.run.RunTerms;

/**
 * Withholds the rounds of a conditional run until one satisfies its {@link RunTerms.Condition}.
 *
 * <p>The search and the coordinator's tokens treat a withheld round as the last round, but the
 * ledger commits and records nothing, and a new root begins again. Such a run is an amendment that
 * opens no update, so it takes the novelty of no plan unless it commits.
 */
final class RoundCondition {
  private final RunSpec spec;
  private final WithheldRounds rounds;

  /** Null in an unconditional run, like {@link #last}; each has all zone totals. */
  private final @Nullable Assessor assessor;

  private boolean isWithholding;
  private @Nullable RoundProposal last;
  private boolean isAssessed;
  private long moveCount;
  private long lastMoveCount;

  RoundCondition(RunSpec spec, WithheldRounds rounds, RoleTask.Baseline baseline) {
    this.spec = spec;
    this.rounds = rounds;
    boolean isConditional = spec.request().terms().isConditional();
    last = isConditional ? baseline.round() : null;
    assessor =
        isConditional
            ? new Assessor(spec.request(), getLastTotals(), baseline.amendedWatts())
            : null;
    boolean hasRound = baseline.state() == RunState.OPTIMIZING;
    isWithholding = isConditional && !hasRound;
    isAssessed = !isWithholding;
    // Only the earlier root has counted the moves up to the committed round.
    moveCount = hasRound ? spec.roster().getAgentCount() : 0;
    lastMoveCount = moveCount;
  }

  /** Returns whether the next round that meets the limits is the first to be revealed. */
  boolean awaitsLimits() {
    return isWithholding && !spec.request().terms().isDryRun();
  }

  void recordMoves(int count) {
    moveCount += count;
  }

  /** Returns {@code notice}, or its withheld form. */
  RoundNotice screenNotice(RoundNotice notice) {
    if (!spec.request().terms().isConditional()) {
      return notice;
    }
    last = rounds.findRound(notice.number()).orElseThrow();
    boolean hasNewTokens = notice.source() != RoundNotice.Source.LAST_ROUND;
    lastMoveCount = hasNewTokens ? moveCount : lastMoveCount;
    isAssessed &= !hasNewTokens && !isWithholding;
    if (awaitsLimits() && hasNewTokens && spec.listShortfalls(last.listZoneTotals()).isEmpty()) {
      isWithholding = false;
    }
    if (!isWithholding) {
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
  Optional<Assessment> takeAssessment(boolean isSearchStopped, MemberCounts members) {
    if (isAssessed || (isWithholding && !isSearchStopped)) {
      return Optional.empty();
    }
    isAssessed = true;
    int agentCount = spec.roster().getAgentCount();
    return Optional.of(
        Objects.requireNonNull(assessor)
            .assessTotals(
                getLastTotals(),
                new Assessment.HomeCounts(
                    (int) Math.min(lastMoveCount, agentCount),
                    members.waitingCount(),
                    agentCount - members.activeCount() + members.optOutCount()),
                Objects.requireNonNull(last).stopReport().stream()
                    .flatMap(report -> report.proofs().stream())
                    .mapToInt(LimitProof::nodeIndex)
                    .toArray()));
  }

  private Assessor.Totals getLastTotals() {
    return new Assessor.Totals(spec.getGrid(), Objects.requireNonNull(last).listZoneTotals());
  }
}
