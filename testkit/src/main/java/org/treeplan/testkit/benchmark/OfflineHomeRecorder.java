package org.treeplan.testkit.benchmark;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Set;
import org.treeplan.node.ledgerapi.RunView;
import org.treeplan.testkit.fleet.FleetHistory;

/**
 * Stores the homes that {@code faults} has taken offline while the run is open, so that the history
 * checker can judge the run of a driver that has crashed. It must follow that schedule.
 */
final class OfflineHomeRecorder implements FaultSchedule {
  private final FaultSchedule faults;
  private final Path outputDirectory;
  private int storedCount;

  OfflineHomeRecorder(FaultSchedule faults, Path outputDirectory) {
    this.faults = faults;
    this.outputDirectory = outputDirectory;
  }

  @Override
  public void injectJoiningFaults(RunView status) throws IOException {
    injectDueFaults(status);
  }

  @Override
  public void injectDueFaults(RunView status) throws IOException {
    Set<String> offlineIds = faults.getOfflineAgentIds();
    if (offlineIds.size() > storedCount) {
      FleetHistory.storeOfflineHomes(outputDirectory, status.id(), offlineIds);
      storedCount = offlineIds.size();
    }
  }
}
