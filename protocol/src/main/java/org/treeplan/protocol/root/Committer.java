package org.treeplan.protocol.root;

import java.util.Arrays;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.treeplan.core.cost.Objective;
import org.treeplan.core.optimize.Certificate;
import org.treeplan.protocol.message.Command;
import org.treeplan.protocol.message.Reply;
import org.treeplan.protocol.run.RootCheckpoint;
import org.treeplan.protocol.run.Round;
import org.treeplan.protocol.token.TokenTable;

/** Proposes rounds to the ledger, one at a time, while the root iterates on. */
final class Committer {
  private final Epoch epoch;
  private final Objective objective;
  private final Runnable onCommitted;

  /** The id of the last round that was sent, which is the base of the next. */
  private long baseId;

  private long[] proposedTotal;
  private Optional<Certificate> proposedCertificate;
  private int proposedBatchCount;
  private Command.@Nullable CommitRound queued;
  private boolean inFlight;

  Committer(Epoch epoch, Reply.Progress progress, Runnable onCommitted) {
    this.epoch = epoch;
    this.onCommitted = onCommitted;
    objective = epoch.getContext().getRequest().search().objective();
    Round round = progress.latestRound().orElseThrow();
    baseId = progress.roundId();
    proposedTotal = round.total();
    proposedCertificate = round.certificate();
    proposedBatchCount = progress.admittedBatchCount();
  }

  /** Returns the total that the next round must not be worse than. */
  long[] getProposedTotal() {
    return proposedTotal;
  }

  int getProposedBatchCount() {
    return proposedBatchCount;
  }

  boolean isIdle() {
    return !inFlight;
  }

  /** Proposes {@code state} if it differs from the last proposal and its cost is no worse. */
  void propose(
      WorkingState state,
      int iterationCount,
      Optional<Certificate> certificate,
      Supplier<RootCheckpoint> checkpoint) {
    long[] total = state.copyTotal();
    boolean unchanged =
        Arrays.equals(total, proposedTotal)
            && certificate.equals(proposedCertificate)
            && state.getAdmittedBatchCount() == proposedBatchCount;
    if (unchanged
        || objective.computeCost(total).compareTo(objective.computeCost(proposedTotal)) > 0) {
      return;
    }
    proposedTotal = total;
    proposedCertificate = certificate;
    proposedBatchCount = state.getAdmittedBatchCount();
    TokenTable tokens = state.getTokens();
    queued =
        new Command.CommitRound(
            epoch.getRun(),
            epoch.getNumber(),
            epoch.allocateId(),
            baseId,
            iterationCount,
            total,
            proposedBatchCount,
            tokens.getUpdatesAfter(baseId),
            tokens.computeChecksum(),
            certificate,
            checkpoint.get().encode());
    sendQueued();
  }

  private void sendQueued() {
    Command.CommitRound round = queued;
    if (inFlight || round == null) {
      return;
    }
    inFlight = true;
    queued = null;
    baseId = round.id();
    epoch.callLedger(
        round,
        reply -> {
          inFlight = false;
          sendQueued();
          onCommitted.run();
        });
  }
}
