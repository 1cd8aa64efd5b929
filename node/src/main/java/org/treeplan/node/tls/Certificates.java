package org.treeplan.node.tls;

import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PublicKey;
import java.security.cert.X509Certificate;
import java.security.spec.ECGenParameterSpec;
import java.security.spec.X509EncodedKeySpec;
import java.util.function.IntPredicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.security.auth.x500.X500Principal;
import org.treeplan.protocol.runtime.Peers;

/** The key type of cluster certificates, and how their subject encodes a peer number. */
public final class Certificates {
  public static final IntPredicate REPLICAS = Peers::isReplica;
  public static final IntPredicate ANY_PEER = peer -> true;

  private static final String SUBJECT_PREFIX = "CN=Treeplan peer ";
  private static final Pattern SUBJECT = Pattern.compile(SUBJECT_PREFIX + "(-?\\d+)");

  private Certificates() {}

  /** Returns the peer number of the replica with {@code replicaIndex}, counted from 0. */
  public static int getReplicaPeer(int replicaIndex) {
    return -1 - replicaIndex;
  }

  /** Generates an EC P-256 key pair. */
  public static KeyPair generateKeyPair() {
    try {
      KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
      generator.initialize(new ECGenParameterSpec("secp256r1"));
      return generator.generateKeyPair();
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("the JDK does not support EC P-256", e);
    }
  }

  /** Inverts {@link PublicKey#getEncoded}; throws IllegalArgumentException for other input. */
  public static PublicKey decodePublicKey(byte[] encoded) {
    try {
      return KeyFactory.getInstance("EC").generatePublic(new X509EncodedKeySpec(encoded));
    } catch (GeneralSecurityException e) {
      throw new IllegalArgumentException("the public key is not an X.509-encoded EC key", e);
    }
  }

  /** Returns the peer number; throws IllegalArgumentException if the subject has none. */
  public static int getPeer(X509Certificate certificate) {
    String subject = certificate.getSubjectX500Principal().getName();
    Matcher matcher = SUBJECT.matcher(subject);
    if (!matcher.matches()) {
      throw new IllegalArgumentException("certificate subject has no peer number: " + subject);
    }
    return Integer.parseInt(matcher.group(1));
  }

  static X500Principal createSubject(int peer) {
    return new X500Principal(SUBJECT_PREFIX + peer);
  }
}
