package org.treeplan.protocol.host;

import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import org.treeplan.protocol.message.Command;

/** Keeps on a host's disk what it needs while the ledger is unreachable. */
public interface RoundStore {
  /** What a backup holds for the ISO {@code date}, besides a counted plan. */
  record HomeState(String date, byte[] content) {}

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

  /** Returns the ISO dates for which this disk may have a home state. Reads no file. */
  default List<String> listHomeStateDates() {
    return List.of();
  }

  /**
   * Returns the home state of {@code agent}, or an empty array. May fail like {@link #getRounds}.
   *
   * @param date an ISO date, or {@link Command.StoreBackups#DEVICES}
   * @param result the last round of the date's newest closed run, which may not be in force yet
   */
  default byte[] exportHomeState(int agent, String date, Optional<KnownRound> result) {
    return new byte[0];
  }

  /**
   * Merges {@code states}, each of which may be older or newer than the disk, in one step and in
   * their order. The result has the dates that have failed. It completes, on any thread, once
   * {@link #exportHomeState} would include the others.
   */
  default CompletableFuture<Set<String>> restoreHomeStates(int agent, List<HomeState> states) {
    return CompletableFuture.completedFuture(Set.of());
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
