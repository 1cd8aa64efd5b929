package org.treeplan.node.mqtt;

import org.treeplan.node.config.AgentConfig;

/** The topics below which an agent and its described devices have their entities. */
final class Topics {
  private Topics() {}

  /** Uses the agent's number, because an id may contain wildcards. */
  static String getAgentTopic(AgentConfig agent) {
    return "treeplan/agent-" + agent.number();
  }

  static String getDeviceTopic(AgentConfig agent, String deviceName) {
    return getAgentTopic(agent) + "/devices/" + deviceName;
  }

  static String getCommandTopic(String deviceTopic) {
    return deviceTopic + "/command";
  }

  static String parseDeviceName(String commandTopic) {
    return commandTopic.split("/", -1)[3];
  }
}
