package org.treeplan.protocol.member;

import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.treeplan.core.optimize.MemberSignal;
import org.treeplan.core.plan.Aggregate;
import org.treeplan.protocol.message.CohortPoll;
import org.treeplan.protocol.message.LookaheadMode;
import org.treeplan.protocol.message.Party;
import org.treeplan.protocol.message.Poll;
import org.treeplan.protocol.message.SeenTokens;
import org.treeplan.protocol.run.RunRequest;
import org.treeplan.protocol.token.Token;

/**
 * The public part of a poll, as a host prepares it once for all its members of a cohort. A row is
 * an index into {@link CohortPoll#agents}.
 *
 * @param slots has the horizon of the poll's epoch
 * @param holderSetId see {@link CohortPoll#computeHolderSetId}
 * @param seenEnds by row, the end of its tokens in {@link SeenTokens#tokens}
 */
public record MemberPoll(
    RunSlots slots,
    Poll poll,
    int cohort,
    List<Party> holders,
    long holderSetId,
    Optional<MemberSignal> signal,
    CohortPoll source,
    int[] seenEnds) {
  /** Derives the cohort's signal from the root's. */
  public static MemberPoll create(RunSlots slots, Poll poll, CohortPoll cohort) {
    RunRequest request = slots.getRequest();
    long[] feedback =
        request.search().isClassic() && cohort.feedback().length > 0
            ? cohort.feedback()
            : new long[Aggregate.getWidth(request.getSlotCount())];
    long seed = request.tree().seed() ^ poll.iteration();
    int[] seenEnds = cohort.seen().map(seen -> seen.tokenCounts().clone()).orElse(new int[0]);
    for (int row = 1; row < seenEnds.length; row++) {
      seenEnds[row] += seenEnds[row - 1];
    }
    return new MemberPoll(
        slots,
        poll,
        cohort.cohort(),
        cohort.holders(),
        cohort.computeHolderSetId(poll.layout()),
        poll.signal()
            .map(
                signal ->
                    MemberSignal.create(
                        signal,
                        cohort.zoneSignal(),
                        request.search().objective().dropFrozenSlots(feedback),
                        cohort.cohort(),
                        seed)),
        cohort,
        seenEnds);
  }

  public RunRequest request() {
    return slots.getRequest();
  }

  public boolean isDayOnly() {
    return source.lookaheadMode() == LookaheadMode.DAY_ONLY;
  }

  Token getWorkingToken(int row) {
    return source.tokens().get(row);
  }

  /** Returns whether the poll has the tokens of {@code row} in all totals from {@code index} on. */
  boolean hasSeenTokensFrom(int row, int index) {
    return source.seen().filter(seen -> seen.firstIndexes()[row] <= index).isPresent();
  }

  Stream<Token> streamSeenTokens(int row) {
    return IntStream.range(row == 0 ? 0 : seenEnds[row - 1], seenEnds[row])
        .mapToObj(source.seen().orElseThrow().tokens()::get);
  }
}
