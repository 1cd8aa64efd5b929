package org.treeplan.protocol.timing;

import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongSupplier;

/**
 * For one step of the iterations, tells which agents have stalled briefly, which are always slow,
 * and which are unresponsive.
 */
public final class FailureDetector {

  private static final long SUSPICION_NANOS = 3 * Timeouts.MAX_LATENCY_NANOS;

  /** The requests that an agent has missed since its last prompt answer. */
  private static final class Misses {
    long firstNanos;
    long lastNanos;
    long lateLatencyNanos;
    long lateAnswerNanos;
  }

  private final LongSupplier nanoClock;
  private final AdaptiveTimeout timeout = new AdaptiveTimeout();
  private final Map<Integer, Misses> missesByAgent = new HashMap<>();

  public FailureDetector(LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
  }

  public AdaptiveTimeout getTimeout() {
    return timeout;
  }

  public void recordPromptAnswer(int agent) {
    missesByAgent.remove(agent);
  }

  /** Records that the request sent at {@code sentNanos} has had no prompt answer until now. */
  public void recordMiss(int agent, long sentNanos) {
    Misses misses = findMisses(agent).orElse(null);
    if (misses == null) {
      misses = new Misses();
      misses.firstNanos = sentNanos;
      missesByAgent.put(agent, misses);
    }
    misses.lastNanos = sentNanos;
  }

  /** Records that {@code agent} has answered no request for the last {@code silenceNanos}. */
  public void recordSilence(int agent, long silenceNanos) {
    long nowNanos = nanoClock.getAsLong();
    recordMiss(agent, nowNanos);
    Misses misses = findMisses(agent).orElseThrow();
    misses.firstNanos = nowNanos - Math.max(silenceNanos, nowNanos - misses.firstNanos);
  }

  public void recordLateAnswer(int agent, long sentNanos) {
    findMisses(agent)
        .filter(misses -> sentNanos - misses.firstNanos >= 0)
        .ifPresent(
            misses -> {
              misses.lateAnswerNanos = nanoClock.getAsLong();
              misses.lateLatencyNanos = misses.lateAnswerNanos - sentNanos;
            });
  }

  /** Returns whether {@code agent} has missed its latest request, and that was recent. */
  public boolean isSuspected(int agent) {
    return findMisses(agent).isPresent();
  }

  /** Returns whether {@code agent} has not answered since the request that it missed last. */
  public boolean isSilent(int agent) {
    return findMisses(agent)
        .filter(
            misses -> misses.lateLatencyNanos == 0 || misses.lateAnswerNanos - misses.lastNanos < 0)
        .isPresent();
  }

  /** Returns whether {@code agent} has missed all requests for longer than a stall lasts. */
  public boolean hasFailed(int agent) {
    return hasMissedFor(agent, Timeouts.MAX_STALL_NANOS);
  }

  /** Returns whether {@code agent} has not answered at all for longer than any answer takes. */
  public boolean isUnresponsive(int agent) {
    return hasMissedFor(agent, Timeouts.MAX_LATENCY_NANOS) && getWaitNanos(agent) == 0;
  }

  /**
   * Returns how long a request to {@code agent} is awaited even if the other answers are in. A
   * failed agent keeps a role only for lack of a better one, so it gets the time that it is known
   * to need.
   */
  public long getWaitNanos(int agent) {
    return findMisses(agent)
        .filter(misses -> hasFailed(agent))
        .filter(misses -> misses.lastNanos - misses.lateAnswerNanos < Timeouts.MAX_LATENCY_NANOS)
        .map(misses -> Math.min(Timeouts.MAX_LATENCY_NANOS, misses.lateLatencyNanos * 3 / 2))
        .orElse(0L);
  }

  private boolean hasMissedFor(int agent, long nanos) {
    return findMisses(agent)
        .filter(misses -> misses.lastNanos - misses.firstNanos >= nanos)
        .isPresent();
  }

  private Optional<Misses> findMisses(int agent) {
    return Optional.ofNullable(missesByAgent.get(agent))
        .filter(misses -> nanoClock.getAsLong() - misses.lastNanos < SUSPICION_NANOS);
  }
}
