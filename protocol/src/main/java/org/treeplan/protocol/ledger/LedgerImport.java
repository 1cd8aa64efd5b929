package org.treeplan.protocol.ledger;

import static org.treeplan.protocol.message.Command.StoreBackups.DEVICES;
import static org.treeplan.protocol.message.Command.StoreBackups.NO_RUN;

import java.io.ByteArrayInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.treeplan.protocol.message.Command;
import org.treeplan.protocol.registry.Registry;
import org.treeplan.protocol.run.RunState;

/** Fills a {@link LedgerState} with the blocks of an earlier format, whose fields are a subset. */
public final class LedgerImport {
  /**
   * {@code snapshot} is an encoded {@link RunRecord.Snapshot}, which lacks {@code totalCapWatts}.
   */
  public record Run(byte[] snapshot, long[] totalCapWatts, Stream<List<Command.Backup>> backups) {}

  private LedgerImport() {}

  /**
   * Replaces the content of {@code state}. {@code encodedHead} includes the head's tables.
   *
   * <p>Every earlier backup has its home's devices, so that of the newest run, or else the expired
   * one, also becomes the backup of the devices. Its host replaces it at the first connection.
   */
  public static void importState(
      LedgerState state,
      byte[] encodedHead,
      Stream<List<Command.Backup>> expiredBackups,
      Stream<Run> runs) {
    LedgerFormat.Head head = decodeHead(encodedHead);
    Registry registry = new Registry(head.registry());
    BackupCatalog backups = state.createBackupCatalog();
    expiredBackups.forEachOrdered(block -> backups.importBackups(DEVICES, NO_RUN, block));
    RunPager pager = state.createPager();
    List<RunRecord> records = new ArrayList<>();
    runs.forEachOrdered(
        run -> {
          var record = new RunRecord(LedgerFormat.decodeRun(run.snapshot()), registry, pager);
          record.setTotalCaps(run.totalCapWatts());
          run.backups()
              .forEachOrdered(
                  block -> {
                    backups.importBackups(
                        record.getRequest().date(), record.getSpec().key(), block);
                    backups.importBackups(DEVICES, NO_RUN, block);
                  });
          records.add(record);
        });
    // Earlier releases had conditional first runs. No home follows one that has no round.
    records.stream()
        .filter(run -> run.isWithheld() && run.getState() == RunState.JOINING)
        .forEach(RunRecord::cancelRun);
    state.replaceContent(new LedgerFormat.Loaded(head, registry, backups, pager, records));
  }

  private static LedgerFormat.Head decodeHead(byte[] bytes) {
    try {
      return LedgerFormat.readHead(new DataInputStream(new ByteArrayInputStream(bytes)));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
