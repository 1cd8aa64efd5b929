package org.treeplan.protocol.host;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import org.treeplan.protocol.member.ServedPlan;

/** Keeps on a host's disk what it needs while the ledger is unreachable. */
public interface RoundStore {
  /** Applies {@code update} to the ISO {@code date}, after all earlier updates. Does not block. */
  void updateRounds(String date, UnaryOperator<KnownRounds> update);

  /**
   * Returns the rounds of the ISO {@code date}. May read from disk, and throws a {@code
   * RefusedException} if that fails.
   */
  KnownRounds getRounds(String date);

  /** Returns the ISO dates that have rounds. May fail like {@link #getRounds}. */
  List<String> listDates();

  /**
   * Returns what {@code agent} was last told for {@code date}. May fail like {@link #getRounds}.
   */
  default ServedPlan getServedPlan(int agent, String date) {
    return ServedPlan.NONE;
  }

  /** Runs {@code reader} on any thread, after all earlier updates. Does not block. */
  default CompletableFuture<?> runAfterUpdates(Runnable reader) {
    return CompletableFuture.runAsync(reader, Runnable::run);
  }

  /** Does not block. */
  void storeEnrolledKeys(EnrolledKeys keys);

  EnrolledKeys readEnrolledKeys();

  /** Stores whether the gateways refuse this host as revoked. Does not block. */
  default void storeRevocation(boolean isRevoked) {}

  default boolean readRevocation() {
    return false;
  }
}
