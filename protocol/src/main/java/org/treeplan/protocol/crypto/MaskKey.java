package org.treeplan.protocol.crypto;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.security.GeneralSecurityException;
import javax.crypto.Cipher;
import javax.crypto.spec.IvParameterSpec;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;
import org.treeplan.core.plan.PlanSet;

/** The AES-CTR key that one member shares with one mask holder for one run. Not thread-safe. */
public final class MaskKey {
  public static final int NONCE_BYTES = 12;

  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final int MAX_MASK_BYTES = 2 * Long.BYTES * PlanSet.MAX_SLOT_COUNT;
  private static final byte[] ZEROS = new byte[MAX_MASK_BYTES];
  private static final ThreadLocal<byte[]> KEYSTREAM =
      ThreadLocal.withInitial(() -> new byte[MAX_MASK_BYTES]);

  private final SecretKeySpec key;
  private @Nullable Cipher cipher;

  public MaskKey(byte[] key) {
    this.key = Keys.toAesKey(key);
  }

  /**
   * Adds to {@code words}, modulo 2^64, the mask of nonce number {@code nonceIndex} in {@code
   * nonces}.
   */
  public void addMask(long[] words, byte[] nonces, int nonceIndex) {
    byte[] counter = new byte[16];
    System.arraycopy(nonces, nonceIndex * NONCE_BYTES, counter, 0, NONCE_BYTES);
    byte[] keystream = KEYSTREAM.get();
    try {
      if (cipher == null) {
        cipher = Cipher.getInstance("AES/CTR/NoPadding");
      }
      cipher.init(Cipher.ENCRYPT_MODE, key, new IvParameterSpec(counter));
      cipher.update(ZEROS, 0, words.length * Long.BYTES, keystream);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("AES-CTR is unavailable", e);
    }
    for (int i = 0; i < words.length; i++) {
      words[i] += (long) WORDS.get(keystream, i * Long.BYTES);
    }
  }
}
