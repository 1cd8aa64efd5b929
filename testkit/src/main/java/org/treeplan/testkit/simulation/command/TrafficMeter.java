package org.treeplan.testkit.simulation.command;

import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.treeplan.protocol.message.Call;
import org.treeplan.protocol.message.Command;
import org.treeplan.protocol.message.IterationKind;
import org.treeplan.protocol.message.Message;
import org.treeplan.protocol.message.Poll;
import org.treeplan.protocol.message.Reply;
import org.treeplan.protocol.message.RoleTask;
import org.treeplan.protocol.runtime.Peers;
import org.treeplan.testkit.simulation.LedgerTraffic;
import org.treeplan.testkit.simulation.Observer;

/** Measures encoded bytes, without TLS and TCP overhead, in a simulation of one run. */
final class TrafficMeter implements Observer {
  private record RoleIteration(String role, int agent, long iteration) {}

  private final Map<String, Long> figures = new TreeMap<>();
  private final Map<RoleIteration, Long> roleBytes = new HashMap<>();
  private final long[] memberBytes;
  private final Map<Long, String> rolesByRequestId = new HashMap<>();
  private @Nullable Poll poll;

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
    if (message instanceof Message.RelayPoll relay) {
      poll = relay.poll();
    } else if (message instanceof Message.MemberAnswer answer) {
      memberBytes[answer.member().agent()] += bytes.length;
      recordMaximum("member_bytes_per_iteration", bytes.length);
      recordMaximum("member_bytes_per_run", memberBytes[answer.member().agent()]);
    } else if (message instanceof Message.HostPoll) {
      recordMaximum("host_poll_bytes", bytes.length);
    } else if (LedgerTraffic.findReply(message).orElse(null) instanceof Reply.Spec) {
      recordMaximum("run_spec_bytes", bytes.length);
    } else if (message instanceof Message.Forwarded forwarded) {
      recordCall(from, forwarded.call(), bytes.length);
    }
  }

  private void recordCall(int from, Call call, long byteCount) {
    if (call instanceof Call.RoleRequest request) {
      rolesByRequestId.put(request.id(), getRole(request.task()));
    } else if (call instanceof Call.RoleResponse response && Peers.isHost(from) && poll != null) {
      RoleIteration key =
          new RoleIteration(
              rolesByRequestId.getOrDefault(response.id(), ""),
              response.sender().agent(),
              poll.iteration());
      recordMaximum(
          key.role()
              + (poll.kind() == IterationKind.UPDATE
                  ? "_bytes_per_update"
                  : "_bytes_per_iteration"),
          roleBytes.merge(key, byteCount, Long::sum));
    }
  }

  @Override
  public void onCommit(Command command, Reply reply, byte[] entry) {
    figures.merge("log_bytes", (long) entry.length, Long::sum);
    if (command instanceof Command.Fenced) {
      recordMaximum(
          command instanceof Command.CommitJoins ? "join_entry_bytes" : "round_entry_bytes",
          entry.length);
    }
  }

  private void recordMaximum(String name, long value) {
    figures.merge(name, value, Math::max);
  }

  private static String getRole(RoleTask task) {
    if (task instanceof RoleTask.AgreeKeys
        || task instanceof RoleTask.CheckList
        || task instanceof RoleTask.ReleaseMasks) {
      return "holder";
    }
    return task instanceof RoleTask.Collect ? "collector" : "root";
  }
}
