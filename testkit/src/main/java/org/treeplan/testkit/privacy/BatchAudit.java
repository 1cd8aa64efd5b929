package org.treeplan.testkit.privacy;

import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.treeplan.protocol.run.RunRequest;
import org.treeplan.testkit.simulation.Violation;

/**
 * Combines the sums of offsets that any party could open in the runs of one date, whether or not a
 * round has counted them.
 */
final class BatchAudit {
  private BatchAudit() {}

  /**
   * Checks {@code batches} in the slots that {@code request} leaves unfrozen.
   *
   * @param batches those of the run of {@code request} and of the date's earlier runs
   * @param minMovers the lowest of those runs
   */
  static void checkBatches(List<List<ReplyTruth>> batches, RunRequest request, int minMovers) {
    BitSet exposedAgents = new BitSet();
    batches.stream()
        .flatMap(List::stream)
        .filter(ReplyTruth::isExposed)
        .forEach(offset -> exposedAgents.set(offset.agent()));
    for (Quantity quantity : Quantity.values()) {
      List<Map<Integer, Long>> sums =
          batches.stream()
              .filter(batch -> !batch.stream().allMatch(ReplyTruth::isExposed))
              .map(batch -> computeTerms(batch, quantity, request))
              .toList();
      var agents =
          SumCombinations.findIsolatedHomes(sums, minMovers, agent -> !exposedAgents.get(agent));
      Violation.require(
          agents.isEmpty(),
          Violation.Invariant.PRIVATE,
          () ->
              "the batches of %s isolate the %s of agents %s"
                  .formatted(
                      request.date(),
                      quantity.name().toLowerCase(Locale.ROOT),
                      agents.orElseThrow()));
    }
  }

  private static Map<Integer, Long> computeTerms(
      List<ReplyTruth> batch, Quantity quantity, RunRequest request) {
    Map<Integer, Long> terms = new HashMap<>();
    for (ReplyTruth offset : batch) {
      terms.put(
          offset.agent(),
          quantity.computeChecksum(offset.computeDelta(), request.getFrozenSlotCount(), request));
    }
    terms.values().removeIf(term -> term == 0);
    return terms;
  }
}
