package org.treeplan.protocol.attendance;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import org.treeplan.protocol.run.TreeHealth;
import org.treeplan.protocol.token.TokenTable;
import org.treeplan.protocol.topology.Roster;

/**
 * The replicated condition and deviation of each agent of a run, by roster index. Immutable. The
 * arrays are empty for a run that release 0.1.0 stored.
 *
 * @param lastSeenSeconds unsigned epoch seconds at which contact was lost; 0 if unknown
 * @param versionNumbers 1-based indexes into {@code versions}; 0 if unknown
 * @param deviations from the latest round, or from the amended result; never modified
 * @param counts present once the agents are discarded, unless all of them were selected
 */
public record AttendanceTable(
    int revision,
    byte[] conditions,
    int[] lastSeenSeconds,
    byte[] versionNumbers,
    List<String> versions,
    Optional<TreeHealth> health,
    Optional<AttendanceCounts> counts,
    Deviations deviations) {
  public static final AttendanceTable EMPTY =
      new AttendanceTable(
          0,
          new byte[0],
          new int[0],
          new byte[0],
          List.of(),
          Optional.empty(),
          Optional.empty(),
          new Deviations());

  private static final List<AgentCondition> CONDITIONS = List.of(AgentCondition.values());

  /** Returns the table of a new run, with the last contacts and versions of {@code previous}. */
  public static AttendanceTable inherit(Roster roster, RunAttendance previous, long nowMillis) {
    int[] indexes = roster.streamAgents().map(previous::findIndex).toArray();
    int[] lastSeenSeconds = new int[indexes.length];
    byte[] versionNumbers = new byte[indexes.length];
    List<String> versions = new ArrayList<>();
    for (int agent = 0; agent < indexes.length; agent++) {
      if (indexes[agent] >= 0) {
        lastSeenSeconds[agent] = (int) previous.getLastSeenSeconds(indexes[agent], nowMillis);
        versionNumbers[agent] = internVersion(versions, previous.getVersion(indexes[agent]));
      }
    }
    return new AttendanceTable(
        0,
        new byte[indexes.length],
        lastSeenSeconds,
        versionNumbers,
        versions,
        Optional.empty(),
        Optional.empty(),
        new Deviations());
  }

  /**
   * Returns the table of a new amendment that has inherited {@code tokens}. They prove no contact,
   * so their agents are unreachable until they answer.
   */
  public AttendanceTable withInheritedAgents(TokenTable tokens, Deviations inheritedDeviations) {
    byte[] inherited = new byte[tokens.getSize()];
    tokens.selectJoined().stream()
        .forEach(agent -> inherited[agent] = (byte) CONDITIONS.indexOf(AgentCondition.UNREACHABLE));
    return new AttendanceTable(
        revision,
        inherited,
        lastSeenSeconds,
        versionNumbers,
        versions,
        health,
        counts,
        inheritedDeviations);
  }

  /**
   * Returns the next revision, in which each agent that has one in {@code added} has that
   * deviation.
   */
  public AttendanceTable addDeviations(Deviations added) {
    if (added.agents().isEmpty()) {
      return this;
    }
    Deviations next = deviations.copy();
    added.agents().stream().forEach(agent -> next.set(agent, added.get(agent)));
    return new AttendanceTable(
        revision + 1, conditions, lastSeenSeconds, versionNumbers, versions, health, counts, next);
  }

  public AttendanceTable withCounts(AttendanceCounts finalCounts) {
    return new AttendanceTable(
        revision,
        conditions,
        lastSeenSeconds,
        versionNumbers,
        versions,
        health,
        Optional.of(finalCounts),
        deviations);
  }

  /** Returns the next revision, or this one if {@code update} has another base. */
  public AttendanceTable applyUpdate(AttendanceUpdate update, int agentCount, long nowMillis) {
    if (update.baseRevision() != revision) {
      return this;
    }
    if (update.changes().isEmpty() && conditions.length == agentCount) {
      return new AttendanceTable(
          revision + 1,
          conditions,
          lastSeenSeconds,
          versionNumbers,
          versions,
          Optional.of(update.health()),
          counts,
          deviations);
    }
    AttendanceTable next =
        new AttendanceTable(
            revision + 1,
            Arrays.copyOf(conditions, agentCount),
            Arrays.copyOf(lastSeenSeconds, agentCount),
            Arrays.copyOf(versionNumbers, agentCount),
            new ArrayList<>(versions),
            Optional.of(update.health()),
            counts,
            deviations.copy());
    update.changes().forEach(change -> next.applyChange(change, nowMillis));
    return next;
  }

  /**
   * Returns the table once a round counts {@code agents}. Its revision voids the earlier updates.
   */
  public AttendanceTable clearRevisions(BitSet agents) {
    if (agents.isEmpty()) {
      return this;
    }
    byte[] next = conditions.clone();
    agents.stream()
        .filter(agent -> agent < next.length)
        .forEach(
            agent ->
                next[agent] = (byte) CONDITIONS.indexOf(getCondition(agent).withoutRevision()));
    Deviations remaining = deviations.copy();
    agents.stream().forEach(agent -> remaining.set(agent, Deviation.NONE));
    return new AttendanceTable(
        revision + 1, next, lastSeenSeconds, versionNumbers, versions, health, counts, remaining);
  }

  public AgentCondition getCondition(int agent) {
    return agent < conditions.length
        ? CONDITIONS.get(conditions[agent])
        : AgentCondition.UNREPORTED;
  }

  public Deviation getDeviation(int agent) {
    AgentCondition condition = getCondition(agent);
    return condition == condition.withoutRevision() ? deviations.get(agent) : Deviation.COUNTABLE;
  }

  /** Returns the software version of the agent's host, or an empty string. */
  public String getVersion(int agent) {
    return agent < versionNumbers.length && versionNumbers[agent] > 0
        ? versions.get(versionNumbers[agent] - 1)
        : "";
  }

  public boolean canStoreVersion(String version) {
    return versions.size() < Byte.MAX_VALUE || versions.contains(version);
  }

  public TreeHealth getHealth() {
    return health.orElse(TreeHealth.UNKNOWN);
  }

  public long estimateBytes() {
    return (2L + Integer.BYTES) * conditions.length;
  }

  public AttendanceTable withoutAgents() {
    return new AttendanceTable(
        revision,
        new byte[0],
        new int[0],
        new byte[0],
        List.of(),
        health,
        counts,
        new Deviations());
  }

  long getLastSeenSeconds(int agent) {
    return agent < lastSeenSeconds.length ? Integer.toUnsignedLong(lastSeenSeconds[agent]) : 0;
  }

  private void applyChange(AttendanceUpdate.Change change, long nowMillis) {
    byte versionNumber = internVersion(versions, change.version());
    byte condition = (byte) CONDITIONS.indexOf(change.condition());
    for (int agent : change.agents()) {
      conditions[agent] = condition;
      deviations.set(agent, change.deviation());
      lastSeenSeconds[agent] = (int) (nowMillis / 1000);
      versionNumbers[agent] = versionNumber == 0 ? versionNumbers[agent] : versionNumber;
    }
  }

  private static byte internVersion(List<String> versions, String version) {
    if (!version.isEmpty() && versions.size() < Byte.MAX_VALUE && !versions.contains(version)) {
      versions.add(version);
    }
    return (byte) (versions.indexOf(version) + 1);
  }
}
