package org.treeplan.migration.frozen.format7;

import java.util.Optional;

/**
 * What the ledger knows of a host.
 *
 * @param address {@code host:port} of its transport; empty if the host only dials out
 * @param keyFingerprint identifies the only TLS key that may speak for the host; empty if revoked
 */
public record HostRecord(
    int number, String name, Optional<String> address, Optional<String> keyFingerprint) {

  public boolean isRevoked() {
    return keyFingerprint.isEmpty();
  }
}
