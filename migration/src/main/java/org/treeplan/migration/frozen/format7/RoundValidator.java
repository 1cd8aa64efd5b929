package org.treeplan.migration.frozen.format7;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import org.treeplan.core.cost.Cost;
import org.treeplan.core.cost.Limits;
import org.treeplan.core.cost.Objective;
import org.treeplan.core.plan.Aggregate;
import org.treeplan.core.plan.Freeze;
import org.treeplan.protocol.runtime.RefusedException.Reason;

/** The ledger's checks of a proposed round. Each failure is an {@code INVALID} refusal. */
final class RoundValidator {
  private RoundValidator() {}

  /** Requires that {@code updates} give each of their agents one tagged token that names a plan. */
  static void requireValidUpdates(RunSpec spec, List<TokenUpdate> updates) {
    BitSet agents = new BitSet();
    for (TokenUpdate update : updates) {
      Reason.INVALID.require(
          update.agents().length() <= spec.roster().getAgentCount()
              && !update.agents().intersects(agents)
              && update.nonce() != 0
              && update.tags().length == update.ciphertexts().length,
          "the tokens do not match the run's roster");
      agents.or(update.agents());
    }
  }

  static void requireShape(RunSpec spec, Command.RoundContent content) {
    Reason.INVALID.require(
        content.total().length == Aggregate.getWidth(spec.request().getSlotCount()),
        "the round does not match the run's slots");
    requireZoneSums(spec.getGrid(), content);
  }

  static void requireShape(RunSpec spec, Assessment assessment) {
    int nodeCount = spec.getGrid().nodes().size();

    Reason.INVALID.require(
        Math.max(assessment.shortfalls().size(), assessment.infeasibleNodes().length)
                <= nodeCount + 1
            && assessment.shortfalls().stream()
                .allMatch(
                    unmet -> unmet.nodeIndex() >= Grid.NO_NODE && unmet.nodeIndex() < nodeCount),
        "the assessment does not match the run's nodes");
  }

  /** Requires that a conditional run may commit {@code totals} as its first round. */
  static void requireCondition(RunSpec spec, List<long[]> totals) {
    Reason.INVALID.require(
        !spec.request().terms().isDryRun() && spec.listShortfalls(totals).isEmpty(),
        "the round does not satisfy the run's condition %s",
        spec.request().terms().condition());
  }

  /**
   * Requires that {@code round} may follow {@code baseTotals}. Returns false if it takes their
   * place as round 0: the operator has asked an amendment for new plans, even if they raise the
   * cost.
   */
  static boolean requireSuccession(
      RunSpec spec,
      RunState state,
      Command.CommitRound round,
      List<long[]> baseTotals,
      TokenChange change) {
    List<long[]> totals = round.content().listZoneTotals();
    requirePermittedChange(spec, totals, baseTotals, change);
    if (!spec.request().getKind().hasSearch()) {
      return true;
    }
    boolean mayRaiseCost =
        state == RunState.INHERITING && round.updatedAgents().intersects(change.agents());
    if (mayRaiseCost && isWorse(spec, totals, baseTotals)) {
      return false;
    }
    requireNoWorse(spec, totals, baseTotals);
    return true;
  }

  /** Requires that {@code totals} keep the frozen slots, and all words if no token has changed. */
  static void requirePermittedChange(
      RunSpec spec, List<long[]> totals, List<long[]> baseTotals, TokenChange change) {
    Freeze freeze = spec.request().getFreeze();
    for (int zone = 0; zone < totals.size(); zone++) {
      long[] total = totals.get(zone);
      long[] base = baseTotals.get(zone);
      Reason.INVALID.require(
          !change.agents().isEmpty() || Arrays.equals(total, base),
          "the total has changed, but no tokens are recorded for the round");
      Reason.INVALID.require(
          IntStream.range(0, Aggregate.getSlotCount(total))
              .filter(freeze::isFrozen)
              .allMatch(slot -> total[slot] == base[slot]),
          "the round changes a frozen slot");
    }
  }

  /** A bound holds only for totals that meet the limits, so another total may be below it. */
  static void requireBoundWithinPeak(RunSpec spec, List<long[]> totals, Certificate certificate) {
    Objective objective = spec.request().search().objective();
    long[] unfrozen = objective.dropFrozenSlots(Aggregate.sum(totals));
    Limits limits = objective.dropFrozenSlots().limits();
    boolean violatesLimit =
        (!limits.isEmpty() && limits.computeViolationWatts(unfrozen) > 0)
            || (!spec.getGrid().isEmpty()
                && spec.getGrid().computeViolationWatts(totals, objective.frozenSlotCount()) > 0);
    long peakWatts = Aggregate.getPeakWatts(unfrozen);
    Reason.INVALID.require(
        violatesLimit || certificate.lowerBoundWatts() <= peakWatts,
        "the lower bound of %d W is above the round's peak of %d W",
        certificate.lowerBoundWatts(),
        peakWatts);
  }

  private static void requireZoneSums(Grid grid, Command.RoundContent content) {
    int zoneCount = grid.isEmpty() ? 0 : grid.getZoneCount();
    Reason.INVALID.require(
        content.zoneBlindings().length == zoneCount
            && content.zoneTotals().words().length == zoneCount * content.total().length,
        "the round does not match the run's " + zoneCount + " zones");
    Reason.INVALID.require(
        grid.isEmpty()
            || (Arrays.equals(Aggregate.sum(content.listZoneTotals()), content.total())
                && Arrays.stream(content.zoneBlindings()).sum() == content.blinding()),
        "the total is not the sum of the zone totals");
  }

  /**
   * Requires that each zone's sum of the joined agents' plans matches their tokens, and that the
   * sum of all zones is within their power limits in the slots that the run can change.
   */
  static void requireConsistent(
      RunSpec spec,
      List<long[]> joinedTotals,
      Command.RoundContent content,
      TokenTable tokens,
      long limitWatts) {
    Reason.INVALID.require(
        Arrays.equals(
            computeBlindings(spec, joinedTotals, tokens),
            spec.getGrid().isEmpty() ? new long[] {content.blinding()} : content.zoneBlindings()),
        "the total does not match the checksums in the tokens");
    long[] total = Aggregate.sum(joinedTotals);
    Freeze freeze = spec.request().getFreeze();
    // After midnight, a short plan counts as an earlier plan plus the difference of two mornings.
    IntToLongFunction getLimitWatts =
        slot -> slot < spec.request().getDaySlotCount() ? limitWatts : 3 * limitWatts;
    Reason.INVALID.require(
        IntStream.range(freeze.firstSlot(), freeze.endSlot())
            .allMatch(
                slot ->
                    total[slot] >= -getLimitWatts.applyAsLong(slot)
                        && total[slot] <= getLimitWatts.applyAsLong(slot)),
        "the total exceeds the joined agents' power limits of " + limitWatts + " W");
  }

  /** Returns the blinding value with which each zone's sum of plans matches its tokens. */
  static long[] computeBlindings(RunSpec spec, List<long[]> joinedTotals, TokenTable tokens) {
    long[] blindings =
        joinedTotals.stream().mapToLong(total -> -LinearChecksum.compute(total)).toArray();
    for (int index = 0; index < tokens.getSize(); index++) {
      blindings[spec.getZone(index)] += tokens.get(index).getBlindedChecksum();
    }
    return blindings;
  }

  static void requireNoWorse(RunSpec spec, List<long[]> totals, List<long[]> baseTotals) {
    Reason.INVALID.require(
        !isWorse(spec, totals, baseTotals),
        "the round's cost is worse than that of the previous round");
  }

  /** Compares two rounds by their zone totals. */
  static boolean isWorse(RunSpec spec, List<long[]> totals, List<long[]> baseTotals) {
    return computeCost(spec, totals).compareTo(computeCost(spec, baseTotals)) > 0;
  }

  private static Cost computeCost(RunSpec spec, List<long[]> totals) {
    return spec.getGrid()
        .computeCost(spec.request().search().objective(), Aggregate.sum(totals), totals);
  }
}
