package org.treeplan.protocol.authority;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Optional;
import java.util.random.RandomGenerator;
import org.treeplan.protocol.crypto.Cryptography;
import org.treeplan.protocol.crypto.Keys;
import org.treeplan.protocol.message.Party;
import org.treeplan.protocol.message.Scope;
import org.treeplan.protocol.message.Sealed;
import org.treeplan.protocol.message.SealedContent;
import org.treeplan.protocol.schema.Codec;
import org.treeplan.protocol.schema.MalformedDataException;

/**
 * An agent's X25519 key pair for one run. It is random and never stored, so nothing that is stolen
 * later opens recorded traffic. A restarted agent draws a new one.
 */
public final class RunKey {
  private static final Codec<SealedContent> CONTENT = Codec.of(SealedContent.class);

  private final Cryptography cryptography;
  private final long run;
  private final byte[] privateKey = new byte[Keys.KEY_BYTES];
  private final Party party;

  public RunKey(Cryptography cryptography, RandomGenerator random, long run, int agent) {
    this.cryptography = cryptography;
    this.run = run;
    random.nextBytes(privateKey);
    party = new Party(agent, cryptography.computePublicKey(privateKey));
  }

  public Party getParty() {
    return party;
  }

  /** Returns whether the private key still matches the public one. */
  public boolean isIntact() {
    return Arrays.equals(cryptography.computePublicKey(privateKey), party.publicKey());
  }

  /** Returns the mask key of {@code member} and {@code holder}; this agent is one of the two. */
  public byte[] agreeMaskKey(
      byte[] peerPublicKey, int layout, int cohort, int memberIndex, int member, int holder) {
    byte[] sharedSecret = cryptography.agreeSecret(privateKey, peerPublicKey);
    return Keys.deriveKey(sharedSecret, "mask", run, layout, cohort, memberIndex, member, holder);
  }

  /** Seals {@code content} as this agent's output in {@code scope}. */
  public byte[] seal(Scope scope, Party recipient, SealedContent content) {
    return cryptography.seal(
        recipient.publicKey(),
        createContext(run, scope.iteration(), party.agent(), scope.cohort()),
        CONTENT.encode(content));
  }

  /** Returns the content of {@code sealed}, or empty unless it is an intact {@code type}. */
  public <T extends SealedContent> Optional<T> open(long iteration, Sealed sealed, Class<T> type) {
    byte[] context = createContext(run, iteration, sealed.sender(), sealed.cohort());
    try {
      return cryptography
          .open(privateKey, party.publicKey(), context, sealed.ciphertext())
          .map(CONTENT::decode)
          .filter(type::isInstance)
          .map(type::cast);
    } catch (MalformedDataException e) {
      return Optional.empty();
    }
  }

  private static byte[] createContext(long run, long iteration, int sender, int cohort) {
    return ByteBuffer.allocate(2 * Long.BYTES + 2 * Integer.BYTES)
        .putLong(run)
        .putLong(iteration)
        .putInt(sender)
        .putInt(cohort)
        .array();
  }
}
