package org.treeplan.migration.frozen.ledger;

import java.util.Arrays;
import java.util.List;
import org.treeplan.core.cost.Cost;
import org.treeplan.core.plan.Aggregate;
import org.treeplan.migration.frozen.run.Grid;
import org.treeplan.migration.frozen.run.LinearChecksum;
import org.treeplan.migration.frozen.run.RunSpec;
import org.treeplan.migration.frozen.run.TokenTable;
import org.treeplan.protocol.runtime.RefusedException.Reason;

/** The ledger's checks of a proposed round. Each failure is an {@code INVALID} refusal. */
final class RoundValidator {
  private RoundValidator() {}

  /** Returns the tokens after {@code content}, if that fits the run's slots and roster. */
  static TokenTable applyUpdates(RunSpec spec, TokenTable base, Command.RoundContent content) {
    Reason.INVALID.require(
        content.total().length == Aggregate.getWidth(spec.request().getSlotCount())
            && content.updates().stream()
                .allMatch(
                    update ->
                        update.agents().length() <= base.getSize()
                            && update.iteration() >= 0
                            && update.tags().length == update.ciphertexts().length),
        "the round does not match the run's slots and roster");
    Reason.INVALID.require(
        content.addedOffsets().words().length == 0
            || content.addedOffsets().words().length
                == spec.getGrid().getZoneCount() * content.total().length,
        "the offsets do not match the run's slots and zones");
    requireZoneSums(spec.getGrid(), content);
    TokenTable tokens = base.copy();
    content.updates().forEach(tokens::apply);
    return tokens;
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
   * sum of all zones is within their power limits.
   */
  static void requireConsistent(
      RunSpec spec,
      List<long[]> joinedTotals,
      Command.RoundContent content,
      TokenTable tokens,
      long planLimitWatts) {
    // An anchor plus a shift is a sum of three plans.
    long limitWatts =
        tokens.countTokens(token -> token.anchor() != 0) > 0 ? 3 * planLimitWatts : planLimitWatts;
    Reason.INVALID.require(
        Arrays.equals(
            computeBlindings(spec, joinedTotals, tokens),
            spec.getGrid().isEmpty() ? new long[] {content.blinding()} : content.zoneBlindings()),
        "the total does not match the checksums in the tokens");
    Reason.INVALID.require(
        Arrays.stream(Aggregate.getWatts(Aggregate.sum(joinedTotals)))
            .allMatch(watts -> watts >= -limitWatts && watts <= limitWatts),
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
