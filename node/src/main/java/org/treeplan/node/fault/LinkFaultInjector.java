package org.treeplan.node.fault;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import org.treeplan.node.transport.LinkFaults;

/** Link faults that any thread can replace. */
public final class LinkFaultInjector implements LinkFaults {
  /**
   * The faults on what this process sends.
   *
   * @param delayMs the delay to every peer that the other two fields do not name
   * @param jitterMs the largest random addition to {@code delayMs}
   */
  public record Request(
      @Nullable List<Integer> dropPeers,
      int delayMs,
      @Nullable Map<Integer, Integer> peerDelayMs,
      int jitterMs) {}

  private volatile LinkFaults current = NONE;

  public void replaceFaults(Request request) {
    Map<Integer, Long> delays = new HashMap<>();
    if (request.peerDelayMs() != null) {
      request
          .peerDelayMs()
          .forEach(
              (peer, millis) ->
                  delays.put(peer, FaultDurations.convertToNanos("peer_delay_ms", millis)));
    }
    if (request.dropPeers() != null) {
      request.dropPeers().forEach(peer -> delays.put(peer, DROP));
    }
    long jitterNanos = FaultDurations.convertToNanos("jitter_ms", request.jitterMs());
    long defaultDelay = FaultDurations.convertToNanos("delay_ms", request.delayMs());
    current =
        peer ->
            delays.getOrDefault(
                peer, defaultDelay + ThreadLocalRandom.current().nextLong(jitterNanos + 1));
  }

  @Override
  public long getDelayNanos(int peer) {
    return current.getDelayNanos(peer);
  }
}
