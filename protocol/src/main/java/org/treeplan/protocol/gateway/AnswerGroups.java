package org.treeplan.protocol.gateway;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import org.treeplan.protocol.message.MemberStatus;
import org.treeplan.protocol.message.Message;

/** Keeps each member's latest status in one poll, grouped for the coordinator. */
final class AnswerGroups {
  private final Map<MemberStatus, BitSet> agentsByStatus = new EnumMap<>(MemberStatus.class);
  private final BitSet answeredAgents = new BitSet();
  private final BitSet promptAgents = new BitSet();

  void add(int agent, MemberStatus status, boolean isPrompt) {
    if (answeredAgents.get(agent)) {
      agentsByStatus.values().forEach(agents -> agents.clear(agent));
    }
    answeredAgents.set(agent);
    agentsByStatus.computeIfAbsent(status, unused -> new BitSet()).set(agent);
    if (isPrompt) {
      promptAgents.set(agent);
    }
  }

  List<Message.AnswerGroup> build() {
    List<Message.AnswerGroup> groups = new ArrayList<>();
    agentsByStatus.forEach(
        (status, agents) -> {
          BitSet selected = (BitSet) agents.clone();
          selected.and(promptAgents);
          groups.add(new Message.AnswerGroup(status, true, selected.stream().toArray()));
          selected.xor(agents);
          groups.add(new Message.AnswerGroup(status, false, selected.stream().toArray()));
        });
    groups.removeIf(group -> group.agents().length == 0);
    return groups;
  }
}
