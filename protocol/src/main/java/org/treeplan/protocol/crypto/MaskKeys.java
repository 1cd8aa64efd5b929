package org.treeplan.protocol.crypto;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.security.GeneralSecurityException;
import java.util.List;
import javax.crypto.Cipher;
import javax.crypto.spec.IvParameterSpec;
import javax.crypto.spec.SecretKeySpec;
import org.treeplan.core.plan.PlanSet;

/**
 * AES-CTR keys, each shared by one member and one mask holder for one run. Immutable.
 *
 * <p>The keys are contiguous and each use rekeys one cipher per thread. A cipher per key costs 1 KB
 * and ten cache misses (journal/0006-cpu-per-agent.md).
 */
public final class MaskKeys {
  public static final int NONCE_BYTES = 12;

  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final int MAX_MASK_BYTES = 2 * Long.BYTES * PlanSet.MAX_SLOT_COUNT;
  private static final byte[] ZEROS = new byte[MAX_MASK_BYTES];
  private static final ThreadLocal<Generator> GENERATORS = ThreadLocal.withInitial(Generator::new);

  private final byte[] keys;

  /** Takes the first 128 bits of each derived key. */
  public MaskKeys(List<byte[]> derivedKeys) {
    ByteBuffer buffer = ByteBuffer.allocate(derivedKeys.size() * Keys.AES_KEY_BYTES);
    derivedKeys.forEach(key -> buffer.put(key, 0, Keys.AES_KEY_BYTES));
    keys = buffer.array();
  }

  /**
   * Adds to {@code words}, modulo 2^64, the keystream of one key and of one of the concatenated
   * {@code nonces}.
   */
  public void addMask(long[] words, int keyIndex, byte[] nonces, int nonceIndex) {
    Generator generator = GENERATORS.get();
    byte[] keystream = generator.keystream;
    System.arraycopy(nonces, nonceIndex * NONCE_BYTES, generator.counter, 0, NONCE_BYTES);
    try {
      generator.cipher.init(
          Cipher.ENCRYPT_MODE,
          new SecretKeySpec(keys, keyIndex * Keys.AES_KEY_BYTES, Keys.AES_KEY_BYTES, "AES"),
          new IvParameterSpec(generator.counter));
      generator.cipher.update(ZEROS, 0, words.length * Long.BYTES, keystream);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("AES-CTR failed", e);
    }
    for (int i = 0; i < words.length; i++) {
      words[i] += (long) WORDS.get(keystream, i * Long.BYTES);
    }
  }

  private static final class Generator {
    final byte[] counter = new byte[16];
    final byte[] keystream = new byte[MAX_MASK_BYTES];
    final Cipher cipher;

    Generator() {
      try {
        cipher = Cipher.getInstance("AES/CTR/NoPadding");
      } catch (GeneralSecurityException e) {
        throw new IllegalStateException("AES-CTR is unavailable", e);
      }
    }
  }
}
