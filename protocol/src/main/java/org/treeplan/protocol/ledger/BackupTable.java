package org.treeplan.protocol.ledger;

import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.treeplan.protocol.message.Command;
import org.treeplan.protocol.runtime.ReplicatedLog;

/** Encrypted backups by agent number, in shards outside the heap. Not thread-safe. */
final class BackupTable {
  private final Supplier<AppendBuffer> bufferFactory;
  private final List<BackupShard> shards = new ArrayList<>();

  BackupTable(Supplier<AppendBuffer> bufferFactory) {
    this.bufferFactory = bufferFactory;
  }

  /** Stores {@code backups}, each of which replaces its agent's earlier one. */
  void addBackups(long run, List<Command.Backup> backups) {
    backups.stream()
        .collect(Collectors.groupingBy(backup -> backup.agent() / BackupShard.AGENT_COUNT))
        .forEach(
            (index, added) -> {
              while (shards.size() <= index) {
                shards.add(new BackupShard(bufferFactory));
              }
              shards.set(index, shards.get(index).addBackups(run, added));
            });
  }

  void deleteBackups(IntPredicate isDeleted) {
    addBackups(
        Command.StoreBackups.NO_RUN,
        IntStream.range(0, shards.size() * BackupShard.AGENT_COUNT)
            .filter(agent -> hasBackup(agent) && isDeleted.test(agent))
            .mapToObj(agent -> new Command.Backup(agent, 0, new byte[0]))
            .toList());
  }

  long getLiveByteCount() {
    return shards.stream().mapToLong(BackupShard::getLiveByteCount).sum();
  }

  boolean hasBackup(int agent) {
    int index = agent / BackupShard.AGENT_COUNT;
    return index < shards.size() && shards.get(index).hasBackup(agent);
  }

  /** Returns -1 without a backup. */
  long getNumber(int agent) {
    return hasBackup(agent) ? getShard(agent).getNumber(agent) : -1;
  }

  /** Returns the key of the run whose plan the backup of {@code agent} has. */
  long getRun(int agent) {
    return hasBackup(agent) ? getShard(agent).getRun(agent) : Command.StoreBackups.NO_RUN;
  }

  private BackupShard getShard(int agent) {
    return shards.get(agent / BackupShard.AGENT_COUNT);
  }

  /** Returns the stored backups of {@code agents}. */
  List<Command.Backup> getBackups(int[] agents) {
    return Arrays.stream(agents)
        .distinct()
        .filter(this::hasBackup)
        .mapToObj(agent -> getShard(agent).getBackup(agent))
        .toList();
  }

  /** See {@link BackupShard#captureRecords}. */
  ReplicatedLog.Snapshot captureBlocks() {
    List<ReplicatedLog.Snapshot> captures =
        shards.stream().map(BackupShard::captureRecords).toList();
    return output -> {
      new DataOutputStream(output).writeInt(captures.size());
      for (ReplicatedLog.Snapshot capture : captures) {
        capture.writeTo(output);
      }
    };
  }

  void readBlocks(DataInputStream input) throws IOException {
    for (int remaining = input.readInt(); remaining > 0; remaining--) {
      shards.add(BackupShard.read(input, bufferFactory));
    }
  }

  void clear() {
    shards.forEach(BackupShard::close);
    shards.clear();
  }
}
