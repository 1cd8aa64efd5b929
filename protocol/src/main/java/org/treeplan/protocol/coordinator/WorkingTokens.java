package org.treeplan.protocol.coordinator;

import java.util.BitSet;
import java.util.function.IntToLongFunction;
import org.treeplan.protocol.message.CohortSum;
import org.treeplan.protocol.message.RoundNotice;
import org.treeplan.protocol.token.Token;
import org.treeplan.protocol.token.TokenTable;
import org.treeplan.protocol.topology.ZoneIndex;

/**
 * The tokens of the root's three totals: the working one, the kept one and the last round. A total
 * and its tokens change only together, by whole approved pools.
 */
final class WorkingTokens {
  /** {@code updatedAgents} are those whose update the last round lacks. */
  record Version(TokenTable tokens, BitSet updatedAgents) {
    private Version copy() {
      return new Version(tokens.copy(), (BitSet) updatedAgents.clone());
    }
  }

  private final ZoneIndex zones;

  /** The rows in which the working tokens may differ from the kept ones. */
  private final BitSet unkeptAgents = new BitSet();

  private Version last;
  private Version kept;
  private Version working;

  WorkingTokens(ZoneIndex zones, TokenTable committed) {
    this.zones = zones;
    last = new Version(committed, new BitSet());
    kept = last.copy();
    working = last.copy();
  }

  /** Returns the working tokens, which the caller must not modify. */
  TokenTable getTable() {
    return working.tokens();
  }

  void addMoves(CohortSum sum) {
    for (int row = 0; row < sum.agents().length; row++) {
      setToken(sum.agents()[row], sum.tokens().get(row));
    }
  }

  /**
   * Adds an update. A standard profile stays in the frozen slots, where the ledger no longer adds
   * it for a joined agent, so its token takes over the {@code frozenProfileChecksums}.
   */
  void addUpdate(CohortSum sum, IntToLongFunction frozenProfileChecksums) {
    for (int row = 0; row < sum.agents().length; row++) {
      int agent = sum.agents()[row];
      Token token = sum.tokens().get(row);
      long profileChecksum =
          getTable().isJoined(agent) ? 0 : frozenProfileChecksums.applyAsLong(agent);
      setToken(agent, token.withBlindedChecksum(token.getBlindedChecksum() + profileChecksum));
      working.updatedAgents().set(agent);
    }
  }

  void revertZone(int zone) {
    for (int rank = 0; rank < zones.getSize(zone); rank++) {
      int agent = zones.getAgent(zone, rank);
      setToken(agent, last.tokens().get(agent));
      working.updatedAgents().clear(agent);
    }
  }

  void keepWorkingTokens() {
    unkeptAgents.stream().forEach(agent -> kept.tokens().set(agent, getTable().get(agent)));
    unkeptAgents.clear();
    kept = new Version(kept.tokens(), (BitSet) working.updatedAgents().clone());
  }

  /** Makes the tokens of {@code source} those of the last round, and returns them. */
  Version createRound(RoundNotice.Source source) {
    if (source == RoundNotice.Source.LAST_ROUND) {
      return last;
    }
    Version round = source == RoundNotice.Source.KEPT ? kept : working;
    last = new Version(round.tokens(), new BitSet());
    kept = last.copy();
    working = last.copy();
    unkeptAgents.clear();
    return round;
  }

  private void setToken(int agent, Token token) {
    getTable().set(agent, token);
    unkeptAgents.set(agent);
  }
}
