package org.treeplan.protocol.member;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.treeplan.protocol.token.Token;

/** The history of one agent, whose writes take effect when {@link #nextWrite} completes. */
public final class MemoryHistory implements RunHistory {
  CompletableFuture<Boolean> nextWrite = CompletableFuture.completedFuture(true);
  AgentHistory stored = AgentHistory.createEmpty(TestHome.AGENT);
  Optional<RoundTotal> total = Optional.empty();
  boolean hasLostRun;
  int readCount;
  int writeCount;

  @Override
  public AgentHistory getHistory(int agentNumber) {
    readCount++;
    return stored;
  }

  @Override
  public CompletableFuture<?> storeHistory(AgentHistory added) {
    writeCount++;
    return nextWrite.thenRun(() -> stored = stored.merge(added));
  }

  @Override
  public Token getInheritedToken(int index) {
    return Token.STANDARD_PROFILE;
  }

  @Override
  public Optional<RoundTotal> findTotal() {
    return total;
  }

  @Override
  public boolean hasLostRun() {
    return hasLostRun;
  }
}
