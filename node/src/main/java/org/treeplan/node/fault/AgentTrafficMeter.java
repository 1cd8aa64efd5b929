package org.treeplan.node.fault;

import java.util.HashMap;
import java.util.Map;
import org.treeplan.protocol.message.AgentMessage;
import org.treeplan.protocol.message.IterationKind;
import org.treeplan.protocol.message.Message;
import org.treeplan.protocol.message.Scope;

/** Measures the encoded bytes that each agent sends to other agents, on any host. Thread-safe. */
public final class AgentTrafficMeter {
  /**
   * The maxima over a host's agents.
   *
   * @param memberBytes sent in the member role during the whole measurement
   * @param iterationBytes sent in all roles during one iteration
   */
  public record Maxima(long memberBytes, long iterationBytes) {}

  /** Iterations of different kinds overlap, so each kind has its own counter. */
  private record Sender(int agent, IterationKind kind) {}

  private record IterationBytes(long iteration, long bytes) {
    IterationBytes add(IterationBytes next) {
      return next.iteration == iteration
          ? new IterationBytes(iteration, bytes + next.bytes)
          : next.iteration > iteration ? next : this;
    }
  }

  private final Map<Integer, Long> memberBytes = new HashMap<>();
  private final Map<Sender, IterationBytes> latestIterationBytes = new HashMap<>();
  private long maxIterationBytes;
  private volatile boolean isMeasuring;

  synchronized void startMeasurement() {
    memberBytes.clear();
    latestIterationBytes.clear();
    maxIterationBytes = 0;
    isMeasuring = true;
  }

  synchronized Maxima stopMeasurement() {
    isMeasuring = false;
    return new Maxima(memberBytes.values().stream().reduce(0L, Math::max), maxIterationBytes);
  }

  public void recordMessage(Message message, int bytes) {
    if (isMeasuring && message instanceof Message.Envelope envelope) {
      recordEnvelope(envelope, bytes);
    }
  }

  private synchronized void recordEnvelope(Message.Envelope envelope, long bytes) {
    if (envelope.body() instanceof AgentMessage.MemberReply
        || envelope.body() instanceof AgentMessage.Abstention) {
      memberBytes.merge(envelope.from(), bytes, Long::sum);
    }
    Scope scope = envelope.scope();
    IterationBytes sum =
        latestIterationBytes.merge(
            new Sender(envelope.from(), scope.kind()),
            new IterationBytes(scope.iteration(), bytes),
            IterationBytes::add);
    maxIterationBytes = Math.max(maxIterationBytes, sum.bytes());
  }
}
