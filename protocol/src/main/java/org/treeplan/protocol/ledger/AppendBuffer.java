package org.treeplan.protocol.ledger;

/**
 * Append-only storage for bulk data that the log and the snapshot can rebuild, so it need not
 * survive the process. Thread-safe. Methods throw {@link java.io.UncheckedIOException}.
 */
public interface AppendBuffer extends AutoCloseable {
  void append(byte[] bytes);

  byte[] read(long offset, int length);

  /** Adds a reference to the one that the creator holds. */
  void retain();

  /** Removes a reference. Removing the last one releases the storage. */
  @Override
  void close();
}
