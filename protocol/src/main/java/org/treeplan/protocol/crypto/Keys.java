package org.treeplan.protocol.crypto;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.security.InvalidKeyException;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.stream.Stream;
import javax.crypto.Cipher;
import javax.crypto.Mac;
import javax.crypto.spec.IvParameterSpec;
import javax.crypto.spec.SecretKeySpec;
import org.bouncycastle.math.ec.rfc7748.X25519;

/** X25519 key agreement and HKDF-SHA256 key derivation. */
public final class Keys {
  public static final int KEY_BYTES = 32;
  static final int AES_KEY_BYTES = 16;

  /**
   * The little-endian encodings of the points whose order divides 8, on the curve or its twist: 0,
   * 1, p - 1, two points of order 8, p and p + 1. X25519 ignores the last byte's top bit.
   */
  private static final byte[][] LOW_ORDER_POINTS =
      Stream.of(
              "00".repeat(32),
              "01" + "00".repeat(31),
              "ec" + "ff".repeat(30) + "7f",
              "e0eb7a7c3b41b8ae1656e3faf19fc46ada098deb9c32b1fd866205165f49b800",
              "5f9c95bca3508c24b1d0b1559c83ef5b04445cc4581c8e86d8224eddd09f1157",
              "ed" + "ff".repeat(30) + "7f",
              "ee" + "ff".repeat(30) + "7f")
          .map(HexFormat.of()::parseHex)
          .toArray(byte[][]::new);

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

  /**
   * Returns whether {@code publicKey} has {@link #KEY_BYTES} and is no low-order point, for which
   * every shared secret is zero. A relay calls it for each answer, so it does no curve arithmetic.
   */
  public static boolean isValidPublicKey(byte[] publicKey) {
    if (publicKey.length != KEY_BYTES) {
      return false;
    }
    int last = KEY_BYTES - 1;
    for (byte[] point : LOW_ORDER_POINTS) {
      if ((publicKey[last] & 0x7F) == point[last]
          && Arrays.equals(publicKey, 0, last, point, 0, last)) {
        return false;
      }
    }
    return true;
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

  /** Returns {@code bytes} XOR the AES-CTR keystream of {@code key} and {@code streamId}. */
  public static byte[] applyKeystream(byte[] key, int streamId, byte[] bytes) {
    try {
      Cipher cipher = Cipher.getInstance("AES/CTR/NoPadding");
      byte[] counter = ByteBuffer.allocate(cipher.getBlockSize()).putInt(streamId).array();
      cipher.init(Cipher.ENCRYPT_MODE, toAesKey(key), new IvParameterSpec(counter));
      return cipher.doFinal(bytes);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("AES-CTR is unavailable", e);
    }
  }

  /** Returns the first 128 bits of a derived key as an AES key. */
  public static SecretKeySpec toAesKey(byte[] key) {
    return new SecretKeySpec(key, 0, AES_KEY_BYTES, "AES");
  }
}
