package org.treeplan.protocol.message;

import java.util.Optional;

/** A host's read of the ledger. Agents are named by agent number. */
public sealed interface Query extends Request {
  /** The most agent or host numbers in one query. It bounds the memory of a pending reply. */
  int MAX_LOOKUP_COUNT = 4096;

  /** Returns whether the replies to two hosts differ only in what {@link Reply#selectRows} sets. */
  default boolean canBeGrouped() {
    return this instanceof GetSpec
        || this instanceof GetTokens
        || this instanceof GetRuns
        || this instanceof GetGateways;
  }

  /** A query that waits for a read barrier. The others are served from one replica's state. */
  sealed interface Linearizable extends Query {}

  record GetSpec(long run) implements Query {}

  record GetAgents(int[] agents) implements Linearizable {}

  /** Only a standalone gateway may ask this, to check the keys of its hosts. */
  record GetHosts(int[] hosts) implements Linearizable {}

  /** Only a standalone gateway may ask this. */
  record GetRevokedKeys() implements Linearizable {}

  record GetGateways() implements Linearizable {}

  /**
   * Asks for the tokens of the sender's agents. The reply is {@link Reply.Done} if {@code selector}
   * names the final round of {@code cachedRun}.
   *
   * @param closedRun the key of the selected run, if the leader has listed it as closed. Its tokens
   *     cannot change, so a replica that has applied the close answers without a read barrier. That
   *     reply may lack the final entry and later backups
   */
  record GetTokens(RoundSelector selector, Optional<Long> cachedRun, Optional<Long> closedRun)
      implements Linearizable {
    public GetTokens(RoundSelector selector, Optional<Long> cachedRun) {
      this(selector, cachedRun, Optional.empty());
    }
  }

  /**
   * Asks how the newest run for {@code date} counts {@code agent}. Without a run, the reply is
   * {@link Reply.Done}.
   */
  record GetJoin(String date, int agent) implements Linearizable {}

  /** Asks which runs the ledger has for the ISO {@code date}. */
  record GetRuns(String date) implements Linearizable {}

  /** {@code date} is as in {@link Command.StoreBackups}. */
  record GetBackups(String date, int[] agents) implements Linearizable {}

  record GetBackupDates(int[] agents) implements Linearizable {}

  /**
   * Names a committed round.
   *
   * @param name a run id, or with {@code byDate} a date, which stands for its newest final run if
   *     it has one and otherwise for its newest run with a round
   * @param round empty for the latest
   */
  record RoundSelector(String name, boolean byDate, Optional<Integer> round) {}
}
