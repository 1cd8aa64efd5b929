package org.treeplan.node.enrollment;

import java.io.ByteArrayInputStream;
import java.nio.charset.StandardCharsets;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.util.Base64;
import java.util.List;
import java.util.OptionalInt;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.treeplan.node.config.Endpoint;

/**
 * All that a home needs to enroll. It contains the CA certificate, so the home authenticates the
 * ledger before it sends {@code secret}.
 *
 * @param proposedFloor the privacy floor that the operator proposes to the home
 */
public record EnrollmentToken(
    String secret, List<Endpoint> replicas, X509Certificate authority, OptionalInt proposedFloor) {
  public static final int DEFAULT_VALID_DAYS = 30;
  private static final String VERSION_PREFIX = "treeplan1";

  /** The suffix keeps a truncated token from proposing 3 instead of 32. */
  private static final Pattern FLOOR_FIELD = Pattern.compile("(\\d{1,9})movers");

  /**
   * Returns {@code treeplan1.<secret>.<replicas>.<CA>}, the last two in URL-safe Base64. A proposed
   * floor is a fifth field.
   */
  public String encode() {
    return createEncoder(replicas, authority, proposedFloor).apply(secret);
  }

  /** Returns {@link #encode} as a function of the secret. */
  public static UnaryOperator<String> createEncoder(
      List<Endpoint> replicas, X509Certificate authority, OptionalInt proposedFloor) {
    Base64.Encoder base64 = Base64.getUrlEncoder().withoutPadding();
    String addresses = replicas.stream().map(Endpoint::toString).collect(Collectors.joining(","));
    try {
      String suffix =
          base64.encodeToString(addresses.getBytes(StandardCharsets.UTF_8))
              + "."
              + base64.encodeToString(authority.getEncoded())
              + (proposedFloor.isPresent() ? "." + proposedFloor.getAsInt() + "movers" : "");
      return secret -> VERSION_PREFIX + "." + secret + "." + suffix;
    } catch (CertificateException e) {
      throw new IllegalStateException("the CA certificate cannot be encoded", e);
    }
  }

  /** Inverts {@link #encode}, ignoring the whitespace that mail clients insert. */
  public static EnrollmentToken parse(String text) {
    String problem =
        "the enrollment token is truncated or malformed; expected the complete text that starts with '"
            + VERSION_PREFIX
            + ".'";
    String[] fields = text.replaceAll("[\\h\\v\\p{Cf}]", "").split("\\.", -1);
    Matcher floor = FLOOR_FIELD.matcher(fields[fields.length - 1]);
    if (fields.length != (floor.matches() ? 5 : 4) || !fields[0].equals(VERSION_PREFIX)) {
      throw new IllegalArgumentException(problem);
    }
    try {
      Base64.Decoder base64 = Base64.getUrlDecoder();
      String addresses = new String(base64.decode(fields[2]), StandardCharsets.UTF_8);
      return new EnrollmentToken(
          fields[1],
          Stream.of(addresses.split(",", -1)).map(Endpoint::parse).toList(),
          (X509Certificate)
              CertificateFactory.getInstance("X.509")
                  .generateCertificate(new ByteArrayInputStream(base64.decode(fields[3]))),
          floor.matches() ? OptionalInt.of(Integer.parseInt(floor.group(1))) : OptionalInt.empty());
    } catch (IllegalArgumentException | CertificateException e) {
      throw new IllegalArgumentException(problem, e);
    }
  }

  /** Omits the secret. */
  @Override
  public String toString() {
    return "EnrollmentToken" + replicas;
  }
}
