package org.treeplan.protocol.host;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;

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

  /** Runs {@code reader} on any thread, after all earlier updates. Does not block. */
  default CompletableFuture<?> runAfterUpdates(Runnable reader) {
    return CompletableFuture.runAsync(reader, Runnable::run);
  }

  /**
   * Completes, on any thread, once all earlier updates of the ISO {@code date} are on disk, and
   * fails if one could not be written. Does not block.
   */
  default CompletableFuture<?> syncRounds(String date) {
    return runAfterUpdates(() -> {});
  }

  /**
   * Returns whether the backup of {@code agent} for the ISO {@code date} may have a home state,
   * even if this disk has none. That of imported plans does not.
   */
  default boolean hasHomeState(int agent, String date) {
    return false;
  }

  /**
   * Returns what the backup of {@code agent} in the last {@code round} holds besides its counted
   * plan, or an empty array. May fail like {@link #getRounds}.
   */
  default byte[] exportHomeState(int agent, KnownRound round) {
    return new byte[0];
  }

  /**
   * Takes the {@code state} from the ledger's backup, which may be older or newer than the disk.
   * The result completes, on any thread, once {@link #exportHomeState} would include it.
   */
  default CompletableFuture<?> restoreHomeState(int agent, String date, byte[] state) {
    return CompletableFuture.completedFuture(date);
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
