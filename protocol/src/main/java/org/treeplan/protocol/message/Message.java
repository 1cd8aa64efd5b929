package org.treeplan.protocol.message;

import java.util.List;
import org.treeplan.protocol.run.RunPhase;
import org.treeplan.protocol.run.TreeHealth;

/** Everything that one peer sends to another. {@code run} is always a {@link RunSpec#key}. */
public sealed interface Message {
  /** A message between two agents, named by roster index. */
  record Envelope(long run, Scope scope, int from, int to, AgentMessage body) implements Message {}

  record LedgerRequest(long id, Request request) implements Message {}

  record LedgerResponse(long id, Reply reply) implements Message {}

  /** Asks a replica for a {@link RunList} now and after each change. */
  record Watch() implements Message {}

  /** The unfinished runs, and the final runs whose selected plans the agents should back up. */
  record RunList(List<RunSummary> runs, int runCount, long ledgerTimeMillis) implements Message {}

  record RunSummary(long run, String id, RunPhase phase, int epoch, int layout, int agentCount) {}

  /** Asks the agent at roster index {@code agent} to replace the silent root of {@code epoch}. */
  record Invite(long run, int epoch, int agent) implements Message {}

  /** Renews the root's lease. */
  record Heartbeat(long run, int epoch, int layout, TreeHealth health) implements Message {
    public static final long INTERVAL_NANOS = 50_000_000;
  }

  /** Answers every {@link Heartbeat}. */
  record HeartbeatReply(RunSummary summary) implements Message {}

  /** Opens a connection from a host that cannot accept one. */
  record KeepAlive() implements Message {}
}
