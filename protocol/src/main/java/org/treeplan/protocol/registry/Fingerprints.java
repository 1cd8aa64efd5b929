package org.treeplan.protocol.registry;

import java.nio.charset.StandardCharsets;
import java.util.HexFormat;
import org.bouncycastle.crypto.digests.SHA256Digest;

/** Hexadecimal SHA-256 digests, under which the registry stores TLS keys and random tokens. */
public final class Fingerprints {
  private Fingerprints() {}

  public static String hashBytes(byte[] bytes) {
    SHA256Digest digest = new SHA256Digest();
    digest.update(bytes, 0, bytes.length);
    byte[] hash = new byte[digest.getDigestSize()];
    digest.doFinal(hash, 0);
    return HexFormat.of().formatHex(hash);
  }

  public static String hashToken(String token) {
    return hashBytes(token.getBytes(StandardCharsets.UTF_8));
  }
}
