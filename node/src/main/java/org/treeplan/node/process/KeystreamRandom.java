package org.treeplan.node.process;

import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import java.util.random.RandomGenerator;
import javax.crypto.Cipher;
import javax.crypto.spec.SecretKeySpec;

/**
 * A cryptographically secure generator for the nonce of every reply: the AES-CTR keystream under a
 * key from {@link SecureRandom}, which is too slow to call per value. Not thread-safe.
 */
final class KeystreamRandom implements RandomGenerator {
  private static final int KEY_BYTES = 16;
  private static final int FIRST_KEYSTREAM_BYTES = 1 << 10;
  private static final byte[] ZEROS = new byte[16 << 10];

  private final SecureRandom keySource = new SecureRandom();
  private ByteBuffer keystream = ByteBuffer.allocate(0);

  @Override
  public long nextLong() {
    if (!keystream.hasRemaining()) {
      keystream = ByteBuffer.wrap(generateKeystream());
    }
    return keystream.getLong();
  }

  /** Each key is used once, with the random initial counter that the cipher draws. */
  private byte[] generateKeystream() {
    byte[] key = new byte[KEY_BYTES];
    keySource.nextBytes(key);
    try {
      Cipher cipher = Cipher.getInstance("AES/CTR/NoPadding");
      cipher.init(Cipher.ENCRYPT_MODE, new SecretKeySpec(key, "AES"), keySource);
      return cipher.doFinal(
          ZEROS, 0, Math.min(ZEROS.length, FIRST_KEYSTREAM_BYTES + 2 * keystream.capacity()));
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("the JDK does not support AES-CTR", e);
    }
  }
}
