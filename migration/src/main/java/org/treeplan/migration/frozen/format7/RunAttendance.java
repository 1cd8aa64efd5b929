package org.treeplan.migration.frozen.format7;

import java.util.BitSet;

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

  /** {@code finalizedAtMillis} is 0 for an unfinished run. */
  public RunAttendance(
      Roster roster, AttendanceTable table, TokenTable tokens, long finalizedAtMillis) {
    this.roster = new RosterIndex(roster, Integer.MAX_VALUE);
    this.table = table;
    this.finalizedAtMillis = finalizedAtMillis;
    joinedAgents = tokens.selectJoined();
    for (int agent = 0; agent < getSize(); agent++) {
      conditionCounts[getCountIndex(getCondition(agent), tokens.isJoined(agent))]++;
    }
    for (AgentCondition condition : AgentCondition.values()) {
      statusCounts[getStatus(condition, false).ordinal()] += countAgents(condition, false);
      statusCounts[getStatus(condition, true).ordinal()] += countAgents(condition, true);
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

  /** Returns whether the latest round counts {@code agent} at one of its plans. */
  public boolean isJoined(int agent) {
    return joinedAgents.get(agent);
  }

  public AgentCondition getCondition(int agent) {
    return table.getCondition(agent);
  }

  /** A committed token outranks the coordinator's report, which can be older. */
  public AgentStatus getStatus(int agent) {
    return getStatus(getCondition(agent), isJoined(agent));
  }

  private static AgentStatus getStatus(AgentCondition condition, boolean isJoined) {
    return switch (condition) {
      case UNREPORTED -> isJoined ? AgentStatus.SELECTED : AgentStatus.OFFLINE;
      case UNREACHABLE -> AgentStatus.OFFLINE;
      case HAS_PLANS -> isJoined ? AgentStatus.SELECTED : AgentStatus.WAITING;
      case NO_PLANS -> isJoined ? AgentStatus.SELECTED : AgentStatus.NO_PLANS;
      case LOST_PLANS -> AgentStatus.NO_PLANS;
      case TOO_FEW_ENROLLED, HAS_REVISION, UNREACHABLE_WITH_REVISION -> AgentStatus.WAITING;
      case FAULTY -> AgentStatus.FAULTY;
      case REFUSING, WRONG_WIRE_VERSION -> AgentStatus.INCOMPATIBLE;
    };
  }

  /** Returns the software version of the agent's host, or an empty string. */
  public String getVersion(int agent) {
    return table.getVersion(agent);
  }

  /** Returns the epoch second of the last contact in this run or an earlier one, or 0. */
  public long getLastSeenSeconds(int agent, long nowMillis) {
    return getStatus(agent) == AgentStatus.OFFLINE || getCondition(agent).isUnreachable()
        ? table.getLastSeenSeconds(agent)
        : (finalizedAtMillis > 0 ? finalizedAtMillis : nowMillis) / 1000;
  }

  public int countAgents(AgentCondition condition, boolean isJoined) {
    return conditionCounts[getCountIndex(condition, isJoined)];
  }

  public int countAgents(AgentStatus status) {
    return statusCounts[status.ordinal()];
  }

  /** Counts, by zone of {@code grid}, the agents whose latest plans lack their counted plan. */
  public int[] countWaitingAgents(RunGrid grid) {
    int[] zoneCounts = new int[grid.grid().getZoneCount()];
    for (int agent = 0; agent < getSize() && countAgents(AgentStatus.WAITING) > 0; agent++) {
      if (getStatus(agent) == AgentStatus.WAITING
          && getCondition(agent) != AgentCondition.TOO_FEW_ENROLLED) {
        zoneCounts[grid.getZone(agent)]++;
      }
    }
    return table.counts().map(stored -> stored.zoneWaitingCounts().clone()).orElse(zoneCounts);
  }

  int findIndex(int agentNumber) {
    return roster.findIndex(agentNumber);
  }
}
