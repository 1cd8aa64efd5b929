package org.treeplan.testkit.benchmark;

import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.treeplan.node.ledgerapi.RunView;

/** The faults of one run. */
interface FaultSchedule {
  FaultSchedule NONE = new FaultSchedule() {};

  /** Returns a schedule that calls each of {@code schedules} in turn. */
  static FaultSchedule combine(List<FaultSchedule> schedules) {
    return new FaultSchedule() {
      @Override
      public void injectInitialFaults() throws IOException, InterruptedException {
        for (FaultSchedule schedule : schedules) {
          schedule.injectInitialFaults();
        }
      }

      @Override
      public void injectJoiningFaults(RunView status) throws IOException, InterruptedException {
        for (FaultSchedule schedule : schedules) {
          schedule.injectJoiningFaults(status);
        }
      }

      @Override
      public void injectDueFaults(RunView status) throws IOException, InterruptedException {
        for (FaultSchedule schedule : schedules) {
          schedule.injectDueFaults(status);
        }
      }

      @Override
      public void clearFaults() throws IOException, InterruptedException {
        for (FaultSchedule schedule : schedules) {
          schedule.clearFaults();
        }
      }

      @Override
      public Set<String> getOfflineAgentIds() {
        return schedules.stream()
            .flatMap(schedule -> schedule.getOfflineAgentIds().stream())
            .collect(Collectors.toSet());
      }
    };
  }

  /** Called before the run opens. */
  default void injectInitialFaults() throws IOException, InterruptedException {}

  /** Called with each polled status before round 0. */
  default void injectJoiningFaults(RunView status) throws IOException, InterruptedException {}

  /** Called with each polled status while the run is optimizing. */
  default void injectDueFaults(RunView status) throws IOException, InterruptedException {}

  /** Called when the run is final, so that every agent can answer. */
  default void clearFaults() throws IOException, InterruptedException {}

  /** Returns the agents that this schedule has taken offline for the rest of the run. */
  default Set<String> getOfflineAgentIds() {
    return Set.of();
  }
}
