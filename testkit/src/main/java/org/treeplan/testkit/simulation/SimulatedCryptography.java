package org.treeplan.testkit.simulation;

import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;
import java.util.zip.CRC32C;
import org.treeplan.protocol.crypto.Cryptography;
import org.treeplan.protocol.crypto.Keys;
import org.treeplan.protocol.crypto.LedgerKey;
import org.treeplan.protocol.message.SealedContent;
import org.treeplan.protocol.schema.Codec;

/**
 * A model of the public-key operations, which would take most of a simulation's CPU time. It fails
 * on a wrong key or a changed byte as they do, but hides nothing from the checkers. Key derivation,
 * masks and tokens are the product's.
 */
public final class SimulatedCryptography implements Cryptography, LedgerKey {
  private static final Codec<SealedContent> CONTENT = Codec.of(SealedContent.class);
  private static final int HEADER_BYTES = Keys.KEY_BYTES + Long.BYTES;

  private final byte[] ledgerSecret = new byte[Keys.KEY_BYTES];

  private final Set<ByteBuffer> damagedKeys = new HashSet<>();

  SimulatedCryptography(RandomGenerator random) {
    random.nextBytes(ledgerSecret);
  }

  /** Returns the public key that {@code ciphertext} is sealed to. */
  public static byte[] getRecipientKey(byte[] ciphertext) {
    return Arrays.copyOf(ciphertext, Keys.KEY_BYTES);
  }

  /** Returns the content of an intact {@code ciphertext}. */
  public static SealedContent decodeContent(byte[] ciphertext) {
    return CONTENT.decode(getPlaintext(ciphertext));
  }

  /** Returns what the sender of {@code ciphertext} would have sealed with other content. */
  public static byte[] rewriteContent(byte[] ciphertext, UnaryOperator<SealedContent> rewrite) {
    return createCiphertext(
        getRecipientKey(ciphertext),
        ByteBuffer.wrap(ciphertext).getInt(Keys.KEY_BYTES),
        CONTENT.encode(rewrite.apply(decodeContent(ciphertext))));
  }

  /**
   * From now on, the private key of {@code publicKey} behaves as if one of its bits had flipped.
   */
  public void damagePrivateKey(byte[] publicKey) {
    damagedKeys.add(ByteBuffer.wrap(publicKey));
  }

  private static byte[] getPlaintext(byte[] ciphertext) {
    return Arrays.copyOfRange(ciphertext, HEADER_BYTES, ciphertext.length);
  }

  @Override
  public byte[] computePublicKey(byte[] privateKey) {
    byte[] publicKey = privateKey.clone();
    if (damagedKeys.contains(ByteBuffer.wrap(privateKey))) {
      publicKey[0] ^= 1;
    }
    return publicKey;
  }

  @Override
  public byte[] agreeSecret(byte[] privateKey, byte[] peerPublicKey) {
    return computeSecret(computePublicKey(privateKey), peerPublicKey);
  }

  /** Returns the secret that the owners of two public keys agree on. */
  public static byte[] computeSecret(byte[] firstPublicKey, byte[] secondPublicKey) {
    return new BigInteger(firstPublicKey).xor(new BigInteger(secondPublicKey)).toByteArray();
  }

  @Override
  public byte[] seal(byte[] publicKey, byte[] context, byte[] plaintext) {
    return createCiphertext(publicKey, (int) computeChecksum(publicKey, context), plaintext);
  }

  @Override
  public Optional<byte[]> open(
      byte[] privateKey, byte[] publicKey, byte[] context, byte[] ciphertext) {
    return Optional.of(ciphertext)
        .filter(bytes -> bytes.length >= HEADER_BYTES)
        .map(SimulatedCryptography::getPlaintext)
        .filter(
            plaintext ->
                Arrays.equals(seal(computePublicKey(privateKey), context, plaintext), ciphertext));
  }

  @Override
  public boolean isSignedByLedger(byte[] message, byte[] signature) {
    return Arrays.equals(sign(message), signature);
  }

  @Override
  public byte[] sign(byte[] message) {
    // As long as an ECDSA signature, for the traffic figures.
    return ByteBuffer.allocate(72).putLong(computeChecksum(ledgerSecret, message)).array();
  }

  @Override
  public byte[] deriveSeedShare(long run) {
    return Keys.deriveKey(ledgerSecret, "seed-share", run);
  }

  private static byte[] createCiphertext(byte[] publicKey, int contextChecksum, byte[] plaintext) {
    return ByteBuffer.allocate(HEADER_BYTES + plaintext.length)
        .put(publicKey)
        .putInt(contextChecksum)
        .putInt((int) computeChecksum(publicKey, plaintext))
        .put(plaintext)
        .array();
  }

  private static long computeChecksum(byte[] first, byte[] second) {
    CRC32C checksum = new CRC32C();
    checksum.update(first);
    checksum.update(second);
    return checksum.getValue();
  }
}
