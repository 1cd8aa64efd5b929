package org.treeplan.protocol.ledger;

import java.util.BitSet;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import org.treeplan.protocol.attendance.AgentStatus;
import org.treeplan.protocol.attendance.RunAttendance;
import org.treeplan.protocol.message.Command;
import org.treeplan.protocol.run.RunSpec;
import org.treeplan.protocol.topology.RosterIndex;

/** The roster {@code indexes} of a run whose latest backups say that they wait. Mutable. */
record RevisedAgents(BitSet indexes) {
  /** The run has reported these agents already, or no amendment can count them. */
  private static final Set<AgentStatus> KNOWN_STATUSES =
      EnumSet.of(AgentStatus.WAITING, AgentStatus.INCOMPATIBLE, AgentStatus.FAULTY);

  void recordBackups(List<Command.Backup> backups, Supplier<RosterIndex> roster) {
    for (Command.Backup backup : backups) {
      int index =
          backup.isWaiting() || !indexes.isEmpty() ? roster.get().findIndex(backup.agent()) : -1;
      if (index >= 0) {
        indexes.set(index, backup.isWaiting());
      }
    }
  }

  /** Counts, by zone, the agents that have begun to wait since {@code recorded}. */
  int[] countByZone(RunSpec spec, RunAttendance recorded) {
    int[] counts = new int[spec.getGrid().getZoneCount()];
    indexes.stream()
        .filter(index -> !KNOWN_STATUSES.contains(recorded.getStatus(index)))
        .forEach(index -> counts[spec.getZone(index)]++);
    return counts;
  }
}
