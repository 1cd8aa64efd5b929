package org.treeplan.migration.frozen.format7;

import java.util.BitSet;
import java.util.List;
import java.util.function.Supplier;

/** The roster {@code indexes} of a run whose latest backups say that they wait. Mutable. */
record RevisedAgents(BitSet indexes) {

  void recordBackups(List<Command.Backup> backups, Supplier<RosterIndex> roster) {
    for (Command.Backup backup : backups) {
      int index =
          backup.isWaiting() || !indexes.isEmpty() ? roster.get().findIndex(backup.agent()) : -1;
      if (index >= 0) {
        indexes.set(index, backup.isWaiting());
      }
    }
  }
}
