package org.treeplan.migration;

import java.io.IOException;
import java.io.InputStream;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.treeplan.migration.frozen.format7.Command;
import org.treeplan.migration.frozen.format7.LedgerFormat;
import org.treeplan.migration.frozen.format7.LedgerState;
import org.treeplan.migration.frozen.format7.Registry;
import org.treeplan.protocol.ledger.AppendBuffer;
import org.treeplan.protocol.runtime.ReplicatedLog;

/**
 * Applies the entries of ledger formats 3 to 7, each by the rules of its release. The first entry
 * of format 7 converts the state of the formats before it.
 */
final class FrozenLedger {
  private final LedgerState format7;
  private final Supplier<org.treeplan.migration.frozen.ledger.LedgerState> format6Factory;

  /** Null while there is no data of the formats 3 to 6, and after its conversion. */
  private org.treeplan.migration.frozen.ledger.@Nullable LedgerState format6;

  private boolean hasFormat7Data;

  /** Starts from the registry of {@code initial}, to which no entry has been applied. */
  FrozenLedger(
      org.treeplan.protocol.ledger.LedgerState initial, Supplier<AppendBuffer> bufferFactory) {
    Record registry = initial.readRegistry(stored -> stored.createSnapshot());
    int firstEnrolledHost = initial.getFirstEnrolledHost();
    format7 =
        new LedgerState(
            new Registry(RecordMapper.mapRecord(registry, Registry.Snapshot.class)),
            firstEnrolledHost,
            bufferFactory);
    format6Factory =
        () ->
            new org.treeplan.migration.frozen.ledger.LedgerState(
                RecordMapper.mapRecord(
                    registry, org.treeplan.migration.frozen.ledger.Registry.Snapshot.class),
                firstEnrolledHost,
                bufferFactory);
  }

  void applyEntry(byte[] entry, long leaderTimeMillis) {
    if (entry[0] == LedgerFormat.VERSION) {
      boolean isRestored =
          format6 != null && LedgerFormat.decodeCommand(entry) instanceof Command.MarkRestored;
      convertToFormat7(isRestored, leaderTimeMillis).apply(entry, leaderTimeMillis);
    } else if (!hasFormat7Data) {
      getFormat6State().apply(entry, leaderTimeMillis);
    }
  }

  /** {@code isRestored} says that the entry which needs the conversion follows a restore. */
  LedgerState convertToFormat7(boolean isRestored, long nowMillis) {
    if (format6 != null) {
      Format6Converter.convertState(format6, format7, isRestored, nowMillis);
      format6 = null;
    }
    hasFormat7Data = true;
    return format7;
  }

  ReplicatedLog.Snapshot captureSnapshot() {
    return format6 == null ? format7.captureSnapshot() : format6.captureSnapshot();
  }

  void readSnapshot(int version, InputStream input) throws IOException {
    clearBackups();
    format6 = null;
    hasFormat7Data = version == LedgerFormat.VERSION;
    if (hasFormat7Data) {
      format7.readSnapshot(input);
    } else {
      getFormat6State().readSnapshot(input);
    }
  }

  void clearBackups() {
    format7.clearBackups();
    if (format6 != null) {
      format6.clearBackups();
    }
  }

  private org.treeplan.migration.frozen.ledger.LedgerState getFormat6State() {
    if (format6 == null) {
      format6 = format6Factory.get();
    }
    return format6;
  }
}
