package org.treeplan.migration.frozen.format7;

import java.util.List;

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

  private boolean hasCurrentBackup(int agent) {
    return currentTables.stream().anyMatch(current -> current.hasBackup(agent));
  }
}
