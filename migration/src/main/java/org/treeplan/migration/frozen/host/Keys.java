package org.treeplan.migration.frozen.host;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.security.InvalidKeyException;
import java.security.NoSuchAlgorithmException;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/** X25519 key agreement and HKDF-SHA256 key derivation. */
public final class Keys {
  public static final int KEY_BYTES = 32;
  static final int AES_KEY_BYTES = 16;

  private static final ThreadLocal<Mac> MACS = ThreadLocal.withInitial(Keys::createMac);

  private Keys() {}

  /** Returns a key that is independent for each {@code label} and {@code context}. */
  public static byte[] deriveKey(byte[] secret, String label, long... context) {
    byte[] prefix = ("treeplan/1/" + label + "/").getBytes(StandardCharsets.UTF_8);
    ByteBuffer info = ByteBuffer.allocate(prefix.length + Long.BYTES * context.length + 1);
    info.put(prefix).asLongBuffer().put(context);
    // The first block of HKDF's expansion. Bouncy Castle's SHA-256 has no intrinsic.
    info.put(info.capacity() - 1, (byte) 1);
    return computeHmac(computeHmac(new byte[KEY_BYTES], secret), info.array());
  }

  /** Returns HMAC-SHA256. */
  public static byte[] computeHmac(byte[] key, byte[] message) {
    Mac mac = MACS.get();
    try {
      mac.init(new SecretKeySpec(key, mac.getAlgorithm()));
    } catch (InvalidKeyException e) {
      throw new IllegalArgumentException("HMAC-SHA256 refused the key", e);
    }
    return mac.doFinal(message);
  }

  private static Mac createMac() {
    try {
      return Mac.getInstance("HmacSHA256");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("HMAC-SHA256 is unavailable", e);
    }
  }

  /** Returns the first 128 bits of a derived key as an AES key. */
  public static SecretKeySpec toAesKey(byte[] key) {
    return new SecretKeySpec(key, 0, AES_KEY_BYTES, "AES");
  }
}
