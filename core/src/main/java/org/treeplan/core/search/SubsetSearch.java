package org.treeplan.core.search;

import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;
import org.treeplan.core.optimize.Vectors;

/** A local search for the subset of proposals that minimizes the terms' envelopes. Used once. */
final class SubsetSearch {
  private static final int MAX_SWEEP_COUNT = 24;
  private static final int PAIR_CANDIDATE_COUNT = 10;

  /** A sweep applies only flips with at least this share of its best gain. */
  private static final double MIN_GAIN_SHARE = 0.5;

  /** The envelope of {@code term} around {@code prices}. */
  record Envelope(PriceTerm term, double[] prices, double stiffness) {
    double computeValue(double[] watts) {
      return term.computeEnvelope(prices, watts, stiffness);
    }
  }

  private final List<Envelope> envelopes;
  private final double[][] termWatts;
  private final double[] termValues;
  private final int[] zones;

  /** The change of the watts and of the local costs' price if an index is flipped. */
  private final double[][] changes;

  private final double[] localPriceChanges;
  private final BitSet selected = new BitSet();

  SubsetSearch(
      List<Envelope> envelopes,
      double[][] zoneWatts,
      List<IterationOutcome.Proposal> proposals,
      ToDoubleFunction<long[]> priceLocalCosts) {
    this.envelopes = envelopes;
    termWatts =
        envelopes.stream()
            .map(each -> Vectors.sumRows(zoneWatts, each.term().getZones()))
            .toArray(double[][]::new);
    termValues =
        Vectors.createVector(
            termWatts.length, term -> envelopes.get(term).computeValue(termWatts[term]));
    zones = proposals.stream().mapToInt(IterationOutcome.Proposal::zone).toArray();
    List<long[]> deltas = proposals.stream().map(IterationOutcome.Proposal::delta).toList();
    changes = Vectors.convertAllWatts(deltas);
    localPriceChanges = deltas.stream().mapToDouble(priceLocalCosts).toArray();
  }

  BitSet findSubset() {
    for (int sweep = 0; sweep < MAX_SWEEP_COUNT && changes.length > 0; sweep++) {
      double[] gains = Vectors.createVector(changes.length, this::computeGain);
      int[] order =
          IntStream.range(0, gains.length)
              .boxed()
              .sorted(Comparator.comparingDouble(index -> -gains[index]))
              .mapToInt(index -> index)
              .toArray();
      if (gains[order[0]] > 0) {
        double minGain = MIN_GAIN_SHARE * gains[order[0]];
        for (int index : order) {
          if (gains[index] >= minGain && computeGain(index) >= minGain) {
            flipIndex(index);
          }
        }
      } else if (!flipPairs(Arrays.copyOf(order, Math.min(order.length, PAIR_CANDIDATE_COUNT)))) {
        break;
      }
    }
    return selected;
  }

  private boolean flipPairs(int[] candidates) {
    boolean hasImproved = false;
    for (int first = 1; first < candidates.length; first++) {
      for (int second = 0; second < first; second++) {
        if (computeGain(candidates[first], candidates[second]) > 0) {
          flipIndex(candidates[first]);
          flipIndex(candidates[second]);
          hasImproved = true;
        }
      }
    }
    return hasImproved;
  }

  private double computeGain(int... indexes) {
    double gain = 0;
    for (int term = 0; term < termWatts.length; term++) {
      double[] trialWatts = null;
      for (int index : indexes) {
        if (envelopes.get(term).term().getZones().get(zones[index])) {
          trialWatts = trialWatts == null ? termWatts[term].clone() : trialWatts;
          Vectors.addScaled(trialWatts, 1, changes[index]);
        }
      }
      if (trialWatts != null) {
        gain += termValues[term] - envelopes.get(term).computeValue(trialWatts);
      }
    }
    for (int index : indexes) {
      gain -= localPriceChanges[index];
    }
    return gain;
  }

  private void flipIndex(int index) {
    for (int term = 0; term < termWatts.length; term++) {
      if (envelopes.get(term).term().getZones().get(zones[index])) {
        Vectors.addScaled(termWatts[term], 1, changes[index]);
        termValues[term] = envelopes.get(term).computeValue(termWatts[term]);
      }
    }
    Vectors.addScaled(changes[index], -2, changes[index]);
    localPriceChanges[index] = -localPriceChanges[index];
    selected.flip(index);
  }
}
