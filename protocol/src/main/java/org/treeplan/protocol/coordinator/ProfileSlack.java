package org.treeplan.protocol.coordinator;

import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.IntStream;
import org.treeplan.core.optimize.PlanChooser;

/**
 * Bounds the weighted standard profiles of the members that shift from one. A member does not know
 * its profile, so its own slack omits it.
 */
final class ProfileSlack {
  /** Each profile is rounded up to this, so that the root cannot identify a home by its energy. */
  private static final long STEP_WATTS = 250;

  private final CoordinatedRun run;

  /** The profiles are fixed from round 0 on, which precedes every move. */
  private final Map<Integer, long[]> profilesByAgent = new HashMap<>();

  ProfileSlack(CoordinatedRun run) {
    this.run = run;
  }

  /** Returns the slack of the moves in {@code pools}, in {@link PlanChooser#REGRET_UNIT}. */
  long computeSlack(IterationContext context, Collection<Pool> pools) {
    long slack = 0;
    for (Pool pool : pools) {
      int[] weights =
          context
              .getZoneSignal(pool.getNumber())
              .addBoundWeights(context.poll().signal().orElseThrow());
      slack +=
          pool.streamAgents()
              .filter(agent -> !context.tokens().get(agent).isAnchored())
              .mapToLong(agent -> computeAgentSlack(agent, weights))
              .sum();
    }
    return slack;
  }

  private long computeAgentSlack(int agent, int[] weights) {
    long[] profile =
        profilesByAgent.computeIfAbsent(
            agent,
            unused -> run.getState().sumStandardProfiles(run.spec.key(), IntStream.of(agent)));
    int frozenCount = run.spec.request().getFrozenSlotCount();
    long weightedLoad = 0;
    long step = 1;
    for (int index = 0; index < weights.length; index++) {
      weightedLoad += profile[frozenCount + index] * weights[index];
      step += STEP_WATTS * Math.abs((long) weights[index]);
    }
    // A pool can be lost on its way to the root, so no term may be negative.
    return PlanChooser.toRegretUnits((Math.max(0, weightedLoad) / step + 1) * step);
  }
}
