package org.treeplan.protocol.member;

import java.util.List;
import java.util.function.Supplier;
import org.treeplan.protocol.run.RunArchive;
import org.treeplan.protocol.token.Token;

/**
 * An agent's token in a round of a converted run, which only the migration module can read.
 *
 * @param archive has only the agent's row
 * @param backups the ciphertexts of the agent's {@link AgentHistory}
 * @param profile returns what the round counts at the agent's standard profile
 */
public record ArchivedToken(
    AgentIdentity identity,
    long run,
    int round,
    Token token,
    RunArchive archive,
    List<byte[]> backups,
    Supplier<int[]> profile) {
  public int getAgent() {
    return identity.getNumber();
  }

  /** The earlier releases have their own key derivation. */
  public byte[] getSecret() {
    return identity.getSecret();
  }
}
