package org.treeplan.node.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Random;
import java.util.function.BinaryOperator;
import org.junit.jupiter.api.Test;
import org.treeplan.protocol.crypto.Keys;

class NativeKeyAgreementTest {
  private final BinaryOperator<byte[]> agreement = NativeKeyAgreement.createFunction();
  private final Random random = new Random(1);

  @Test
  void matchesTheJavaImplementation() {
    for (int trial = 0; trial < 100; trial++) {
      byte[] privateKey = generateKey();
      byte[] peerPublicKey = generateKey();
      byte[] expected = Keys.agreeSecret(privateKey, peerPublicKey);
      assertThat(agreement.apply(privateKey, peerPublicKey)).isEqualTo(expected);
    }
  }

  @Test
  void rejectsALowOrderPoint() {
    assertThatThrownBy(() -> agreement.apply(generateKey(), new byte[Keys.KEY_BYTES]))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining("peerPublicKey");
  }

  private byte[] generateKey() {
    byte[] key = new byte[Keys.KEY_BYTES];
    random.nextBytes(key);
    return key;
  }
}
