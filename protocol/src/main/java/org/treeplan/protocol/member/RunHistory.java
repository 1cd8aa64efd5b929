package org.treeplan.protocol.member;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.treeplan.protocol.token.Token;

/** What a host knows about a run's date, for that run's members. Called on the host's scheduler. */
public interface RunHistory {
  /** Returns what is on disk for {@code agentNumber}. May throw a {@code RefusedException}. */
  AgentHistory getHistory(int agentNumber);

  /** Stores {@code added}. The result completes on the host's scheduler once it is on disk. */
  CompletableFuture<?> storeHistory(AgentHistory added);

  /** Returns the token at the roster {@code index} in the result that the run amends. */
  Token getInheritedToken(int index);

  /** Returns the newest total that the host has for the date. */
  Optional<RoundTotal> findTotal();

  /** Returns whether the host has answered in a run of the date that the ledger lacks. */
  boolean hasLostRun();

  /** Returns the number of such runs. */
  default int countLostRuns() {
    return hasLostRun() ? 1 : 0;
  }

  /** Returns empty unless the run is a delivery run. */
  default Optional<MeteredDay> findMeteredDay() {
    return Optional.empty();
  }
}
