package org.treeplan.protocol.crypto;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.security.GeneralSecurityException;
import javax.crypto.Cipher;
import javax.crypto.spec.IvParameterSpec;
import javax.crypto.spec.SecretKeySpec;
import org.treeplan.core.plan.PlanSet;

/**
 * AES-CTR keys, each shared by one member and one mask holder for one run. Not thread-safe.
 *
 * <p>The keys are contiguous and each use rekeys one cipher per thread. A cipher per key costs 1 KB
 * and ten cache misses (journal/0006-cpu-per-agent.md).
 */
public final class MaskKeys {

  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final int MAX_MASK_BYTES = 2 * Long.BYTES * PlanSet.MAX_SLOT_COUNT;
  private static final byte[] ZEROS = new byte[MAX_MASK_BYTES];
  private static final ThreadLocal<Generator> GENERATORS = ThreadLocal.withInitial(Generator::new);

  private final byte[] keys;

  public MaskKeys(int keyCount) {
    keys = new byte[keyCount * Keys.AES_KEY_BYTES];
  }

  /** Takes the first 128 bits of {@code derivedKey}. */
  public void setKey(int keyIndex, byte[] derivedKey) {
    System.arraycopy(derivedKey, 0, keys, keyIndex * Keys.AES_KEY_BYTES, Keys.AES_KEY_BYTES);
  }

  /** Adds to {@code words}, modulo 2^64, the keystream of one key and {@code nonce}. */
  public void addMask(long[] words, int keyIndex, long nonce) {
    Generator generator = GENERATORS.get();
    byte[] keystream = generator.keystream;
    WORDS.set(generator.counter, 0, nonce);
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
