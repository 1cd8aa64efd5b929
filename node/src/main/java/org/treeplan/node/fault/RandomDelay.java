package org.treeplan.node.fault;

import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;

/**
 * Delays a changing {@code fraction} of the agents by {@code minMs} to {@code maxMs}. Each agent
 * draws again once a second, at its own phase, as a pure function of the seed and the time.
 */
public record RandomDelay(double fraction, int minMs, int maxMs, long seed) {
  private static final long PERIOD_NANOS = TimeUnit.SECONDS.toNanos(1);

  public RandomDelay {
    if (!(fraction >= 0 && fraction <= 1)) {
      throw new IllegalArgumentException("fraction is " + fraction + ", expected 0 to 1");
    }
    if (FaultDurations.convertToNanos("min_ms", minMs)
        > FaultDurations.convertToNanos("max_ms", maxMs)) {
      throw new IllegalArgumentException("min_ms is " + minMs + ", but max_ms is " + maxMs);
    }
  }

  long getDelayNanos(int agent, long elapsedNanos) {
    long agentSeed = new SplittableRandom(seed ^ ((long) agent << Integer.SIZE)).nextLong();
    long period = (elapsedNanos + Math.floorMod(agentSeed, PERIOD_NANOS)) / PERIOD_NANOS;
    SplittableRandom random = new SplittableRandom(agentSeed + period);
    return random.nextDouble() < fraction
        ? TimeUnit.MILLISECONDS.toNanos(random.nextInt(minMs, maxMs + 1))
        : 0;
  }
}
