package org.treeplan.protocol.gateway;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.treeplan.protocol.message.MemberReport;
import org.treeplan.protocol.message.Message;

/** Groups the members of one poll by their reports, for the coordinator. */
final class AnswerGroups {
  private record Key(MemberReport report, boolean isPrompt) {}

  private final Map<Key, IntStream.Builder> agentsByKey = new LinkedHashMap<>();

  void add(int agent, MemberReport report, boolean isPrompt) {
    agentsByKey
        .computeIfAbsent(new Key(report, isPrompt), unused -> IntStream.builder())
        .add(agent);
  }

  List<Message.AnswerGroup> build() {
    List<Message.AnswerGroup> groups = new ArrayList<>();
    agentsByKey.forEach(
        (key, agents) ->
            groups.add(
                new Message.AnswerGroup(key.report(), key.isPrompt(), agents.build().toArray())));
    return groups;
  }
}
