package org.treeplan.testkit.privacy;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import org.treeplan.core.optimize.CoverChooser;
import org.treeplan.core.optimize.PersistentCover;
import org.treeplan.core.plan.Aggregate;
import org.treeplan.core.plan.PlanSet;
import org.treeplan.testkit.privacy.JoinSums.JoinSum;
import org.treeplan.testkit.simulation.check.CheckedCluster;
import org.treeplan.testkit.simulation.check.RunTruth;

/**
 * Computes the mean of each latecomer's {@link PersistentCover}. Sums with many joiners have a
 * smaller share of it, so it is split into tiers, which a regression can estimate separately.
 */
final class CoverOffsets {
  private static final int TIER_COUNT = 4;

  private final CheckedCluster cluster;
  private final List<PlanSet> plans;

  /** Ascending quantiles of the sums' shares, from the smallest. */
  private final double[] shares;

  /** The homes that have answered most polls for joins in time. */
  private final int[] coveringAgents;

  CoverOffsets(CheckedCluster cluster, List<PlanSet> plans, List<JoinSum> sums) {
    this.cluster = cluster;
    this.plans = plans;
    double[] sorted =
        sums.stream()
            .mapToDouble(JoinSum::persistentShare)
            .filter(share -> share > 0)
            .sorted()
            .toArray();
    shares =
        IntStream.range(0, sorted.length == 0 ? 0 : TIER_COUNT)
            .mapToDouble(tier -> sorted[tier * sorted.length / TIER_COUNT])
            .distinct()
            .toArray();
    coveringAgents =
        IntStream.range(0, plans.size())
            .filter(
                agent ->
                    2 * sums.stream().filter(sum -> sum.punctualAgents().get(agent)).count()
                        > sums.size())
            .toArray();
  }

  /** Returns the number of tiers that {@code sum} contains in full. */
  int countTiers(JoinSum sum) {
    return (int) Arrays.stream(shares).filter(share -> share <= sum.persistentShare()).count();
  }

  /** Returns, per tier, the offset of each of the {@code latecomers}. */
  List<List<long[]>> computeOffsets(int[] latecomers) {
    List<List<long[]>> offsets = new ArrayList<>();
    for (int tier = 0; tier < shares.length; tier++) {
      double lowerShare = tier == 0 ? 0 : shares[tier - 1];
      double upperShare = shares[tier];
      offsets.add(
          Arrays.stream(latecomers)
              .mapToObj(joiner -> computeOffset(joiner, lowerShare, upperShare))
              .toList());
    }
    return offsets;
  }

  private long[] computeOffset(int joiner, double lowerShare, double upperShare) {
    int[] pseudonyms = {cluster.getSimulation().getCryptography().derivePseudonym(joiner)};
    PersistentCover lower = new PersistentCover(pseudonyms, lowerShare);
    PersistentCover upper = new PersistentCover(pseudonyms, upperShare);
    long[] offset = new long[plans.get(0).getSlotCount()];
    for (int agent : coveringAgents) {
      long key = cluster.getSimulation().getPopulation().getIdentity(agent).getCoverKey();
      OptionalLong seed = upper.findDirectionSeed(key);
      if (seed.isPresent() && lower.findDirectionSeed(key).isEmpty()) {
        Aggregate.add(offset, computeMeanChange(agent, seed.getAsLong()));
      }
    }
    return offset;
  }

  /** The rounds of the run stand for the plans from which the home starts on different days. */
  private long[] computeMeanChange(int agent, long directionSeed) {
    RunTruth run = cluster.getLatestRun();
    int roundCount = run.getRounds().size();
    int[] target =
        plans
            .get(agent)
            .getWatts(CoverChooser.chooseExtremePlan(plans.get(agent), 0, directionSeed));
    long[] sum =
        Aggregate.sum(
            IntStream.range(0, roundCount)
                .mapToObj(round -> ReplyTruth.subtractWatts(target, run.getWatts(round, agent)))
                .toList());
    return Arrays.stream(sum).map(watts -> watts / roundCount).toArray();
  }
}
