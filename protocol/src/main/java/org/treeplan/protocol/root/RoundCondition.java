package org.treeplan.protocol.root;

import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.treeplan.protocol.message.RoleTask;
import org.treeplan.protocol.message.RoundNotice;
import org.treeplan.protocol.message.RoundNotice.Disclosure;
import org.treeplan.protocol.message.RoundProposal;
import org.treeplan.protocol.run.Assessment;
import org.treeplan.protocol.run.RunSpec;
import org.treeplan.protocol.run.RunState;
import org.treeplan.protocol.run.RunTerms;

/**
 * Withholds the rounds of a conditional run until one satisfies its {@link RunTerms.Condition}.
 *
 * <pre>
 * ROUNDED -> EXACT -> REVEALING, or ROUNDED -> REVEALING; a dry run stays ROUNDED
 * </pre>
 *
 * <p>The search and the coordinator's tokens treat a withheld round as the last round, but the
 * ledger records nothing: no plan loses its novelty, and a new root begins again. Prices and
 * verdicts follow the total, and a later run can repeat its update with one home more. So the
 * search gets the default plans and the updates only rounded, until that total meets the limits.
 * The ledger then records its tokens, and the search goes on from the exact total.
 */
final class RoundCondition {
  private enum Stage {
    ROUNDED,
    /** The exact total is recorded as seen, but has missed a limit that the rounded one met. */
    EXACT,
    REVEALING
  }

  private final RunSpec spec;
  private final WithheldRounds rounds;
  private Stage stage = Stage.REVEALING;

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

  Search createSearch(RoleTask.Baseline received) {
    boolean hasRound = joins == null && received.state() == RunState.OPTIMIZING;
    stage = spec.request().terms().isConditional() && !hasRound ? Stage.ROUNDED : Stage.REVEALING;
    RoundProposal round = joins == null ? received.round() : joins.addTotals(received.round());
    joins = null;
    var search =
        new Search(spec, new RoleTask.Baseline(received.state(), round), stage == Stage.ROUNDED);
    if (stage == Stage.ROUNDED && received.state() != RunState.JOINING) {
      last =
          search
              .getRounds()
              .getLast()
              .createRound(0, Optional.empty(), new byte[0], Optional.empty());
      assessor = new Assessor(spec, last);
    }
    return search;
  }

  /** Returns whether {@link #endRounding} is due once the last round meets the limits. */
  boolean awaitsLimits() {
    return stage == Stage.ROUNDED && !spec.request().terms().isDryRun();
  }

  /** Announces {@code exact}, which has the working tokens. */
  RoundNotice endRounding(RoundProposal exact) {
    stage = Stage.EXACT;
    RoundNotice notice = screenNotice(rounds.addRound(exact, RoundNotice.Source.WORKING));
    return notice.isWithheld() ? notice.withDisclosure(Disclosure.RECORDED) : notice;
  }

  void recordMoves(int count) {
    moveCount += count;
  }

  /** Returns {@code notice}, or its withheld form. */
  RoundNotice screenNotice(RoundNotice notice) {
    if (stage == Stage.REVEALING) {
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
    if (stage == Stage.EXACT
        && hasNewTokens
        && spec.listShortfalls(round.listZoneTotals()).isEmpty()) {
      stage = Stage.REVEALING;
      return notice;
    }
    rounds.discardRound(notice.number());
    return notice.withDisclosure(Disclosure.WITHHELD);
  }

  /** Returns the figures of the last round once, when the search has stopped or revealed it. */
  Optional<Assessment> takeAssessment(boolean isSearchStopped, int waitingCount) {
    if (assessor == null
        || last == null
        || isAssessed
        || !(isSearchStopped || stage == Stage.REVEALING)) {
      return Optional.empty();
    }
    isAssessed = true;
    return Optional.of(assessor.assessRound(last, lastMoveCount, waitingCount));
  }
}
