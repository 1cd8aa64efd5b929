package org.treeplan.migration.frozen.format7;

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
import org.treeplan.protocol.ledger.AppendBuffer;
import org.treeplan.protocol.runtime.ReplicatedLog;

/** Encrypted backups by agent number, in shards outside the heap. Not thread-safe. */
final class BackupTable {
  private static final int COPIED_BACKUP_COUNT = 1024;

  private final Supplier<AppendBuffer> bufferFactory;
  private final List<BackupShard> shards = new ArrayList<>();

  BackupTable(Supplier<AppendBuffer> bufferFactory) {
    this.bufferFactory = bufferFactory;
  }

  /** Stores {@code backups}, each of which replaces its agent's earlier one. */
  void addBackups(List<Command.Backup> backups) {
    backups.stream()
        .collect(Collectors.groupingBy(backup -> backup.agent() / BackupShard.AGENT_COUNT))
        .forEach(
            (index, added) -> {
              while (shards.size() <= index) {
                shards.add(new BackupShard(bufferFactory));
              }
              shards.set(index, shards.get(index).addBackups(added));
            });
  }

  /**
   * Moves the backups of {@code base} here, except those of the agents that have one here or whose
   * number {@code isOutdated}. It changes the table that needs fewer writes.
   */
  void inheritBackups(BackupTable base, IntPredicate isOutdated) {
    int[] own = streamAgents().toArray();
    int[] inherited =
        base.streamAgents().filter(agent -> !hasBackup(agent) && !isOutdated.test(agent)).toArray();
    int[] outdated =
        base.streamAgents().filter(agent -> !hasBackup(agent) && isOutdated.test(agent)).toArray();
    if (inherited.length <= own.length + outdated.length) {
      copyBackups(base, inherited);
      base.clear();
      return;
    }
    base.deleteBackups(Arrays.stream(outdated));
    base.copyBackups(this, own);
    clear();
    shards.addAll(base.shards);
    base.shards.clear();
  }

  void deleteBackups(IntStream agents) {
    addBackups(
        agents
            .filter(this::hasBackup)
            .mapToObj(agent -> new Command.Backup(agent, new byte[0]))
            .toList());
  }

  IntStream streamAgents() {
    return IntStream.range(0, shards.size() * BackupShard.AGENT_COUNT).filter(this::hasBackup);
  }

  private void copyBackups(BackupTable source, int[] agents) {
    for (int first = 0; first < agents.length; first += COPIED_BACKUP_COUNT) {
      addBackups(
          source.getBackups(
              Arrays.copyOfRange(
                  agents, first, Math.min(agents.length, first + COPIED_BACKUP_COUNT))));
    }
  }

  long getLiveByteCount() {
    return shards.stream().mapToLong(BackupShard::getLiveByteCount).sum();
  }

  boolean hasBackup(int agent) {
    int index = agent / BackupShard.AGENT_COUNT;
    return index < shards.size() && shards.get(index).hasBackup(agent);
  }

  /** Returns the stored backups of {@code agents}. */
  List<Command.Backup> getBackups(int[] agents) {
    return Arrays.stream(agents)
        .distinct()
        .filter(this::hasBackup)
        .mapToObj(agent -> shards.get(agent / BackupShard.AGENT_COUNT).getBackup(agent))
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
