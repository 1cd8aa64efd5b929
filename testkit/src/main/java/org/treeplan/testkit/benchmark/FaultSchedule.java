package org.treeplan.testkit.benchmark;

import java.io.IOException;
import java.util.Set;
import org.treeplan.node.ledgerapi.RunView;

/** The faults of one run. */
interface FaultSchedule {
  FaultSchedule NONE = new FaultSchedule() {};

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
