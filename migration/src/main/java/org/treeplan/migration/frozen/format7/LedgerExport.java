package org.treeplan.migration.frozen.format7;

import java.io.ByteArrayOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Hands out a state in parts, and releases each, so that the heap need not hold it twice. */
public final class LedgerExport {
  /**
   * One run.
   *
   * @param snapshot an encoded {@link RunRecord.Snapshot}
   * @param backups in blocks; the stream deletes the table at its end
   */
  public record Run(
      RunRequest request, boolean isFinal, byte[] snapshot, Stream<List<Command.Backup>> backups) {}

  private static final int BACKUP_BLOCK_SIZE = 1024;

  private final LedgerFormat.Head head;
  private final BackupTable expiredBackups;
  private final Queue<RunRecord> runs;

  /** Takes the content of {@code state}, which must not be used afterwards. */
  public LedgerExport(LedgerState state) {
    LedgerFormat.Loaded content = state.takeContent();
    head = content.head();
    expiredBackups = content.expiredBackups();
    runs = new ArrayDeque<>(content.runs());
  }

  /** Returns the head and its tables, as a snapshot has them. */
  public byte[] encodeHead() {
    var bytes = new ByteArrayOutputStream();
    try {
      LedgerFormat.writeHead(new DataOutputStream(bytes), head);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return bytes.toByteArray();
  }

  /** Returns the newest backup of each home that has none in a current result. */
  public Stream<List<Command.Backup>> takeExpiredBackups() {
    return takeBackups(expiredBackups);
  }

  /** Returns the runs in the order of opening. */
  public Stream<Run> takeRuns() {
    return Stream.generate(runs::remove)
        .limit(runs.size())
        .map(
            run ->
                new Run(
                    run.getRequest(),
                    run.getPhase() == RunPhase.FINAL,
                    LedgerFormat.encodeRun(run.createSnapshot()),
                    takeBackups(run.getBackupTable())));
  }

  private static Stream<List<Command.Backup>> takeBackups(BackupTable table) {
    int[] agents = table.streamAgents().toArray();
    return IntStream.iterate(0, first -> first < agents.length, first -> first + BACKUP_BLOCK_SIZE)
        .mapToObj(
            first -> {
              int end = Math.min(agents.length, first + BACKUP_BLOCK_SIZE);
              List<Command.Backup> block = table.getBackups(Arrays.copyOfRange(agents, first, end));
              if (end == agents.length) {
                table.clear();
              }
              return block;
            });
  }
}
