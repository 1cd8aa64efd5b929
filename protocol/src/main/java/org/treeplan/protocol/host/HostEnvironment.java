package org.treeplan.protocol.host;

import java.util.random.RandomGenerator;
import org.treeplan.protocol.authority.DropCounter;
import org.treeplan.protocol.crypto.Cryptography;
import org.treeplan.protocol.member.MeterSource;
import org.treeplan.protocol.member.PlanSource;
import org.treeplan.protocol.message.Message;
import org.treeplan.protocol.runtime.AgentFaults;
import org.treeplan.protocol.runtime.Network;
import org.treeplan.protocol.runtime.Scheduler;

/**
 * All that a {@link HostNode} takes from its process or from the simulator.
 *
 * @param random must be cryptographically secure outside the simulator
 */
public record HostEnvironment(
    Scheduler scheduler,
    Network<Message> network,
    RandomGenerator random,
    Cryptography cryptography,
    PlanSource plans,
    MeterSource meters,
    RoundStore rounds,
    AgentFaults faults,
    DropCounter drops) {}
