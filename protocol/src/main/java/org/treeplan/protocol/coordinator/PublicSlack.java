package org.treeplan.protocol.coordinator;

import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.IntStream;
import org.treeplan.core.optimize.PlanChooser;
import org.treeplan.core.optimize.ZoneSignal;
import org.treeplan.protocol.token.Token;

/**
 * Computes the slack that members cannot: for a standard profile, which its member does not know,
 * and for a counted plan that a connected home no longer has.
 */
final class PublicSlack {
  /** Each profile is rounded up to this, so that the root cannot identify a home by its energy. */
  private static final long STEP_WATTS = 250;

  private static final double MAX_SLACK = 0x1p62;

  private final CoordinatedRun run;

  /** The profiles are fixed from round 0 on, which precedes every move. */
  private final Map<Integer, long[]> profilesByAgent = new HashMap<>();

  PublicSlack(CoordinatedRun run) {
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
    // Sums at power limits of 1 GW would overflow, and prove nothing either way.
    return slack + (long) Math.min(MAX_SLACK, sumPowerRanges(context));
  }

  /** An anchor and a shift of different sets add up to at most three times the power limit. */
  private double sumPowerRanges(IterationContext context) {
    return run.attendance
        .streamUncounted(context.tokens())
        .mapToDouble(
            agent -> {
              Token token = context.tokens().get(agent);
              ZoneSignal zone =
                  context.getZoneSignal(
                      context.layout().getZoneCohorts().getCohort(run.zones.getZone(agent), 0));
              long weightSum =
                  Arrays.stream(zone.addBoundWeights(context.poll().signal().orElseThrow()))
                      .asLongStream()
                      .map(Math::abs)
                      .sum();
              return (token.digest() == token.getAnchorDigest() ? 2.0 : 4.0)
                  * run.attendance.getPowerLimitWatts(agent)
                  * PlanChooser.toRegretUnits(weightSum);
            })
        .sum();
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
