package org.treeplan.protocol.host;

import java.util.function.UnaryOperator;

/** Keeps on a host's disk what it needs while the ledger is unreachable. */
public interface RoundStore {
  /** Applies {@code update} to the ISO {@code date}, after all earlier updates. Does not block. */
  void updateRounds(String date, UnaryOperator<KnownRounds> update);

  /** Returns the rounds of the ISO {@code date}. May read from disk. */
  KnownRounds getRounds(String date);

  /** Does not block. */
  void storeEnrolledKeys(EnrolledKeys keys);

  EnrolledKeys readEnrolledKeys();
}
