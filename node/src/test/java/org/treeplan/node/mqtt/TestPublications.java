package org.treeplan.node.mqtt;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import org.treeplan.node.config.AgentConfig;
import org.treeplan.node.hostapi.DeviceControl;

/** Lets the tests of other packages tell a host when it has published states, without a broker. */
public final class TestPublications {
  private final AgentConfig agent;
  private final MissedRuns runs;

  public TestPublications(AgentConfig agent, DeviceControl devices, Path dataDirectory) {
    this.agent = agent;
    runs = new MissedRuns(devices, dataDirectory);
  }

  public void publishWithoutStoring(Instant time) {
    runs.recordPublication(time, true);
  }

  public void publishStates(Instant time, boolean hasSwitched) throws IOException {
    runs.recordPublication(time, hasSwitched);
    runs.storeProgress(List.of(agent));
  }
}
