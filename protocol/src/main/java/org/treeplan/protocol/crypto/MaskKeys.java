package org.treeplan.protocol.crypto;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * Mask keys, each shared by one member and one mask holder for one run. Not thread-safe.
 *
 * <p>A key is expanded with fixed-key AES, because a key schedule costs three times as much as a
 * whole mask (journal/0241-fixed-key-masks.md). The AES key is public, and differs for each run and
 * nonce. Block {@code i} of a mask is {@code AES(s) ^ s}, where {@code s} is {@code (high, high ^
 * low)} of the little-endian words {@code (low, high) = key ^ i}.
 */
public final class MaskKeys {
  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final int WORDS_PER_BLOCK = 2;
  private static final ThreadLocal<FixedKeyCipher> CIPHERS =
      ThreadLocal.withInitial(FixedKeyCipher::new);

  private final long run;
  private final long[] keys;

  public MaskKeys(long run, int keyCount) {
    this.run = run;
    keys = new long[keyCount * WORDS_PER_BLOCK];
  }

  /** Takes the first 128 bits of {@code derivedKey}. */
  public void setKey(int keyIndex, byte[] derivedKey) {
    keys[keyIndex * WORDS_PER_BLOCK] = (long) WORDS.get(derivedKey, 0);
    keys[keyIndex * WORDS_PER_BLOCK + 1] = (long) WORDS.get(derivedKey, Long.BYTES);
  }

  /** Adds to {@code words}, modulo 2^64, the mask of one key and {@code nonce}. */
  public void addMask(long[] words, int keyIndex, long nonce) {
    FixedKeyCipher cipher = CIPHERS.get();
    byte[] input = cipher.input;
    long low = keys[keyIndex * WORDS_PER_BLOCK];
    long high = keys[keyIndex * WORDS_PER_BLOCK + 1];
    int blockCount = (words.length + 1) / WORDS_PER_BLOCK;
    for (int block = 0; block < blockCount; block++) {
      WORDS.set(input, block * FixedKeyCipher.BLOCK_BYTES, high);
      WORDS.set(input, block * FixedKeyCipher.BLOCK_BYTES + Long.BYTES, high ^ low ^ block);
    }
    byte[] output = cipher.encryptInput(run, nonce, blockCount);
    for (int index = 0; index < words.length; index++) {
      words[index] +=
          (long) WORDS.get(output, index * Long.BYTES)
              ^ (long) WORDS.get(input, index * Long.BYTES);
    }
  }
}
