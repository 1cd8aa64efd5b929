package org.treeplan.protocol.gateway;

import java.util.Arrays;
import org.treeplan.core.plan.Aggregate;
import org.treeplan.protocol.message.CohortPoll;
import org.treeplan.protocol.message.CohortSum;
import org.treeplan.protocol.message.MaskedReply;
import org.treeplan.protocol.message.ReplyLayout;
import org.treeplan.protocol.token.TokenTable;

/** Adds up the masked replies of one cohort's members at one relay. */
final class SumBuilder {
  private final CohortPoll poll;
  private final int[] agents;
  private final TokenTable tokens;
  private final long[] residuals;
  private final long[] words;
  private int count;

  SumBuilder(CohortPoll poll, int slotCount) {
    this.poll = poll;
    agents = new int[poll.agents().length];
    tokens = TokenTable.create(agents.length);
    residuals = new long[agents.length * poll.holders().size()];
    words = new long[ReplyLayout.getWidth(slotCount)];
  }

  CohortPoll getPoll() {
    return poll;
  }

  /** Returns whether the words of {@code reply}, less its masks, match the change of its token. */
  boolean isIntact(int index, MaskedReply reply) {
    long residual = ReplyLayout.computeResidual(reply.words());
    for (long maskResidual : reply.maskResiduals()) {
      residual -= maskResidual;
    }
    return reply.maskResiduals().length == poll.holders().size()
        && residual
            == reply.token().getBlindedChecksum() - poll.tokens().get(index).getBlindedChecksum();
  }

  /** Adds the reply of the member at {@code index} of the poll. */
  void add(int index, MaskedReply reply) {
    Aggregate.add(words, reply.words());
    agents[count] = poll.agents()[index];
    tokens.set(count, reply.token());
    int sideCount = poll.holders().size();
    System.arraycopy(reply.maskResiduals(), 0, residuals, sideCount * count++, sideCount);
  }

  CohortSum build() {
    return new CohortSum(
        poll.cohort(),
        Arrays.copyOf(agents, count),
        tokens.copyPrefix(count),
        Arrays.copyOf(residuals, count * poll.holders().size()),
        words);
  }
}
