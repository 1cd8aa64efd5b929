package org.treeplan.protocol.tree;

import org.jspecify.annotations.Nullable;
import org.treeplan.protocol.agent.AgentContext;
import org.treeplan.protocol.message.AgentMessage;
import org.treeplan.protocol.message.Scope;
import org.treeplan.protocol.runtime.LruCache;
import org.treeplan.protocol.token.TokenTable;
import org.treeplan.protocol.token.TokenUpdate;

/**
 * A collector's recent and proposed token tables, by checksum. The root names the working table
 * only by its checksum, and sends no tokens after a move, a join batch or a takeover.
 */
final class TokenCache {
  private static final long REQUEST_INTERVAL_NANOS = 500_000_000;

  /** A new root returns to the last round, which can be several iterations old. */
  private static final int TABLE_COUNT = 8;

  private final AgentContext context;
  private final LruCache<Long, TokenTable> tablesByChecksum = new LruCache<>(TABLE_COUNT);
  private TokenTable working;
  private int requestedRoot;
  private long requestedChecksum;
  private long requestedNanos;

  TokenCache(AgentContext context, int memberCount) {
    this.context = context;
    working = TokenTable.create(memberCount);
    requestedNanos = context.getNanoTime() - REQUEST_INTERVAL_NANOS;
    store(working);
  }

  /** Returns the table with {@code checksum}, or requests it from the root and returns null. */
  @Nullable TokenTable findOrRequest(Scope scope, long checksum) {
    if (tablesByChecksum.containsKey(checksum)) {
      working = tablesByChecksum.computeIfAbsent(checksum, unused -> working);
      return working;
    }
    if (requestedRoot != scope.root()
        || requestedChecksum != checksum
        || context.getNanoTime() - requestedNanos >= REQUEST_INTERVAL_NANOS) {
      requestedRoot = scope.root();
      requestedChecksum = checksum;
      requestedNanos = context.getNanoTime();
      context.send(scope, scope.root(), new AgentMessage.TokenRequest());
    }
    return null;
  }

  void store(TokenTable table) {
    tablesByChecksum.computeIfAbsent(table.computeChecksum(), unused -> table);
  }

  /** Stores the table that results if the root accepts {@code update}. */
  void propose(TokenUpdate update) {
    TokenTable proposed = working.copy();
    proposed.apply(update);
    store(proposed);
  }
}
