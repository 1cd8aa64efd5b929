package org.treeplan.protocol.attendance;

import java.util.BitSet;
import java.util.List;
import org.treeplan.protocol.run.RunGrid;
import org.treeplan.protocol.token.TokenTable;
import org.treeplan.protocol.topology.Roster;
import org.treeplan.protocol.topology.RosterIndex;

/**
 * Who takes part in a run at one point of the log. Agents are named by roster index. Immutable, so
 * it is read without the ledger's lock. It exposes no token.
 */
@SuppressWarnings("EnumOrdinal")
public final class RunAttendance {
  private final RosterIndex roster;
  private final AttendanceTable table;
  private final BitSet joinedAgents;
  private final long finalizedAtMillis;
  private final int[] conditionCounts = new int[2 * AgentCondition.values().length];
  private final int[] statusCounts = new int[AgentStatus.values().length];
  private boolean hasDeviations;

  /** {@code finalizedAtMillis} is 0 for an unfinished run. */
  public RunAttendance(
      Roster roster, AttendanceTable table, TokenTable tokens, long finalizedAtMillis) {
    this.roster = new RosterIndex(roster, Integer.MAX_VALUE);
    this.table = table;
    this.finalizedAtMillis = finalizedAtMillis;
    joinedAgents = tokens.selectJoined();
    for (int agent = 0; agent < getSize(); agent++) {
      conditionCounts[getCountIndex(getCondition(agent), tokens.isJoined(agent))]++;
      statusCounts[getStatus(agent).ordinal()]++;
      hasDeviations |= getDeviation(agent) != Deviation.NONE;
    }
    if (table.counts().isPresent()) {
      AttendanceCounts stored = table.counts().get();
      System.arraycopy(
          stored.conditionCounts(), 0, conditionCounts, 0, stored.conditionCounts().length);
      System.arraycopy(stored.statusCounts(), 0, statusCounts, 0, stored.statusCounts().length);
    }
  }

  private static int getCountIndex(AgentCondition condition, boolean isJoined) {
    return 2 * condition.ordinal() + (isJoined ? 1 : 0);
  }

  public AttendanceCounts createCounts(RunGrid grid) {
    return new AttendanceCounts(conditionCounts, statusCounts, countWaitingAgents(grid));
  }

  /** Returns the roster size, or 0 if the run is abandoned or past retention. */
  public int getSize() {
    return roster.getSize();
  }

  /** Returns whether a coordinator has recorded any observation. */
  public boolean hasReport() {
    return table.revision() > 0;
  }

  public int getAgentNumber(int agent) {
    return roster.getAgentNumber(agent);
  }

  public int getHost(int agent) {
    return roster.getHost(agent);
  }

  /** Returns whether the latest round counts {@code agent} at one of its plans. */
  public boolean isJoined(int agent) {
    return joinedAgents.get(agent);
  }

  public AgentCondition getCondition(int agent) {
    return table.getCondition(agent);
  }

  /**
   * Returns how the agent deviates from the latest round. One that refuses the run has a status of
   * its own.
   */
  public Deviation getDeviation(int agent) {
    AgentCondition condition = getCondition(agent);
    if (condition == AgentCondition.HAS_PLANS && !isJoined(agent)) {
      return Deviation.COUNTABLE;
    }
    return condition.isRefusing() ? Deviation.NONE : table.getDeviation(agent);
  }

  /** A committed token outranks the coordinator's report, which can be older. */
  public AgentStatus getStatus(int agent) {
    boolean isJoined = isJoined(agent);
    AgentStatus status =
        switch (getCondition(agent)) {
          case UNREPORTED -> isJoined ? AgentStatus.SELECTED : AgentStatus.OFFLINE;
          case UNREACHABLE, UNREACHABLE_WITH_REVISION -> AgentStatus.OFFLINE;
          case HAS_PLANS, HAS_REVISION -> AgentStatus.SELECTED;
          case NO_PLANS -> isJoined ? AgentStatus.SELECTED : AgentStatus.NO_PLANS;
          case LOST_PLANS -> AgentStatus.NO_PLANS;
          case TOO_FEW_ENROLLED -> AgentStatus.WAITING;
          case FAULTY -> AgentStatus.FAULTY;
          case REFUSING, WRONG_WIRE_VERSION -> AgentStatus.INCOMPATIBLE;
        };
    return status.needsRepair() || getDeviation(agent) == Deviation.NONE
        ? status
        : AgentStatus.WAITING;
  }

  /** Returns the software version of the agent's host, or an empty string. */
  public String getVersion(int agent) {
    return table.getVersion(agent);
  }

  /** Returns the epoch second of the last contact in this run or an earlier one, or 0. */
  public long getLastSeenSeconds(int agent, long nowMillis) {
    return getCondition(agent).isUnreachable()
            || (getCondition(agent) == AgentCondition.UNREPORTED && !isJoined(agent))
        ? table.getLastSeenSeconds(agent)
        : (finalizedAtMillis > 0 ? finalizedAtMillis : nowMillis) / 1000;
  }

  public int countAgents(AgentCondition condition, boolean isJoined) {
    return conditionCounts[getCountIndex(condition, isJoined)];
  }

  public int countAgents(AgentCondition condition) {
    return countAgents(condition, false) + countAgents(condition, true);
  }

  public int countAgents(AgentStatus status) {
    return statusCounts[status.ordinal()];
  }

  /** Counts the joined agents that are disconnected or silent; none before the first report. */
  public int countUnreachableAgents() {
    return hasReport() || finalizedAtMillis > 0
        ? countAgents(AgentCondition.UNREACHABLE, true)
            + countAgents(AgentCondition.UNREACHABLE_WITH_REVISION, true)
        : 0;
  }

  /** Counts, by zone of {@code grid}, the agents with a deviation, whatever their status. */
  public int[] countWaitingAgents(RunGrid grid) {
    int[] zoneCounts = new int[grid.grid().getZoneCount()];
    for (int agent = 0; agent < getSize() && hasDeviations; agent++) {
      if (getDeviation(agent) != Deviation.NONE) {
        zoneCounts[grid.getZone(agent)]++;
      }
    }
    return table.counts().map(stored -> stored.zoneWaitingCounts().clone()).orElse(zoneCounts);
  }

  /**
   * Counts the leading runs of {@code newestFirst} that have the agent but not its plans. An
   * unfinished run can still count the plans that an agent has reported.
   */
  public static int countMissedRuns(List<RunAttendance> newestFirst, int agentNumber) {
    int count = 0;
    for (RunAttendance run : newestFirst) {
      int agent = run.findIndex(agentNumber);
      if (agent < 0 || run.isJoined(agent) || run.hasPendingPlans(agent)) {
        break;
      }
      count++;
    }
    return count;
  }

  private boolean hasPendingPlans(int agent) {
    return finalizedAtMillis == 0 && getCondition(agent) == AgentCondition.HAS_PLANS;
  }

  int findIndex(int agentNumber) {
    return roster.findIndex(agentNumber);
  }
}
