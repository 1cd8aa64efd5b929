package org.treeplan.protocol.host;

import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.treeplan.protocol.member.PlanSource;
import org.treeplan.protocol.message.Message;
import org.treeplan.protocol.run.TopologyCache;
import org.treeplan.protocol.runtime.AgentFaults;
import org.treeplan.protocol.runtime.Network;
import org.treeplan.protocol.runtime.Scheduler;

/**
 * All that a {@link HostNode} takes from its process or from the simulator.
 *
 * @param random must be cryptographically secure outside the simulator
 * @param topologies called once per run, so that a cache need not outlive its run
 */
public record HostEnvironment(
    Scheduler scheduler,
    Network<Message> network,
    RandomGenerator random,
    PlanSource plans,
    AgentFaults faults,
    Supplier<TopologyCache> topologies) {}
