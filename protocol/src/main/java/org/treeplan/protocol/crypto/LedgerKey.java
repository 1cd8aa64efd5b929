package org.treeplan.protocol.crypto;

/** The secret key that all replicas share. */
public interface LedgerKey {
  byte[] sign(byte[] message);

  /** Returns 32 bytes that nobody else can predict, and that are equal at every replica. */
  byte[] deriveSeedShare(long run);

  /** Returns a name for an agent that is the same in every run, and that no home can resolve. */
  int derivePseudonym(int agentNumber);
}
