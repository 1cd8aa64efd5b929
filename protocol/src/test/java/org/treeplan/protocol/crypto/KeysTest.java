package org.treeplan.protocol.crypto;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Random;
import org.bouncycastle.crypto.digests.SHA256Digest;
import org.bouncycastle.crypto.generators.HKDFBytesGenerator;
import org.bouncycastle.crypto.params.HKDFParameters;
import org.bouncycastle.util.Arrays;
import org.bouncycastle.util.BigIntegers;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class KeysTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "0",
        "1",
        "325606250916557431795983626356110631294008115727848805560023387167927233504",
        "39382357235489614581723060781553021112529911719440698176882885853963445705823",
        "57896044618658097711785492504343953926634992332820282019728792003956564819948",
        "57896044618658097711785492504343953926634992332820282019728792003956564819949",
        "57896044618658097711785492504343953926634992332820282019728792003956564819950"
      })
  void rejectsEachEncodingOfALowOrderPoint(BigInteger coordinate) {
    for (BigInteger encoding : List.of(coordinate, coordinate.setBit(255))) {
      byte[] publicKey = Arrays.reverse(BigIntegers.asUnsignedByteArray(Keys.KEY_BYTES, encoding));

      assertThatThrownBy(() -> Keys.agreeSecret(new byte[Keys.KEY_BYTES], publicKey))
          .hasMessageContaining("low-order");
      assertThat(Keys.isValidPublicKey(publicKey)).isFalse();
      publicKey[7] ^= 1;
      assertThat(Keys.isValidPublicKey(publicKey)).isTrue();
    }
  }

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
