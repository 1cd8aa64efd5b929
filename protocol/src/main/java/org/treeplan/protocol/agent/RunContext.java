package org.treeplan.protocol.agent;

import java.util.concurrent.Executor;
import org.treeplan.protocol.message.Message;
import org.treeplan.protocol.run.RunSpec;
import org.treeplan.protocol.run.TopologyCache;
import org.treeplan.protocol.runtime.AgentFaults;
import org.treeplan.protocol.runtime.Network;
import org.treeplan.protocol.runtime.Scheduler;
import org.treeplan.protocol.topology.RosterIndex;

/** What a host's agents share in one run. It contains no plan data and no keys. */
public record RunContext(
    RunSpec spec,
    RosterIndex roster,
    TopologyCache topologies,
    Scheduler scheduler,
    Executor background,
    Network<Message> network,
    LedgerClient ledger,
    AgentDirectory directory,
    AgentFaults faults) {}
