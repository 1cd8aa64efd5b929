package org.treeplan.protocol.coordinator;

import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.IntStream;
import org.treeplan.core.optimize.PlanChooser;
import org.treeplan.core.plan.Aggregate;
import org.treeplan.protocol.message.MemberStatus;
import org.treeplan.protocol.token.Token;

/**
 * Bounds the amount by which a total overstates the weighted load of the homes that it counts at
 * none of their latest plans. The published bound reveals this slack, so it depends on no plan.
 */
final class PublicSlack {
  private static final double MAX_SLACK = 0x1p62;

  private final CoordinatedRun run;

  /** The profiles are fixed from round 0 on, which precedes every move. */
  private final Map<Integer, Long> maxProfileWattsByAgent = new HashMap<>();

  PublicSlack(CoordinatedRun run) {
    this.run = run;
  }

  /**
   * Returns the slack of the connected members and of those in {@code pools}, in {@link
   * PlanChooser#REGRET_UNIT}.
   */
  long computeSlack(IterationContext context, Collection<Pool> pools) {
    BitSet repliedAgents = new BitSet();
    pools.forEach(pool -> pool.streamAgents().forEach(repliedAgents::set));
    long nowNanos = run.scheduler.getNanoTime();
    BitSet agents = new BitSet();
    IntStream.range(0, context.tokens().getSize())
        .filter(agent -> run.offsets.hasOffer(agent) || run.offsets.isRevised(agent))
        .filter(
            agent ->
                repliedAgents.get(agent)
                    || (run.attendance.getStatus(agent).canMove()
                        && run.attendance.isReachable(agent, nowNanos)))
        .forEach(agents::set);
    run.attendance.streamUncounted(context.tokens()).forEach(agents::set);

    double[] wattsByZone = new double[run.spec.getGrid().getZoneCount()];
    agents.stream()
        .forEach(
            agent ->
                wattsByZone[run.zones.getZone(agent)] +=
                    computeMaxErrorWatts(agent, context.tokens().get(agent)));
    double slack =
        IntStream.range(0, wattsByZone.length)
            .filter(zone -> wattsByZone[zone] > 0)
            .mapToDouble(zone -> wattsByZone[zone] * sumWeights(context, zone))
            .sum();
    // Sums at power limits of 1 GW would overflow, and prove nothing either way.
    return (long) Math.min(MAX_SLACK, slack);
  }

  /**
   * The error is that of the anchor if the shift is one of the latest plans', and that of one plan
   * if the token names one set. Otherwise the errors of the anchor and of the shift add up.
   */
  private double computeMaxErrorWatts(int agent, Token token) {
    double limitWatts = run.attendance.getPowerLimitWatts(agent);
    double anchorWatts = token.isAnchored() ? limitWatts : (double) getMaxProfileWatts(agent);
    boolean hasShiftError =
        token.digest() != token.getAnchorDigest()
            && run.attendance.getStatus(agent) != MemberStatus.ACTIVE;
    return anchorWatts + (hasShiftError ? 3 : 1) * limitWatts;
  }

  private long getMaxProfileWatts(int agent) {
    return maxProfileWattsByAgent.computeIfAbsent(
        agent,
        unused -> {
          long[] profile = run.getState().sumStandardProfiles(run.spec.key(), IntStream.of(agent));
          long maxWatts = Arrays.stream(Aggregate.getWatts(profile)).map(Math::abs).max().orElse(0);
          // The rounding keeps the root from identifying a home by its declared energy.
          return 2 * Long.highestOneBit(maxWatts);
        });
  }

  private static long sumWeights(IterationContext context, int zone) {
    int[] weights =
        context
            .getZoneSignal(context.layout().getZoneCohorts().getCohort(zone, 0))
            .addBoundWeights(context.poll().signal().orElseThrow());
    return PlanChooser.toRegretUnits(Arrays.stream(weights).asLongStream().map(Math::abs).sum());
  }
}
