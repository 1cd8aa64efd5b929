package org.treeplan.protocol.root;

import java.util.BitSet;
import org.treeplan.core.plan.Aggregate;
import org.treeplan.protocol.message.AgentMessage;
import org.treeplan.protocol.run.JoinBatch;
import org.treeplan.protocol.token.TokenTable;

/**
 * The root's total and tokens. They change only together, by deltas that were computed from those
 * same tokens, which keeps the total equal to the sum of the selected plans.
 */
final class WorkingState {
  private final long[] total;
  private final TokenTable tokens;
  private final BitSet joined;
  private int admittedBatchCount;

  WorkingState(long[] total, TokenTable tokens, int admittedBatchCount) {
    this.total = total.clone();
    this.tokens = tokens.copy();
    this.admittedBatchCount = admittedBatchCount;
    joined = tokens.findJoined();
  }

  long[] copyTotal() {
    return total.clone();
  }

  /** Returns the live table, which the caller must not modify. */
  TokenTable getTokens() {
    return tokens;
  }

  BitSet copyJoinedAgents() {
    return (BitSet) joined.clone();
  }

  int getJoinedCount() {
    return joined.cardinality();
  }

  int getAdmittedBatchCount() {
    return admittedBatchCount;
  }

  void admit(JoinBatch batch) {
    if (joined.intersects(batch.tokens().agents())) {
      throw new IllegalStateException(
          "join batch " + admittedBatchCount + " contains a joined agent");
    }
    Aggregate.add(total, batch.delta());
    tokens.apply(batch.tokens());
    joined.or(batch.tokens().agents());
    admittedBatchCount++;
  }

  /** Applies the approved proposals of an iteration. */
  void applyMoves(IterationResult result) {
    BitSet changed = new BitSet();
    for (AgentMessage.Proposal proposal : result.report().proposals()) {
      if (changed.intersects(proposal.cohorts())) {
        throw new IllegalStateException(
            "cohorts " + proposal.cohorts() + " overlap another proposal");
      }
      changed.or(proposal.cohorts());
      Aggregate.add(total, proposal.delta());
    }
    result.copyTokens(changed, tokens);
  }
}
