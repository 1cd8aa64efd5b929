package org.treeplan.protocol.root;

import java.util.Optional;
import org.treeplan.core.optimize.Certificate;
import org.treeplan.core.search.SearchLoop;
import org.treeplan.core.search.SearchState;
import org.treeplan.core.search.StopReport;
import org.treeplan.protocol.message.ReplyLayout;
import org.treeplan.protocol.message.RoundNotice;
import org.treeplan.protocol.message.RoundProposal;
import org.treeplan.protocol.privacy.LoadGuard;
import org.treeplan.protocol.privacy.LookaheadGuard;
import org.treeplan.protocol.privacy.PublicationGuard;

/**
 * Chooses the totals that become rounds: those that are no worse than the last round, that differ
 * enough from all revealed ones, and that the {@link Reserve} does not hold back.
 */
final class RoundSelector {
  /** Totals, and the state from which a new root continues at them. */
  private record Candidate(WorkingTotals totals, SearchState state) {}

  private final SearchLoop loop;
  private final Reserve<Candidate> reserve = new Reserve<>();
  private Candidate last;
  private PublicationGuard guard;
  private LoadGuard loadGuard;
  private LookaheadGuard lookaheadGuard;

  /** The totals with the latest batch, which may have been subtracted since. */
  private WorkingTotals batchTotals;

  private boolean isDeferred;
  private boolean hasNewDeferredRound;
  private boolean hasRevisedShifts;

  /** The best totals with the new plans, while all of them are worse than the last round. */
  private Optional<Candidate> bestWithNewPlans = Optional.empty();

  /** Totals with some of the revised shifts, for the case that none with all can be revealed. */
  private Optional<Candidate> partlyRevised = Optional.empty();

  /**
   * The checkpoint of an inherited round is that of another search, so {@code loop} replaces it.
   */
  RoundSelector(
      WorkingTotals committed,
      SearchLoop loop,
      PublicationGuard guard,
      LoadGuard loadGuard,
      long[] lookaheadSketches) {
    lookaheadGuard =
        new LookaheadGuard(committed.zones().size(), lookaheadSketches)
            .addRound(committed.concatLookaheadSketches());
    this.loadGuard = loadGuard;
    batchTotals = committed;
    this.loop = loop;
    this.guard = guard.addSketches(committed.concatSketches());
    last = new Candidate(committed, loop.getState());
  }

  WorkingTotals getLastTotals() {
    return last.totals();
  }

  /** Returns whether the working total could be committed, but the reserve holds it back. */
  boolean isDeferred() {
    return isDeferred;
  }

  /** Returns true once if the latest working totals have been kept for a later round. */
  boolean takeNewDeferredRound() {
    boolean isNew = hasNewDeferredRound;
    hasNewDeferredRound = false;
    return isNew;
  }

  void discardDeferredRound() {
    partlyRevised = Optional.empty();
    bestWithNewPlans = Optional.empty();
    reserve.discardRound();
  }

  /** Records that the working shifts have replaced some that must not get a new batch. */
  void recordRevisedShifts(WorkingTotals working) {
    hasRevisedShifts = true;
    bestWithNewPlans = Optional.empty();
    if (canPublish(working)) {
      reserve.discardRound();
      partlyRevised = Optional.of(new Candidate(working, loop.getState()));
      hasNewDeferredRound = true;
    }
  }

  boolean hasRevisedShifts() {
    return hasRevisedShifts;
  }

  boolean canPublish(WorkingTotals totals) {
    return totals.isPermittedBy(guard, lookaheadGuard)
        && !cancelsOffsets(totals)
        // The operator can add a subtracted batch to any total.
        && (totals.batches().size() >= batchTotals.batches().size()
            || !cancelsOffsets(totals.withBatchesOf(batchTotals)));
  }

  boolean hidesLookahead(WorkingTotals totals, int zone) {
    return totals.hidesLookahead(zone, lookaheadGuard);
  }

  void recordBatch(WorkingTotals working) {
    batchTotals = working;
  }

  /** Records that the batches of {@code working} which the last round lacks are subtracted. */
  void recordSubtraction(WorkingTotals working) {
    loadGuard =
        loadGuard.addSubtractedBatches(
            working.batches().stream()
                .skip(last.totals().batches().size())
                .map(batch -> ReplyLayout.getBatchLoads(batch.wordsByZone()))
                .toList());
  }

  boolean fitsLatestBatch() {
    return fitsLastRound(batchTotals);
  }

  /**
   * Returns whether moves and offsets that cancel bring {@code totals} too close to a revealed one.
   */
  private boolean cancelsOffsets(WorkingTotals totals) {
    return !loadGuard.permitsTotal(
        totals.spec().request().tree().toOpeningPolicy(), totals.listLoads());
  }

  boolean hasNewBatches(WorkingTotals working) {
    return working.batches().size() > last.totals().batches().size();
  }

  /**
   * Returns whether {@code working} has new batches, and they would not raise the last round's
   * cost.
   */
  private boolean fitsLastRound(WorkingTotals working) {
    return hasNewBatches(working)
        && !hasRevisedShifts
        && canCommit(last.totals().withBatchesOf(working));
  }

  /** Returns the shifts of the new last round, if there is one. */
  Optional<RoundNotice.Shifts> offerTotals(
      WorkingTotals working, boolean mayRaiseCost, double reserveShare) {
    boolean isEligible =
        (hasNewBatches(working) || !working.hasTotalsOf(last.totals()))
            && (mayRaiseCost ? canPublish(working) : canCommit(working));
    isDeferred = isEligible && reserveShare > 0;
    Candidate latest = new Candidate(working, loop.getState());
    Optional<Candidate> better =
        bestWithNewPlans.filter(
            best ->
                best.totals().batches().size() == working.batches().size()
                    && canPublish(best.totals())
                    && (!canPublish(working)
                        || best.totals().computeCost().compareTo(working.computeCost()) < 0));
    if (mayRaiseCost && better.isEmpty() && !canPublish(working)) {
      better =
          partlyRevised
              .map(part -> new Candidate(part.totals().withBatchesOf(working), part.state()))
              .filter(part -> canPublish(part.totals()));
    }
    if (mayRaiseCost && better.isPresent()) {
      isDeferred = false;
      hasRevisedShifts = false;
      return Optional.of(selectRound(better.get(), RoundNotice.Shifts.DEFERRED));
    } else if (isDeferred) {
      partlyRevised = Optional.empty();
      bestWithNewPlans = Optional.empty();
      Optional<Candidate> earlier =
          reserve.deferRound(latest, loop.computeSaving(working.copyUnfrozenSlots()), reserveShare);
      hasNewDeferredRound = reserve.findDeferredRound().equals(Optional.of(latest));
      // The reserve compares savings, but the violation of node limits ranks before them.
      return earlier
          .filter(candidate -> canCommit(candidate.totals()))
          .map(candidate -> selectRound(candidate, RoundNotice.Shifts.DEFERRED));
    } else if (isEligible) {
      return Optional.of(selectRound(latest, RoundNotice.Shifts.WORKING));
    } else if ((reserveShare == 0 && fitsLastRound(working))
        || (mayRaiseCost
            && hasNewBatches(working)
            && !cancelsOffsets(last.totals().withBatchesOf(working)))) {
      // Shifts that cannot be revealed must not keep a batch out.
      hasRevisedShifts = false;
      Candidate extended = new Candidate(last.totals().withBatchesOf(working), latest.state());
      return Optional.of(selectRound(extended, RoundNotice.Shifts.LAST_ROUND));
    } else if (reserveShare == 0
        && (hasNewBatches(working) || hasRevisedShifts)
        && better.isEmpty()
        && canPublish(working)) {
      // The coordinator keeps the tokens of only one deferred round.
      discardDeferredRound();
      bestWithNewPlans = Optional.of(latest);
      hasNewDeferredRound = true;
    }
    return Optional.empty();
  }

  RoundProposal createProposal(
      int iterationCount, Optional<Certificate> certificate, Optional<StopReport> report) {
    RootCheckpoint checkpoint =
        new RootCheckpoint(
            report.isPresent() ? loop.getState() : last.state(),
            last.totals().concatSketches(),
            lookaheadGuard.subtractLatestRound());
    return last.totals()
        .createRound(iterationCount, certificate, RootCheckpoint.CODEC.encode(checkpoint), report);
  }

  private RoundNotice.Shifts selectRound(Candidate candidate, RoundNotice.Shifts shifts) {
    if (shifts != RoundNotice.Shifts.DEFERRED) {
      reserve.discardRound();
    }
    hasRevisedShifts &= shifts != RoundNotice.Shifts.WORKING;
    bestWithNewPlans = Optional.empty();
    partlyRevised = Optional.empty();
    last = candidate;
    guard = guard.addSketches(candidate.totals().concatSketches());
    lookaheadGuard = lookaheadGuard.addRound(candidate.totals().concatLookaheadSketches());
    loadGuard = loadGuard.revealTotal(candidate.totals().listLoads());
    return shifts;
  }

  private boolean isNoWorse(WorkingTotals totals) {
    return totals.computeCost().compareTo(last.totals().computeCost()) <= 0;
  }

  boolean canCommit(WorkingTotals totals) {
    return isNoWorse(totals) && loop.permitsRound(totals.copyUnfrozenSlots()) && canPublish(totals);
  }
}
