package org.treeplan.protocol.gateway;

import java.util.Arrays;
import org.treeplan.core.plan.Aggregate;
import org.treeplan.protocol.message.CohortPoll;
import org.treeplan.protocol.message.CohortSum;
import org.treeplan.protocol.message.MaskedReply;
import org.treeplan.protocol.message.ReplyLayout;
import org.treeplan.protocol.token.Token;
import org.treeplan.protocol.token.TokenTable;

/** Adds up the masked replies of one cohort's members at one relay. */
final class SumBuilder {
  private final CohortPoll poll;
  private final int[] agents;
  private final TokenTable tokens;
  private final long[] residuals;
  private final long[] words;
  private final long[] hiddenCounts;
  private int count;

  SumBuilder(CohortPoll poll, int slotCount) {
    this.poll = poll;
    agents = new int[poll.agents().length];
    tokens = TokenTable.create(agents.length);
    residuals = new long[agents.length * poll.holders().size()];
    words = new long[ReplyLayout.getWidth(slotCount)];
    hiddenCounts = new long[poll.holders().size() * ReplyLayout.HIDDEN_WIDTH];
  }

  CohortPoll getPoll() {
    return poll;
  }

  /** Returns whether the words of {@code reply}, less its masks, match the change of its token. */
  boolean isIntact(Token baseToken, MaskedReply reply) {
    int sideCount = poll.holders().size();
    if (reply.words().length != words.length
        || reply.maskResiduals().length != sideCount
        || reply.hiddenCounts().length != hiddenCounts.length) {
      return false;
    }
    long residual = ReplyLayout.computeResidual(reply.words());
    for (int side = 0; side < sideCount; side++) {
      residual +=
          ReplyLayout.computeCountResidual(
                  ReplyLayout.selectHiddenCounts(reply.hiddenCounts(), side), side, sideCount)
              - reply.maskResiduals()[side];
    }
    return residual == reply.token().getBlindedChecksum() - baseToken.getBlindedChecksum();
  }

  void add(int agent, MaskedReply reply) {
    Aggregate.add(words, reply.words());
    Aggregate.add(hiddenCounts, reply.hiddenCounts());
    agents[count] = agent;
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
        words,
        hiddenCounts);
  }
}
