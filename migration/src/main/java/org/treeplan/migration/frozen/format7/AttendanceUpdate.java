package org.treeplan.migration.frozen.format7;

import java.util.List;

/** The difference between the {@link AttendanceTable} with {@code baseRevision} and the next. */
public record AttendanceUpdate(int baseRevision, List<Change> changes, TreeHealth health) {
  /**
   * The new values of the agents at some roster indexes.
   *
   * @param version empty to keep each agent's software version
   */
  public record Change(AgentCondition condition, String version, int[] agents) {}
}
