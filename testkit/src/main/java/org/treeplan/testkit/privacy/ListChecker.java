package org.treeplan.testkit.privacy;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.treeplan.protocol.message.RoleResult;
import org.treeplan.protocol.message.RoleTask;
import org.treeplan.protocol.message.Scope;

/**
 * Checks what the release of a cohort's list shows to the operator: counts, pads and message
 * lengths. It also checks the lists that the operator could open with a pool's leading holders.
 */
final class ListChecker {

  private final Knowledge knowledge;

  private final Map<Scope, Integer> unpaddedCounts = new HashMap<>();
  private final Map<Long, Integer> forwardedLengthsByIteration = new HashMap<>();

  ListChecker(Knowledge knowledge) {
    this.knowledge = knowledge;
  }

  /**
   * Checks one holder's release of its own {@code list}, which its parts extend to {@code pool}.
   */
  void checkRelease(
      RoleTask.ReleaseMasks task,
      RoleResult.SealedOutput output,
      List<ReplyTruth> list,
      List<ReplyTruth> pool) {
    if (knowledge.getMinMovers(pool) == 1) {
      return;
    }
    // The parts that an update changes are public.
    boolean hasMoves = list.stream().noneMatch(ReplyTruth::isUpdate);
    if (hasMoves) {
      checkCounts(output, pool);
    }
    if (task.release() == RoleTask.Release.FORWARD) {
      int length = output.ciphertext().length;
      int expectedLength =
          forwardedLengthsByIteration.computeIfAbsent(task.scope().iteration(), unused -> length);
      knowledge.requireInvariant(
          length == expectedLength,
          () ->
              "forwarded masks have %d and %d bytes, which shows their counts"
                  .formatted(length, expectedLength));
      if (output.padCiphertext().length == 0
          && !list.isEmpty()
          && unpaddedCounts.merge(task.scope(), 1, Integer::sum)
              == list.get(0).holderSet().agents().length) {
        checkUnpaddedList(list, hasMoves);
      }
    }
  }

  private void checkCounts(RoleResult.SealedOutput output, List<ReplyTruth> pool) {
    knowledge.requireInvariant(
        output.lookaheadMoverCount() == 0 || !isSmallGroup(pool, ReplyTruth::isLong),
        () -> "the operator reads the lookahead count of fewer than min_movers long plans");
  }

  private void checkUnpaddedList(List<ReplyTruth> list, boolean hasMoves) {

    knowledge.requireInvariant(
        list.stream().allMatch(ReplyTruth::isExposed)
            || !(isSmallGroup(list, ReplyTruth::isMover)
                || isSmallGroup(list, ReplyTruth::isLookaheadMover)
                || isSmallGroup(list, ReplyTruth::isUpdate)),
        () -> "the operator and a pool's leading holders can open a small forwarded list");
    knowledge.requireInvariant(
        !hasMoves || !isSmallGroup(list, ReplyTruth::isLong),
        () -> "a missing pad shows that a cohort's few long plans keep their lookahead");
  }

  private boolean isSmallGroup(List<ReplyTruth> replies, Predicate<ReplyTruth> isMember) {
    long count = replies.stream().filter(knowledge::isSecret).filter(isMember).count();
    return count > 0 && count < knowledge.getMinMovers(replies);
  }
}
