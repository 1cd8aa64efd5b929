package org.treeplan.protocol.ledger;

import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.treeplan.protocol.message.Command;
import org.treeplan.protocol.message.Reply;
import org.treeplan.protocol.runtime.ReplicatedLog;

/**
 * The homes' encrypted backups: one per agent and date, and one per agent under {@link
 * Command.StoreBackups#DEVICES}. The highest number wins, so repeated and reordered commands change
 * nothing. Not thread-safe. See journal/2230-backups-without-runs.md.
 *
 * <pre>
 * snapshot: | table count | ISO date, {@link BackupTable} | ...
 * </pre>
 */
final class BackupCatalog {
  private final Supplier<AppendBuffer> bufferFactory;
  private final SortedMap<String, BackupTable> tablesByDate = new TreeMap<>();

  BackupCatalog(Supplier<AppendBuffer> bufferFactory) {
    this.bufferFactory = bufferFactory;
  }

  /**
   * Stores the backups of {@code command} that are newer than the stored ones, and returns them. A
   * stored one stays if the key of its run {@code isRetained}.
   */
  List<Command.Backup> storeBackups(Command.StoreBackups command, LongPredicate isRetained) {
    BackupTable table = openTable(command.date());
    Map<Integer, Command.Backup> newest = new LinkedHashMap<>();
    for (Command.Backup backup : command.backups()) {
      if (backup.ciphertext().length > 0
          && backup.number() > table.getNumber(backup.agent())
          && !isRetained.test(table.getRun(backup.agent()))) {
        newest.merge(
            backup.agent(),
            backup,
            (first, second) -> second.number() > first.number() ? second : first);
      }
    }
    List<Command.Backup> stored = List.copyOf(newest.values());
    table.addBackups(command.run(), stored);
    return stored;
  }

  /** Stores backups of an earlier format, which have no numbers. Each replaces its agent's. */
  void importBackups(String date, long run, List<Command.Backup> backups) {
    openTable(date).addBackups(run, backups);
  }

  List<Command.Backup> getBackups(String date, int[] agents) {
    return findTable(date).map(table -> table.getBackups(agents)).orElse(List.of());
  }

  /** Returns whether the latest backup of {@code agent} has its plan in the closed {@code run}. */
  boolean hasBackup(RunRecord run, int agent) {
    return findTable(run.getRequest().date())
        .filter(table -> table.getRun(agent) == run.getSpec().key())
        .isPresent();
  }

  Reply.BackupDates listDates(int[] agents) {
    return new Reply.BackupDates(
        tablesByDate.entrySet().stream()
            .filter(entry -> Arrays.stream(agents).anyMatch(entry.getValue()::hasBackup))
            .map(Map.Entry::getKey)
            .toList(),
        tablesByDate.values().stream()
            .flatMapToLong(table -> Arrays.stream(agents).mapToLong(table::getNumber))
            .reduce(0, Math::max));
  }

  boolean hasAgent(int agent) {
    return tablesByDate.values().stream().anyMatch(table -> table.hasBackup(agent));
  }

  boolean hasDate(String date) {
    return tablesByDate.containsKey(date);
  }

  void deleteDates(Predicate<String> isExpired) {
    for (String date : List.copyOf(tablesByDate.keySet())) {
      if (isExpired.test(date)) {
        openTable(date).clear();
        tablesByDate.remove(date);
      }
    }
  }

  void deleteAgents(IntPredicate isErased) {
    tablesByDate.values().forEach(table -> table.deleteBackups(isErased));
  }

  long getLiveByteCount() {
    return tablesByDate.values().stream().mapToLong(BackupTable::getLiveByteCount).sum();
  }

  /** See {@link BackupShard#captureRecords}. */
  ReplicatedLog.Snapshot captureTables() {
    SortedMap<String, ReplicatedLog.Snapshot> captures = new TreeMap<>();
    tablesByDate.forEach((date, table) -> captures.put(date, table.captureBlocks()));
    return stream -> {
      var output = new DataOutputStream(stream);
      output.writeInt(captures.size());
      for (var capture : captures.entrySet()) {
        output.writeUTF(capture.getKey());
        capture.getValue().writeTo(output);
      }
    };
  }

  void readTables(DataInputStream input) throws IOException {
    for (int remaining = input.readInt(); remaining > 0; remaining--) {
      openTable(input.readUTF()).readBlocks(input);
    }
  }

  void clear() {
    deleteDates(date -> true);
  }

  private Optional<BackupTable> findTable(String date) {
    return Optional.ofNullable(tablesByDate.get(date));
  }

  private BackupTable openTable(String date) {
    return tablesByDate.computeIfAbsent(date, unused -> new BackupTable(bufferFactory));
  }
}
