package org.treeplan.protocol.tree;

import org.jspecify.annotations.Nullable;
import org.treeplan.protocol.agent.AgentContext;
import org.treeplan.protocol.message.AgentMessage;
import org.treeplan.protocol.message.Scope;
import org.treeplan.protocol.token.TokenTable;
import org.treeplan.protocol.token.TokenUpdate;

/**
 * A collector's copy of its cohort's tokens, which spares the root sending them in every iteration.
 */
final class TokenCache {
  private static final long REQUEST_INTERVAL_NANOS = 500_000_000;

  private final AgentContext context;
  private long version = -1;
  private TokenTable tokens = TokenTable.create(0);
  private @Nullable TokenUpdate proposed;
  private long requestedVersion = -1;
  private long requestedNanos;

  TokenCache(AgentContext context) {
    this.context = context;
  }

  /**
   * Returns the tokens of {@code expectedVersion}, or requests them from the root and returns null.
   */
  @Nullable TokenTable findOrRequest(Scope scope, long expectedVersion) {
    if (proposed != null && proposed.iteration() == expectedVersion) {
      tokens.apply(proposed);
      version = expectedVersion;
    }
    proposed = null;
    if (version == expectedVersion) {
      return tokens;
    }
    if (requestedVersion != expectedVersion
        || context.getNanoTime() - requestedNanos > REQUEST_INTERVAL_NANOS) {
      requestedVersion = expectedVersion;
      requestedNanos = context.getNanoTime();
      context.send(scope, scope.root(), new AgentMessage.TokenRequest());
    }
    return null;
  }

  void store(AgentMessage.CohortTokens received) {
    if (received.version() > version) {
      version = received.version();
      tokens = received.tokens().copy();
      proposed = null;
    }
  }

  /** Remembers the tokens that replace those of {@code baseVersion} if the root accepts them. */
  void propose(long baseVersion, TokenUpdate update) {
    if (baseVersion == version) {
      proposed = update;
    }
  }
}
