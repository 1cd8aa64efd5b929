package org.treeplan.protocol.attendance;

import java.util.List;
import org.treeplan.protocol.run.TreeHealth;

/** The difference between the {@link AttendanceTable} with {@code baseRevision} and the next. */
public record AttendanceUpdate(int baseRevision, List<Change> changes, TreeHealth health) {
  /**
   * The new values of the agents at some roster indexes.
   *
   * @param version empty to keep each agent's software version
   */
  public record Change(
      AgentCondition condition, String version, int[] agents, Deviation deviation) {
    /** Creates a change of agents that follow their counted plans. */
    public Change(AgentCondition condition, String version, int[] agents) {
      this(condition, version, agents, Deviation.NONE);
    }
  }
}
