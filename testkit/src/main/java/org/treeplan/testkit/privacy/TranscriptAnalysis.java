package org.treeplan.testkit.privacy;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.treeplan.testkit.simulation.ClusterShape;
import org.treeplan.testkit.simulation.check.RunTruth;

/**
 * Applies {@link StepDecoder} to what a party can compute from its opened sums. A host first
 * subtracts the deltas of its own agents.
 */
final class TranscriptAnalysis {
  private final List<OpenedSum> sums;
  private final ClusterShape shape;

  TranscriptAnalysis(List<OpenedSum> sums, ClusterShape shape) {
    this.sums = sums;
    this.shape = shape;
  }

  Exposure decodeSums() {
    Exposure exposure = new Exposure();
    sums.forEach(sum -> exposure.decodeSum(collectUnknownDeltas(sum)));
    return exposure;
  }

  /**
   * Decodes the difference between each sum and the party's earlier sum in which the most of its
   * movers last moved. Repeated moves cancel in it.
   */
  Exposure decodeDifferences() {
    Exposure exposure = new Exposure();
    for (List<OpenedSum> opened :
        sums.stream()
            .collect(Collectors.groupingBy(sum -> List.of(sum.party(), sum.isUpdate())))
            .values()) {
      Map<Integer, Integer> lastSumByAgent = new HashMap<>();
      for (int index = 0; index < opened.size(); index++) {
        OpenedSum sum = opened.get(index);
        Map<Integer, Integer> overlapsBySum = new TreeMap<>();
        for (ReplyTruth mover : sum.movers()) {
          Integer earlier = lastSumByAgent.put(mover.agent(), index);
          if (earlier != null) {
            overlapsBySum.merge(earlier, 1, Integer::sum);
          }
        }
        overlapsBySum.entrySet().stream()
            .max(Map.Entry.comparingByValue())
            .ifPresent(
                earlier -> exposure.decodeSum(subtractSums(sum, opened.get(earlier.getKey()))));
      }
    }
    return exposure;
  }

  /**
   * Decodes each zone's differences between consecutive rounds, which every API client can read.
   */
  static Exposure decodeRounds(RunTruth run) {
    Exposure exposure = new Exposure();
    for (int round = 1; round < run.getRounds().size(); round++) {
      Map<Integer, Map<Integer, long[]>> deltasByZone = new TreeMap<>();
      for (int agent = 0; agent < run.getLatestRound().agentCount(); agent++) {
        deltasByZone
            .computeIfAbsent(run.getSpec().getZone(agent), zone -> new HashMap<>())
            .put(
                agent,
                ReplyTruth.subtractWatts(
                    run.getWatts(round, agent), run.getWatts(round - 1, agent)));
      }
      deltasByZone.values().forEach(exposure::decodeSum);
    }
    return exposure;
  }

  private Map<Integer, long[]> subtractSums(OpenedSum minuend, OpenedSum subtrahend) {
    Map<Integer, long[]> difference = collectUnknownDeltas(minuend);
    collectUnknownDeltas(subtrahend)
        .forEach(
            (agent, delta) -> {
              long[] remainder =
                  difference.computeIfAbsent(agent, unused -> new long[delta.length]);
              Arrays.setAll(remainder, slot -> remainder[slot] - delta[slot]);
            });
    return difference;
  }

  private Map<Integer, long[]> collectUnknownDeltas(OpenedSum sum) {
    return sum.movers().stream()
        .filter(mover -> shape.getHost(mover.agent()) != sum.party())
        .collect(
            HashMap::new,
            (deltas, mover) -> deltas.put(mover.agent(), mover.computeDelta()),
            Map::putAll);
  }
}
