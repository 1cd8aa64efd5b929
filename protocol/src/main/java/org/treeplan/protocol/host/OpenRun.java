package org.treeplan.protocol.host;

import org.treeplan.protocol.privacy.RosterPolicy;
import org.treeplan.protocol.run.RunRequest;
import org.treeplan.protocol.run.RunSpec;

/** The definition of a run that is not closed. */
public record OpenRun(RunSpec spec, RosterPolicy policy) {
  public RunRequest request() {
    return spec.request();
  }
}
