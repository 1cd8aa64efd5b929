package org.treeplan.testkit.simulation.command;

import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import org.treeplan.protocol.message.AgentMessage;
import org.treeplan.protocol.message.Command;
import org.treeplan.protocol.message.Message;
import org.treeplan.protocol.message.Reply;
import org.treeplan.testkit.simulation.Observer;

/** Measures encoded bytes, without TLS and TCP overhead, in a simulation of one run. */
final class TrafficMeter implements Observer {
  private record RoleIteration(String role, int agent, long iteration) {}

  private final Map<String, Long> figures = new TreeMap<>();
  private final Map<RoleIteration, Long> roleBytes = new HashMap<>();
  private final long[] memberBytes;

  TrafficMeter(int agentCount) {
    memberBytes = new long[agentCount];
  }

  Map<String, Long> getFigures() {
    return figures;
  }

  @Override
  public void onSend(int from, int to, Message message, byte[] bytes) {
    if (from < 0) {
      figures.merge("ledger_sent_bytes", (long) bytes.length, Long::sum);
    }
    if (message instanceof Message.LedgerResponse response
        && response.reply() instanceof Reply.Spec) {
      recordMaximum("run_spec_bytes", bytes.length);
    } else if (message instanceof Message.Envelope envelope) {
      if (envelope.body() instanceof AgentMessage.MemberReply
          || envelope.body() instanceof AgentMessage.Abstention) {
        memberBytes[envelope.from()] += bytes.length;
        recordMaximum("member_bytes_per_iteration", bytes.length);
        recordMaximum("member_bytes_per_run", memberBytes[envelope.from()]);
      } else {
        RoleIteration key =
            new RoleIteration(getRole(envelope), envelope.from(), envelope.scope().iteration());
        recordMaximum(
            key.role()
                + (envelope.scope().kind().isJoin() ? "_bytes_per_join" : "_bytes_per_iteration"),
            roleBytes.merge(key, (long) bytes.length, Long::sum));
      }
    }
  }

  @Override
  public void onCommit(Command command, Reply reply, byte[] entry) {
    figures.merge("log_bytes", (long) entry.length, Long::sum);
    if (command instanceof Command.Fenced) {
      recordMaximum(
          command instanceof Command.RecordJoins ? "join_entry_bytes" : "round_entry_bytes",
          entry.length);
    }
  }

  private void recordMaximum(String name, long value) {
    figures.merge(name, value, Math::max);
  }

  private static String getRole(Message.Envelope envelope) {
    AgentMessage body = envelope.body();
    if (body instanceof AgentMessage.MemberPoll || body instanceof AgentMessage.RelayReply) {
      return "relay";
    }
    if (body instanceof AgentMessage.MaskSum
        || body instanceof AgentMessage.PooledMask
        || body instanceof AgentMessage.HolderCold) {
      return "holder";
    }
    if (body instanceof AgentMessage.CohortTokens) {
      return "root_token_refill";
    }
    return envelope.scope().cohort() == 0 ? "root" : "collector";
  }
}
