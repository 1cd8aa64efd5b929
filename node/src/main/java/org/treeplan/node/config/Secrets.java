package org.treeplan.node.config;

import java.nio.charset.StandardCharsets;
import java.security.SecureRandom;
import java.util.HexFormat;
import org.treeplan.protocol.crypto.Keys;
import org.treeplan.protocol.member.AgentIdentity;

/** Generates agent secrets and bearer tokens. Thread-safe. */
public final class Secrets {
  private static final int TOKEN_BYTES = 16;
  private static final SecureRandom RANDOM = new SecureRandom();

  private Secrets() {}

  public static byte[] generateAgentSecret() {
    return generateBytes(AgentIdentity.SECRET_BYTES);
  }

  public static String generateToken() {
    return HexFormat.of().formatHex(generateBytes(TOKEN_BYTES));
  }

  /** Returns a token like {@link #generateToken}, which {@code seed} and {@code name} determine. */
  public static String deriveToken(byte[] seed, String name) {
    return HexFormat.of()
        .formatHex(Keys.computeHmac(seed, name.getBytes(StandardCharsets.UTF_8)), 0, TOKEN_BYTES);
  }

  private static byte[] generateBytes(int length) {
    byte[] bytes = new byte[length];
    RANDOM.nextBytes(bytes);
    return bytes;
  }
}
