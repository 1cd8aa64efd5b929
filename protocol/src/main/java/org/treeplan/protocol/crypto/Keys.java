package org.treeplan.protocol.crypto;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import javax.crypto.spec.SecretKeySpec;
import org.bouncycastle.crypto.digests.SHA256Digest;
import org.bouncycastle.crypto.generators.HKDFBytesGenerator;
import org.bouncycastle.crypto.params.HKDFParameters;
import org.bouncycastle.math.ec.rfc7748.X25519;

/** X25519 key agreement and HKDF-SHA256 key derivation. */
public final class Keys {
  public static final int KEY_BYTES = 32;
  static final int AES_KEY_BYTES = 16;

  private Keys() {}

  /** Returns a key that is independent for each {@code label} and {@code context}. */
  public static byte[] deriveKey(byte[] secret, String label, long... context) {
    byte[] prefix = ("treeplan/1/" + label + "/").getBytes(StandardCharsets.UTF_8);
    ByteBuffer info = ByteBuffer.allocate(prefix.length + Long.BYTES * context.length);
    info.put(prefix).asLongBuffer().put(context);
    HKDFBytesGenerator generator = new HKDFBytesGenerator(new SHA256Digest());
    generator.init(new HKDFParameters(secret, null, info.array()));
    byte[] key = new byte[KEY_BYTES];
    generator.generateBytes(key, 0, key.length);
    return key;
  }

  public static byte[] computePublicKey(byte[] privateKey) {
    byte[] publicKey = new byte[KEY_BYTES];
    X25519.generatePublicKey(privateKey, 0, publicKey, 0);
    return publicKey;
  }

  public static byte[] agreeSecret(byte[] privateKey, byte[] peerPublicKey) {
    byte[] secret = new byte[KEY_BYTES];
    if (!X25519.calculateAgreement(privateKey, 0, peerPublicKey, 0, secret, 0)) {
      throw new IllegalArgumentException("peerPublicKey is a low-order X25519 point");
    }
    return secret;
  }

  /** Returns the first 128 bits of a derived key as an AES key. */
  public static SecretKeySpec toAesKey(byte[] key) {
    return new SecretKeySpec(key, 0, AES_KEY_BYTES, "AES");
  }
}
