package org.treeplan.protocol.agent;

import java.util.Set;
import java.util.random.RandomGenerator;
import org.treeplan.protocol.authority.DropCounter;
import org.treeplan.protocol.authority.RunAuthority;
import org.treeplan.protocol.crypto.Cryptography;
import org.treeplan.protocol.privacy.RosterPolicy;
import org.treeplan.protocol.run.RunSpec;
import org.treeplan.protocol.runtime.AgentFaults;
import org.treeplan.protocol.runtime.PriorityExecutor;
import org.treeplan.protocol.runtime.Scheduler;

/** What a host's agents share in one run. It contains no plan data and no keys. */
public record RunContext(
    RosterPolicy rosterPolicy,
    RunAuthority authority,
    Scheduler scheduler,
    PriorityExecutor background,
    Cryptography cryptography,
    RandomGenerator random,
    AgentFaults faults,
    DropCounter drops,
    Set<Integer> restingAgentNumbers) {
  public RunSpec spec() {
    return authority.getSpec();
  }
}
