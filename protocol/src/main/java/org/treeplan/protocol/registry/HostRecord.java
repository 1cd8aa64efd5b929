package org.treeplan.protocol.registry;

import java.util.Optional;

/**
 * What the ledger knows of a host.
 *
 * @param address {@code host:port} of its transport; empty if the host only dials out
 * @param keyFingerprint identifies the only TLS key that may speak for the host; empty if revoked
 */
public record HostRecord(
    int number, String name, Optional<String> address, Optional<String> keyFingerprint) {
  /** Returns whether a certificate for the X.509-encoded {@code tlsPublicKey} is still valid. */
  public boolean acceptsKey(byte[] tlsPublicKey) {
    return keyFingerprint.equals(Optional.of(Fingerprints.hashBytes(tlsPublicKey)));
  }

  public boolean isRevoked() {
    return keyFingerprint.isEmpty();
  }
}
