package org.treeplan.protocol.gateway;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.Stream;
import org.treeplan.protocol.message.MemberStatus;
import org.treeplan.protocol.message.Message;

/** Keeps each member's latest status in one poll, grouped for the coordinator. */
final class AnswerGroups {
  private static final MemberStatus[] STATUSES = MemberStatus.values();

  private final List<BitSet> agentsByStatus =
      Stream.generate(BitSet::new).limit(STATUSES.length).toList();
  private final BitSet answeredAgents = new BitSet();
  private final BitSet promptAgents = new BitSet();

  void add(int agent, MemberStatus status, boolean isPrompt) {
    if (answeredAgents.get(agent)) {
      agentsByStatus.forEach(agents -> agents.clear(agent));
    }
    answeredAgents.set(agent);
    agentsByStatus.get(Arrays.asList(STATUSES).indexOf(status)).set(agent);
    if (isPrompt) {
      promptAgents.set(agent);
    }
  }

  List<Message.AnswerGroup> build() {
    List<Message.AnswerGroup> groups = new ArrayList<>();
    for (int index = 0; index < STATUSES.length; index++) {
      for (boolean isPrompt : List.of(true, false)) {
        int[] agents =
            agentsByStatus.get(index).stream()
                .filter(agent -> promptAgents.get(agent) == isPrompt)
                .toArray();
        if (agents.length > 0) {
          groups.add(new Message.AnswerGroup(STATUSES[index], isPrompt, agents));
        }
      }
    }
    return groups;
  }
}
