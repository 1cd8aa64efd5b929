package org.treeplan.migration.frozen.ledger;

import java.util.BitSet;
import org.treeplan.migration.frozen.run.Roster;
import org.treeplan.migration.frozen.run.RosterIndex;
import org.treeplan.migration.frozen.run.RunGrid;
import org.treeplan.migration.frozen.run.TokenTable;

/**
 * Who takes part in a run at one point of the log. Agents are named by roster index. Immutable, so
 * it is read without the ledger's lock. It exposes no token.
 */
@SuppressWarnings("EnumOrdinal")
public final class RunAttendance {
  private final RosterIndex roster;
  private final AttendanceTable table;
  private final BitSet joinedAgents = new BitSet();
  private final BitSet shiftedProfiles = new BitSet();
  private final BitSet offsetAgents = new BitSet();
  private final long finalizedAtMillis;
  private final int[] conditionCounts = new int[2 * AgentCondition.values().length];
  private final int[] statusCounts = new int[AgentStatus.values().length];

  /** {@code finalizedAtMillis} is 0 for an unfinished run. */
  public RunAttendance(
      Roster roster, AttendanceTable table, TokenTable tokens, long finalizedAtMillis) {
    this.roster = new RosterIndex(roster, Integer.MAX_VALUE);
    this.table = table;
    this.finalizedAtMillis = finalizedAtMillis;
    for (int agent = 0; agent < getSize(); agent++) {
      joinedAgents.set(agent, tokens.isJoined(agent));
      shiftedProfiles.set(agent, isJoined(agent) && !tokens.get(agent).isAnchored());
      offsetAgents.set(
          agent,
          getStatus(agent) == AgentStatus.WAITING
              && getCondition(agent) != AgentCondition.TOO_FEW_ENROLLED);
      statusCounts[getStatus(agent).ordinal()]++;
      conditionCounts[getCountIndex(getCondition(agent), isJoined(agent))]++;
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
    return new AttendanceCounts(conditionCounts, statusCounts, countOffsets(grid));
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
    AgentStatus counted = shiftedProfiles.get(agent) ? AgentStatus.WAITING : AgentStatus.SELECTED;
    return switch (getCondition(agent)) {
      case UNREPORTED -> isJoined(agent) ? counted : AgentStatus.OFFLINE;
      case UNREACHABLE -> shiftedProfiles.get(agent) ? counted : AgentStatus.OFFLINE;
      case HAS_PLANS -> isJoined(agent) ? counted : AgentStatus.WAITING;
      case NO_PLANS -> isJoined(agent) ? counted : AgentStatus.NO_PLANS;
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

  public int countAgents(AgentStatus status) {
    return statusCounts[status.ordinal()];
  }

  /** Counts, by zone of {@code grid}, the agents whose latest plans the tokens do not name. */
  public int[] countOffsets(RunGrid grid) {
    int[] zoneCounts = new int[grid.grid().getZoneCount()];
    offsetAgents.stream().forEach(agent -> zoneCounts[grid.getZone(agent)]++);
    return table.counts().map(stored -> stored.zoneOffsetCounts().clone()).orElse(zoneCounts);
  }

  int findIndex(int agentNumber) {
    return roster.findIndex(agentNumber);
  }
}
