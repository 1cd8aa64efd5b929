package org.treeplan.protocol.attendance;

import java.util.stream.Stream;

/**
 * The agents of a delivery run that it does not count at their latest readings. Each is in one
 * count.
 *
 * @param waitingCount those whose readings are left out for privacy, or because they have lost the
 *     load at which they are counted
 * @param unreachedCount those without a valid answer
 */
public record DeliveryCounts(int waitingCount, int withoutReadingsCount, int unreachedCount) {
  public static final DeliveryCounts NONE = new DeliveryCounts(0, 0, 0);

  public static DeliveryCounts create(RunAttendance run) {
    return new DeliveryCounts(
        run.countAgents(AgentStatus.WAITING)
            + sumCounts(run, AgentCondition.LOST_PLANS, AgentCondition.REFUSING),
        sumCounts(run, AgentCondition.NO_PLANS),
        sumCounts(
            run,
            AgentCondition.UNREPORTED,
            AgentCondition.UNREACHABLE,
            AgentCondition.FAULTY,
            AgentCondition.WRONG_WIRE_VERSION));
  }

  private static int sumCounts(RunAttendance run, AgentCondition... conditions) {
    return Stream.of(conditions).mapToInt(run::countAgents).sum();
  }
}
