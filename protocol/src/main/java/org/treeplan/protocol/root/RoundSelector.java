package org.treeplan.protocol.root;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.treeplan.core.optimize.Certificate;
import org.treeplan.core.search.SearchLoop;
import org.treeplan.core.search.StopReport;
import org.treeplan.protocol.message.RoundProposal;
import org.treeplan.protocol.privacy.OpeningPolicy;
import org.treeplan.protocol.privacy.PublicationGuard;
import org.treeplan.protocol.run.RunSpec;

/**
 * Chooses the working totals that become rounds: those that are no worse than the last round, that
 * differ enough from all earlier ones, and that the {@link Reserve} does not hold back.
 */
final class RoundSelector {
  private final RunSpec spec;
  private final OpeningPolicy openingPolicy;
  private final Reserve reserve = new Reserve();
  private RoundProposal lastRound;
  private PublicationGuard guard;

  /** Also counts the reserve's round as published. */
  private PublicationGuard reserveGuard;

  private PublicationGuard lastGuard;

  /** The batches of this root that the last round and the deferred round have. */
  private int lastBatchCount;

  private int deferredBatchCount;
  private boolean isDeferred;

  /**
   * The checkpoint of an inherited round is that of another search, so {@code loop} replaces it.
   */
  RoundSelector(RunSpec spec, RoundProposal committed, SearchLoop loop, PublicationGuard guard) {
    this.spec = spec;
    this.guard = guard;
    openingPolicy = spec.request().tree().toOpeningPolicy();
    lastRound = createRound(new WorkingTotals(spec, committed), loop, guard);
    lastGuard = guard;
    reserveGuard = guard;
  }

  WorkingTotals getLastTotals() {
    return new WorkingTotals(spec, lastRound);
  }

  int getLastBatchCount() {
    return lastBatchCount;
  }

  boolean hasUncommittedMoves(WorkingTotals working) {
    return !working.hasTotalsOf(lastRound);
  }

  /** Returns whether the working total could be committed, but the reserve holds it back. */
  boolean isDeferred() {
    return isDeferred;
  }

  long getDeferredBlinding() {
    return reserve.getDeferredBlinding();
  }

  void discardDeferredRound() {
    reserve.discardRound();
    reserveGuard = guard;
  }

  void recordSketches(Map<Integer, List<long[]>> sketchesByZone) {
    guard = guard.addIteration(sketchesByZone);
    reserveGuard = reserveGuard.addIteration(sketchesByZone);
  }

  /** Returns whether {@code working}, or an earlier working total, has become the last round. */
  boolean offerTotals(
      WorkingTotals working,
      int batchCount,
      SearchLoop loop,
      boolean mayRaiseCost,
      double reserveShare) {
    boolean isEligible =
        (batchCount > lastBatchCount || hasUncommittedMoves(working))
            && (mayRaiseCost
                || (canCommit(working) && loop.permitsRound(working.copyUnfrozenSlots())))
            && guard.canPublish(openingPolicy);
    double saving = loop.computeSaving(working.copyUnfrozenSlots());
    isDeferred = isEligible && reserveShare > 0;
    if (isDeferred) {
      return reserveGuard.canPublish(openingPolicy)
          && deferTotals(working, batchCount, loop, saving, reserveShare);
    }
    if (isEligible) {
      reserve.discardRound();
      guard = guard.addPublication();
      reserveGuard = guard;
      lastRound = createRound(working, loop, guard);
      lastBatchCount = batchCount;
      lastGuard = guard;
    }
    return isEligible;
  }

  RoundProposal createProposal(
      int iterationCount,
      Optional<Certificate> certificate,
      Optional<StopReport> report,
      SearchLoop loop) {
    return getLastTotals()
        .createRound(
            iterationCount,
            certificate,
            report.isPresent()
                ? RootCheckpoint.CODEC.encode(new RootCheckpoint(loop.getState(), lastGuard))
                : lastRound.checkpoint(),
            report);
  }

  boolean canPublish() {
    return guard.canPublish(openingPolicy);
  }

  private boolean deferTotals(
      WorkingTotals working, int batchCount, SearchLoop loop, double saving, double share) {
    int earlierBatchCount = deferredBatchCount;
    PublicationGuard nextGuard = reserveGuard.addPublication();
    RoundProposal round = createRound(working, loop, nextGuard);
    Optional<RoundProposal> earlier = reserve.deferRound(round, saving, share);
    if (earlier.isPresent()) {
      guard = reserveGuard;
    }
    if (reserve.getDeferredBlinding() == round.blinding()) {
      reserveGuard = nextGuard;
      deferredBatchCount = batchCount;
    }
    // The reserve compares savings, but the violation of node limits ranks before them.
    Optional<RoundProposal> selected =
        earlier.filter(candidate -> canCommit(new WorkingTotals(spec, candidate)));
    lastRound = selected.orElse(lastRound);
    lastBatchCount = selected.isPresent() ? earlierBatchCount : lastBatchCount;
    return selected.isPresent();
  }

  private boolean canCommit(WorkingTotals candidate) {
    return candidate.computeCost().compareTo(getLastTotals().computeCost()) <= 0;
  }

  private static RoundProposal createRound(
      WorkingTotals working, SearchLoop loop, PublicationGuard guard) {
    return working.createRound(
        0,
        Optional.empty(),
        RootCheckpoint.CODEC.encode(new RootCheckpoint(loop.getState(), guard)),
        Optional.empty());
  }
}
