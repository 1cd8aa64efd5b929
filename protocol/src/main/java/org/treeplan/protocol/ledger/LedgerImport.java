package org.treeplan.protocol.ledger;

import java.io.ByteArrayInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.treeplan.protocol.message.Command;
import org.treeplan.protocol.registry.Registry;

/** Fills a {@link LedgerState} with the blocks of an earlier format, whose fields are a subset. */
public final class LedgerImport {
  /** {@code snapshot} is an encoded {@link RunRecord.Snapshot}. */
  public record Run(byte[] snapshot, Stream<List<Command.Backup>> backups) {}

  private LedgerImport() {}

  /** Replaces the content of {@code state}. {@code encodedHead} includes the head's tables. */
  public static void importState(
      LedgerState state,
      byte[] encodedHead,
      Stream<List<Command.Backup>> expiredBackups,
      Stream<Run> runs) {
    LedgerFormat.Head head = decodeHead(encodedHead);
    Registry registry = new Registry(head.registry());
    BackupTable expired = state.createBackupTable();
    expiredBackups.forEachOrdered(expired::addBackups);
    List<RunRecord> records = new ArrayList<>();
    runs.forEachOrdered(
        run -> {
          BackupTable backups = state.createBackupTable();
          run.backups().forEachOrdered(backups::addBackups);
          records.add(new RunRecord(LedgerFormat.decodeRun(run.snapshot()), backups, registry));
        });
    state.replaceContent(new LedgerFormat.Loaded(head, registry, expired, records));
  }

  private static LedgerFormat.Head decodeHead(byte[] bytes) {
    try {
      return LedgerFormat.readHead(new DataInputStream(new ByteArrayInputStream(bytes)));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
