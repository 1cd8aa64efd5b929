package org.treeplan.protocol.crypto;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Random;
import org.bouncycastle.crypto.BlockCipher;
import org.bouncycastle.crypto.engines.AESEngine;
import org.bouncycastle.crypto.params.KeyParameter;
import org.bouncycastle.util.Pack;
import org.junit.jupiter.api.Test;
import org.treeplan.core.plan.PlanSet;
import org.treeplan.protocol.message.ReplyLayout;

class MaskKeysTest {
  /** More nonces than are cached, in random order, so that a stale cipher would show. */
  @Test
  void addsTheDocumentedMaskForAnyOrderOfRunsAndNonces() {
    Random random = new Random(1);
    int[] widths = {1, 103, 104, ReplyLayout.getWidth(PlanSet.MAX_SLOT_COUNT)};
    for (int trial = 0; trial < 500; trial++) {
      long run = random.nextInt(2);
      long nonce = random.nextInt(40);
      byte[] key = new byte[Keys.KEY_BYTES];
      random.nextBytes(key);
      MaskKeys keys = new MaskKeys(run, 3);
      keys.setKey(trial % 3, key);
      long[] words = random.longs(widths[trial % widths.length]).toArray();
      long[] expected = words.clone();
      BlockCipher aes = AESEngine.newInstance();
      aes.init(
          true, new KeyParameter(Keys.deriveKey(new byte[0], "mask-cipher", run, nonce), 0, 16));
      Arrays.setAll(expected, index -> expected[index] + computeMaskWord(aes, key, index));

      keys.addMask(words, trial % 3, nonce);

      assertThat(words).isEqualTo(expected);
    }
  }

  private static long computeMaskWord(BlockCipher aes, byte[] key, int index) {
    long low = Pack.littleEndianToLong(key, 0) ^ (index / 2);
    long high = Pack.littleEndianToLong(key, Long.BYTES);
    long[] input = {high, high ^ low};
    byte[] output = new byte[16];
    aes.processBlock(Pack.longToLittleEndian(input), 0, output, 0);
    return Pack.littleEndianToLong(output, index % 2 * Long.BYTES) ^ input[index % 2];
  }
}
