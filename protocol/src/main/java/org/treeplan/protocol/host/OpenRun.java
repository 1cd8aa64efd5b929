package org.treeplan.protocol.host;

import org.treeplan.protocol.privacy.RosterPolicy;
import org.treeplan.protocol.run.RunRequest;

/** The definition of a run that is not closed. */
public record OpenRun(RunRequest request, RosterPolicy policy) {}
