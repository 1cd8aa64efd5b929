package org.treeplan.protocol.registry;

import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;

/** Hexadecimal SHA-256 digests, under which the registry stores TLS keys and random tokens. */
public final class Fingerprints {
  private Fingerprints() {}

  public static String hashBytes(byte[] bytes) {
    try {
      return HexFormat.of().formatHex(MessageDigest.getInstance("SHA-256").digest(bytes));
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("SHA-256 is unavailable", e);
    }
  }

  public static String hashToken(String token) {
    return hashBytes(token.getBytes(StandardCharsets.UTF_8));
  }
}
