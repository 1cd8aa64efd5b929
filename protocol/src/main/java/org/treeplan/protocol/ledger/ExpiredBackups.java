package org.treeplan.protocol.ledger;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.treeplan.protocol.message.Command;

/**
 * The newest backup of each home that has none in a current result. A home whose disk is lost
 * during a long outage gets its devices back from it.
 *
 * @param table has the backups that retention has taken from their runs
 * @param currentTables belong to the runs that accept backups
 * @param expiredTables belong to the other runs, the newest first
 */
record ExpiredBackups(
    BackupTable table, List<BackupTable> currentTables, List<BackupTable> expiredTables) {
  /** Empties the expired tables, and keeps the backups without a successor. */
  void adoptBackups() {
    expiredTables.forEach(expired -> table.inheritBackups(expired, this::hasCurrentBackup));
  }

  List<Command.Backup> findBackups(int[] agents) {
    List<BackupTable> tables = new ArrayList<>(List.of(table));
    tables.addAll(expiredTables);
    return Arrays.stream(agents)
        .distinct()
        .filter(agent -> !hasCurrentBackup(agent))
        .boxed()
        .flatMap(
            agent ->
                tables.stream()
                    .filter(source -> source.hasBackup(agent))
                    .limit(1)
                    .flatMap(source -> source.getBackups(new int[] {agent}).stream()))
        .toList();
  }

  private boolean hasCurrentBackup(int agent) {
    return currentTables.stream().anyMatch(current -> current.hasBackup(agent));
  }
}
