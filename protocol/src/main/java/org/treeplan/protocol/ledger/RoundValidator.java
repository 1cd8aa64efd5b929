package org.treeplan.protocol.ledger;

import java.util.Arrays;
import org.treeplan.core.cost.Objective;
import org.treeplan.core.plan.Aggregate;
import org.treeplan.protocol.message.Command;
import org.treeplan.protocol.run.RunSpec;
import org.treeplan.protocol.runtime.RefusedException;
import org.treeplan.protocol.token.LinearChecksum;
import org.treeplan.protocol.token.TokenTable;

/** The ledger's checks of a proposed round. Each failure is an {@code INVALID} refusal. */
final class RoundValidator {
  private RoundValidator() {}

  /** Returns the tokens after {@code content}, if that fits the run's slots and roster. */
  static TokenTable applyUpdates(RunSpec spec, TokenTable base, Command.RoundContent content) {
    require(
        content.total().length == Aggregate.getWidth(spec.request().getSlotCount())
            && content.updates().stream()
                .allMatch(
                    update ->
                        update.agents().length() <= base.getSize()
                            && update.iteration() > 0
                            && update.tags().length == update.ciphertexts().length),
        "the round does not match the run's slots and roster");
    TokenTable tokens = base.copy();
    content.updates().forEach(tokens::apply);
    return tokens;
  }

  /**
   * Requires that the sum of the joined agents' plans matches their tokens and their power limits.
   */
  static void requireConsistent(
      long[] joinedTotal, long blinding, TokenTable tokens, long limitWatts) {
    require(
        LinearChecksum.compute(joinedTotal) + blinding == tokens.sumBlindedChecksums(),
        "the total does not match the checksums in the tokens");
    require(
        Arrays.stream(Aggregate.getWatts(joinedTotal))
            .allMatch(watts -> watts >= -limitWatts && watts <= limitWatts),
        "the total exceeds the joined agents' power limits of " + limitWatts + " W");
  }

  static void requireNoWorse(RunSpec spec, long[] total, long[] baseTotal) {
    require(
        !isWorse(spec, total, baseTotal),
        "the round's cost is worse than that of the previous round");
  }

  static boolean isWorse(RunSpec spec, long[] total, long[] baseTotal) {
    Objective objective = spec.request().search().objective();
    return objective.computeCost(total).compareTo(objective.computeCost(baseTotal)) > 0;
  }

  private static void require(boolean condition, String cause) {
    if (!condition) {
      throw new RefusedException(RefusedException.Reason.INVALID, cause);
    }
  }
}
