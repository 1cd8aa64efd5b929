package org.treeplan.protocol.member;

import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.treeplan.core.optimize.MemberSignal;
import org.treeplan.core.plan.Aggregate;
import org.treeplan.protocol.message.CohortPoll;
import org.treeplan.protocol.message.Party;
import org.treeplan.protocol.message.Poll;
import org.treeplan.protocol.run.RunRequest;
import org.treeplan.protocol.token.Token;

/**
 * The public part of a poll, as a host prepares it once for all its members of a cohort.
 *
 * @param request has the horizon of the poll's epoch
 * @param holderSetId see {@link CohortPoll#computeHolderSetId}
 */
public record MemberPoll(
    RunRequest request,
    Poll poll,
    int cohort,
    List<Party> holders,
    long holderSetId,
    Optional<MemberSignal> signal,
    CohortPoll source) {
  /** Derives the cohort's signal from the root's. */
  public static MemberPoll create(RunRequest request, Poll poll, CohortPoll cohort) {
    long[] feedback =
        request.search().isClassic() && cohort.feedback().length > 0
            ? cohort.feedback()
            : new long[Aggregate.getWidth(request.getSlotCount())];
    long seed = request.tree().seed() ^ poll.iteration();
    return new MemberPoll(
        request,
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
        cohort);
  }

  /** Returns the token of {@code agent} in the latest committed round, if there is one. */
  Optional<Token> findCommittedToken(int agent) {
    return IntStream.range(0, source.agents().length)
        .filter(row -> source.agents()[row] == agent)
        .boxed()
        .findFirst()
        .flatMap(row -> source.committed().map(committed -> committed.tokens().get(row)));
  }
}
