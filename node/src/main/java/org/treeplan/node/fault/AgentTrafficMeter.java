package org.treeplan.node.fault;

import java.util.HashMap;
import java.util.Map;
import org.treeplan.protocol.message.Call;
import org.treeplan.protocol.message.Message;

/** Measures the encoded bytes that each agent sends. Thread-safe. */
public final class AgentTrafficMeter {
  /**
   * The maxima over a host's agents.
   *
   * @param memberBytes sent in the member role during the whole measurement
   * @param iterationBytes sent in all roles from one of the agent's poll answers to the next
   */
  public record Maxima(long memberBytes, long iterationBytes) {}

  private final Map<Integer, Long> memberBytes = new HashMap<>();
  private final Map<Integer, Long> iterationBytes = new HashMap<>();
  private long maxIterationBytes;
  private volatile boolean isMeasuring;

  synchronized void startMeasurement() {
    memberBytes.clear();
    iterationBytes.clear();
    maxIterationBytes = 0;
    isMeasuring = true;
  }

  synchronized Maxima stopMeasurement() {
    isMeasuring = false;
    return new Maxima(memberBytes.values().stream().reduce(0L, Math::max), maxIterationBytes);
  }

  public void recordMessage(Message message, int bytes) {
    if (isMeasuring) {
      addBytes(message, bytes);
    }
  }

  private synchronized void addBytes(Message message, long bytes) {
    if (message instanceof Message.MemberAnswer answer) {
      memberBytes.merge(answer.member().agent(), bytes, Long::sum);
      iterationBytes.put(answer.member().agent(), bytes);
      maxIterationBytes = Math.max(maxIterationBytes, bytes);
    } else if (message instanceof Message.Forwarded forwarded
        && forwarded.call() instanceof Call.RoleResponse response) {
      maxIterationBytes =
          Math.max(
              maxIterationBytes, iterationBytes.merge(response.sender().agent(), bytes, Long::sum));
    }
  }
}
