package org.treeplan.protocol.crypto;

import java.security.GeneralSecurityException;
import javax.crypto.Cipher;
import org.treeplan.core.plan.PlanSet;
import org.treeplan.protocol.runtime.LruCache;

/** The public AES permutation of each run and nonce, with reusable buffers. Not thread-safe. */
final class FixedKeyCipher {
  static final int BLOCK_BYTES = 16;

  /** Late replies interleave the nonces of the last iterations. */
  private static final int CACHED_CIPHER_COUNT = 32;

  private record CipherId(long run, long nonce) {}

  final byte[] input = new byte[BLOCK_BYTES * PlanSet.MAX_SLOT_COUNT];
  private final byte[] output = new byte[input.length];
  private final LruCache<CipherId, Cipher> ciphers = new LruCache<>(CACHED_CIPHER_COUNT);
  private CipherId currentId = new CipherId(0, 0);
  private Cipher current = createCipher(currentId);

  /** Encrypts the first blocks of {@link #input}. The result is valid until the next call. */
  byte[] encryptInput(long run, long nonce, int blockCount) {
    if (currentId.run() != run || currentId.nonce() != nonce) {
      currentId = new CipherId(run, nonce);
      current = ciphers.computeIfAbsent(currentId, FixedKeyCipher::createCipher);
    }
    try {
      current.update(input, 0, blockCount * BLOCK_BYTES, output);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("AES failed", e);
    }
    return output;
  }

  @SuppressWarnings("InsecureCryptoUsage") // ECB is the bare permutation; it encrypts no data.
  private static Cipher createCipher(CipherId id) {
    try {
      Cipher cipher = Cipher.getInstance("AES/ECB/NoPadding");
      cipher.init(
          Cipher.ENCRYPT_MODE,
          Keys.toAesKey(Keys.deriveKey(new byte[0], "mask-cipher", id.run(), id.nonce())));
      return cipher;
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("AES is unavailable", e);
    }
  }
}
