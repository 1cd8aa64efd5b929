package org.treeplan.protocol.ledger;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import org.treeplan.protocol.message.Command;

/**
 * The newest backup of each home that has none in a current result. A home whose disk is lost
 * during a long outage gets its devices back from it.
 *
 * @param table has the backups that retention has taken from their runs
 */
record ExpiredBackups(BackupTable table) {
  /**
   * Empties the tables of the expired {@code results}, and keeps the backups without a successor.
   */
  void adoptBackups(List<RunRecord> results, long nowMillis) {
    for (BackupTable expired : listExpiredTables(results, nowMillis)) {
      table.inheritBackups(expired, createCurrentFilter(results, nowMillis));
    }
  }

  /** Also reads the {@code results} that have expired since retention was last applied. */
  List<Command.Backup> findBackups(int[] agents, List<RunRecord> results, long nowMillis) {
    List<BackupTable> tables = new ArrayList<>(List.of(table));
    tables.addAll(listExpiredTables(results, nowMillis));
    return Arrays.stream(agents)
        .distinct()
        .filter(createCurrentFilter(results, nowMillis).negate())
        .boxed()
        .flatMap(
            agent ->
                tables.stream()
                    .filter(source -> source.hasBackup(agent))
                    .limit(1)
                    .flatMap(source -> source.getBackups(new int[] {agent}).stream()))
        .toList();
  }

  /** {@code results} and the returned tables have the latest date first. */
  private static List<BackupTable> listExpiredTables(List<RunRecord> results, long nowMillis) {
    return results.stream()
        .filter(run -> nowMillis >= run.getBackupExpiryMillis())
        .map(RunRecord::getBackupTable)
        .filter(expired -> expired.getLiveByteCount() > 0)
        .toList();
  }

  /** Selects the agents that have a backup in one of the {@code results} that has not expired. */
  private static IntPredicate createCurrentFilter(List<RunRecord> results, long nowMillis) {
    return results.stream()
        .filter(run -> nowMillis < run.getBackupExpiryMillis())
        .<IntPredicate>map(run -> run.getBackupTable()::hasBackup)
        .reduce(agent -> false, IntPredicate::or);
  }
}
