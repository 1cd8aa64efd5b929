package org.treeplan.protocol.coordinator;

import java.util.Arrays;
import org.treeplan.core.grid.Grid;
import org.treeplan.core.optimize.Signal;
import org.treeplan.core.plan.Aggregate;
import org.treeplan.core.search.StopReason;
import org.treeplan.protocol.message.IterationKind;
import org.treeplan.protocol.message.Order;
import org.treeplan.protocol.message.RoleResult;
import org.treeplan.protocol.message.RoleTask;
import org.treeplan.protocol.message.RoundNotice;
import org.treeplan.protocol.message.RoundProposal;
import org.treeplan.protocol.run.RunRequest;
import org.treeplan.protocol.run.RunSpec;
import org.treeplan.protocol.timing.Timeouts;

/** Decides whether a root's decision is well-formed and within its authority. */
final class DecisionChecker {
  private static final int MAX_CHECKPOINT_BYTES = 16 << 20;

  private DecisionChecker() {}

  static boolean isValid(RunSpec spec, RoundProposal round) {
    return round.checkpoint().length <= MAX_CHECKPOINT_BYTES
        && hasKnownNodes(spec, round)
        // Only the ledger derives this reason.
        && round.stopReport().filter(report -> report.reason() == StopReason.LIMITS_MET).isEmpty();
  }

  /** {@code task} is what the root has answered, and {@code hasRounds} whether round 0 exists. */
  static boolean isValid(
      RunSpec spec, RoleTask.Decide task, boolean hasRounds, RoleResult.Decision decision) {
    if (Arrays.stream(decision.revertedZones())
        .anyMatch(zone -> zone < 0 || zone >= spec.getGrid().getZoneCount())) {
      return false;
    }
    if (!spec.request().terms().isConditional()
        && decision.round().filter(RoundNotice::isWithheld).isPresent()) {
      return false;
    }
    // Before round 0, the only sum is that of the joins, and it is committed at once.
    boolean changesTotal = decision.round().isPresent() || decision.approvedPools().length > 0;
    return switch (decision.action()) {
      case RELOAD ->
          task.baseline().isEmpty()
              && (hasRounds
                  || (decision
                          .round()
                          .filter(round -> round.source() == RoundNotice.Source.WORKING)
                          .isPresent()
                      && decision.revertedZones().length == 0
                      && decision.approvedPools().length > 0));
      case FINALIZE ->
          hasRounds
              && spec.request().finalizeWhenConverged()
              && decision.status().isIdle()
              && decision.order().isEmpty();
      case ITERATE ->
          (hasRounds || !changesTotal)
              && decision
                  .order()
                  .filter(order -> isValid(spec, task, hasRounds, order))
                  .isPresent();
    };
  }

  private static boolean isValid(
      RunSpec spec, RoleTask.Decide task, boolean hasRounds, Order order) {
    boolean isDue =
        switch (order.kind()) {
          case ROLL_CALL -> true;
          case DRY_RUN -> !hasRounds;
          case UPDATE ->
              hasRounds
                  ? !spec.request().terms().isConditional()
                  : spec.canStart(task.millisUntilStart(), task.memberCounts().waitingCount());
          case MOVE, UPDATE_ROLL_CALL -> hasRounds;
        };
    RunRequest request = spec.request();
    return isDue
        && hasValidZoneSignals(spec, order)
        && (order.kind() == IterationKind.MOVE || order.skippedCohorts().isEmpty())
        && isInRange(order.waitNanos(), Timeouts.MAX_LATENCY_NANOS)
        && isInRange(order.delayNanos(), Timeouts.IDLE_INTERVAL_NANOS)
        && !(order.redraws() && request.tree().toOpeningPolicy().isPrivate())
        && order
            .signal()
            .map(signal -> hasExpectedLengths(signal, request) && signal.cohortsPerDraw() > 0)
            .orElse(!hasRounds);
  }

  private static boolean hasKnownNodes(RunSpec spec, RoundProposal round) {
    return round.stopReport().stream()
        .flatMap(report -> report.proofs().stream())
        .allMatch(
            proof ->
                proof.nodeIndex() >= Grid.NO_NODE
                    && proof.nodeIndex() < spec.getGrid().nodes().size());
  }

  private static boolean hasValidZoneSignals(RunSpec spec, Order order) {
    int slotCount = order.signal().map(signal -> signal.prices().length).orElse(0);
    return order.zoneSignals().isEmpty()
        || (order.zoneSignals().size() == spec.getGrid().getZoneCount()
            && order.zoneSignals().stream().allMatch(zone -> zone.hasSlotCount(slotCount)));
  }

  private static boolean hasExpectedLengths(Signal signal, RunRequest request) {
    int slotCount = request.getSlotCount() - request.search().objective().frozenSlotCount();
    boolean isClassic = request.search().isClassic();
    return signal.total().length == (isClassic ? Aggregate.getWidth(slotCount) : 0)
        && signal.prices().length == (isClassic ? 0 : slotCount)
        && signal.boundWeights().length == signal.prices().length;
  }

  private static boolean isInRange(long nanos, long maxNanos) {
    return nanos >= 0 && nanos <= maxNanos;
  }
}
