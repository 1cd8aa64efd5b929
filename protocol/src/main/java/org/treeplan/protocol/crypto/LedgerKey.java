package org.treeplan.protocol.crypto;

/** The secret key that all replicas share. */
public interface LedgerKey {
  byte[] sign(byte[] message);

  /** Returns 32 bytes that nobody else can predict, and that are equal at every replica. */
  byte[] deriveSeedShare(long run);
}
