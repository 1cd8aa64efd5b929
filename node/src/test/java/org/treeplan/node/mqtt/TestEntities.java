package org.treeplan.node.mqtt;

import java.util.Collection;
import org.treeplan.node.config.AgentConfig;
import org.treeplan.node.hostapi.InstructionReader;

/** Gives the tests of other packages what a host publishes over MQTT. */
public final class TestEntities {
  private TestEntities() {}

  public static Collection<String> readPayloads(AgentConfig agent, InstructionReader reader) {
    return EntityStates.readPayloads(agent, reader, true).values();
  }
}
