package org.treeplan.protocol.ledger;

import java.util.BitSet;
import org.treeplan.protocol.attendance.AttendanceTable;
import org.treeplan.protocol.attendance.Deviation;
import org.treeplan.protocol.attendance.Deviations;
import org.treeplan.protocol.attendance.RunAttendance;
import org.treeplan.protocol.attendance.Statement;
import org.treeplan.protocol.attendance.UpdateDemand;
import org.treeplan.protocol.run.RunSpec;

/**
 * The latest {@link Statement}s about a run's committed tokens, by roster index. They are newer
 * than the run's attendance, which polls write. Mutable. See journal/2350-waiting-table.md.
 *
 * @param statedAgents those with a statement, which may be {@link Deviation#NONE}
 * @param changedAgents those that have revised or reconnected since the run last polled them
 * @param nightAgents those that have revised their night in this run or in one that it amends
 */
record RevisedAgents(
    Deviations deviations, BitSet statedAgents, BitSet changedAgents, BitSet nightAgents) {
  RevisedAgents() {
    this(new Deviations(), new BitSet(), new BitSet(), new BitSet());
  }

  /** Converts the {@code agents} whose backups in ledger format 7 said that they wait. */
  static RevisedAgents convertAgents(BitSet agents) {
    return new RevisedAgents(
        new Deviations(agents, new BitSet()), (BitSet) agents.clone(), new BitSet(), new BitSet());
  }

  RevisedAgents copy() {
    return new RevisedAgents(
        deviations.copy(),
        (BitSet) statedAgents.clone(),
        (BitSet) changedAgents.clone(),
        (BitSet) nightAgents.clone());
  }

  /** Each home makes one statement when a run closes, so that one alone shows no change. */
  void recordStatement(int agent, Statement statement, AttendanceTable polled) {
    if (statedAgents.get(agent)
        || !polled.getCondition(agent).isInContact()
        || polled.getDeviation(agent) != statement.deviation()) {
      changedAgents.set(agent);
    }
    if (statement.hasRevisedNight()) {
      nightAgents.set(agent);
    }
    statedAgents.set(agent);
    deviations.set(agent, statement.deviation());
  }

  /** Forgets the statements of {@code agents}, whose tokens a round has replaced. */
  void clearStatements(BitSet agents) {
    deviations.agents().andNot(agents);
    deviations.uncountableAgents().andNot(agents);
    statedAgents.andNot(agents);
    changedAgents.andNot(agents);
  }

  /**
   * Passes the revised nights on to a new amendment's {@code inherited}.
   *
   * @param baseIndexes by roster index of the amendment, that in this run or -1
   * @return the deviations with which the amendment starts
   */
  Deviations copyTo(RevisedAgents inherited, int[] baseIndexes, RunAttendance polled) {
    var latest = new Deviations();
    for (int agent = 0; agent < baseIndexes.length; agent++) {
      if (baseIndexes[agent] >= 0) {
        latest.set(agent, getLatestDeviation(baseIndexes[agent], polled));
        inherited.nightAgents.set(agent, nightAgents.get(baseIndexes[agent]));
      }
    }
    return latest;
  }

  /** Counts, by zone, the agents that have begun to deviate since {@code polled}. */
  int[] countByZone(RunSpec spec, RunAttendance polled) {
    int[] counts = new int[spec.getGrid().getZoneCount()];
    deviations.agents().stream()
        .filter(agent -> polled.getDeviation(agent) == Deviation.NONE)
        .filter(agent -> getLatestDeviation(agent, polled) != Deviation.NONE)
        .forEach(agent -> counts[spec.getZone(agent)]++);
    return counts;
  }

  /**
   * Returns what an amendment of the run could count.
   *
   * @param wasInterrupted whether the run has reached its cutoff before its root committed a round;
   *     each statement then counts as a reconnection
   */
  UpdateDemand computeDemand(RunSpec spec, RunAttendance polled, boolean wasInterrupted) {
    BitSet changed = wasInterrupted ? statedAgents : changedAgents;
    boolean hasChangedAgents =
        statedAgents.stream().anyMatch(agent -> !polled.getCondition(agent).isInContact())
            || changedAgents.stream().anyMatch(agent -> !polled.getStatus(agent).needsRepair());
    var demand =
        new UpdateDemand(new int[spec.getGrid().getZoneCount()], new BitSet(), hasChangedAgents);
    for (int agent = 0; agent < polled.getSize(); agent++) {
      if (getLatestDeviation(agent, polled) == Deviation.COUNTABLE
          && !polled.getStatus(agent).needsRepair()) {
        demand.agentCounts()[spec.getZone(agent)]++;
        if (changed.get(agent)) {
          demand.changedZones().set(spec.getZone(agent));
        }
      }
    }
    return demand;
  }

  private Deviation getLatestDeviation(int agent, RunAttendance polled) {
    return statedAgents.get(agent) && !polled.getCondition(agent).isRefusing()
        ? deviations.get(agent)
        : polled.getDeviation(agent);
  }
}
