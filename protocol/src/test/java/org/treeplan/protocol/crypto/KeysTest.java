package org.treeplan.protocol.crypto;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Random;
import org.bouncycastle.crypto.digests.SHA256Digest;
import org.bouncycastle.crypto.generators.HKDFBytesGenerator;
import org.bouncycastle.crypto.params.HKDFParameters;
import org.junit.jupiter.api.Test;

class KeysTest {
  /** Stored tokens and backups depend on these keys. */
  @Test
  void derivesTheKeysOfStandardHkdf() {
    byte[] secret = new byte[Keys.KEY_BYTES];
    new Random(1).nextBytes(secret);
    byte[] prefix = "treeplan/1/token/".getBytes(StandardCharsets.UTF_8);
    byte[] info =
        ByteBuffer.allocate(prefix.length + 2 * Long.BYTES)
            .put(prefix)
            .putLong(7)
            .putLong(-1)
            .array();
    HKDFBytesGenerator reference = new HKDFBytesGenerator(new SHA256Digest());
    reference.init(new HKDFParameters(secret, null, info));
    byte[] expected = new byte[Keys.KEY_BYTES];
    reference.generateBytes(expected, 0, expected.length);

    assertThat(Keys.deriveKey(secret, "token", 7, -1)).isEqualTo(expected);
  }
}
