package org.treeplan.core.search;

import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;
import org.treeplan.core.optimize.Vectors;

/**
 * A local search for the subset of proposals that minimizes the terms' shortfall, and then their
 * value. Used once.
 */
final class SubsetSearch {
  private static final int MAX_SWEEP_COUNT = 24;
  private static final int PAIR_CANDIDATE_COUNT = 10;

  /** A sweep applies a flip only if the earlier ones have left it this share of its gain. */
  private static final double MIN_GAIN_SHARE = 0.5;

  /** The gain per watt of shortfall. It exceeds any change of a value. */
  private static final double SHORTFALL_PRICE = 1e100;

  /** A function of the sum of some zones. */
  interface Term {
    BitSet getZones();

    default double computeValue(double[] watts) {
      return 0;
    }

    default double computeShortfall(double[] watts) {
      return 0;
    }
  }

  /** The envelope of {@code term} around {@code prices}. */
  record Envelope(BitSet getZones, PriceTerm term, double[] prices, double stiffness)
      implements Term {
    @Override
    public double computeValue(double[] watts) {
      return term.computeEnvelope(prices, watts, stiffness);
    }
  }

  private final List<? extends Term> terms;
  private final double[][] termWatts;
  private final double[] termValues;
  private final double[] termShortfalls;

  /** The terms above the zone of each proposal. */
  private final BitSet[] proposalTerms;

  /** The change of the watts and of the local costs' price if an index is flipped. */
  private final double[][] changes;

  private final double[] localPriceChanges;
  private final double[] trialWatts;
  private final BitSet selected = new BitSet();

  SubsetSearch(
      List<? extends Term> terms,
      double[][] zoneWatts,
      List<IterationOutcome.Proposal> proposals,
      ToDoubleFunction<long[]> priceLocalCosts) {
    this.terms = terms;
    termWatts = new double[terms.size()][];
    termValues = new double[terms.size()];
    termShortfalls = new double[terms.size()];
    BitSet[] zoneTerms = new BitSet[zoneWatts.length];
    Arrays.setAll(zoneTerms, zone -> new BitSet());
    for (int term = 0; term < termWatts.length; term++) {
      for (int zone : terms.get(term).getZones().stream().toArray()) {
        zoneTerms[zone].set(term);
      }
    }
    proposalTerms = proposals.stream().map(each -> zoneTerms[each.zone()]).toArray(BitSet[]::new);
    BitSet usedTerms = new BitSet();
    Arrays.stream(proposalTerms).forEach(usedTerms::or);
    for (int term : usedTerms.stream().toArray()) {
      termWatts[term] = Vectors.sumRows(zoneWatts, terms.get(term).getZones());
      evaluateTerm(term);
    }
    List<long[]> deltas = proposals.stream().map(IterationOutcome.Proposal::delta).toList();
    changes = Vectors.convertAllWatts(deltas);
    localPriceChanges = deltas.stream().mapToDouble(priceLocalCosts).toArray();
    trialWatts = new double[zoneWatts[0].length];
  }

  BitSet findSubset() {
    for (int sweep = 0; sweep < MAX_SWEEP_COUNT && changes.length > 0; sweep++) {
      double[] gains = Vectors.createVector(changes.length, index -> computeGain(index, index));
      int[] order =
          IntStream.range(0, gains.length)
              .boxed()
              .sorted(Comparator.comparingDouble(index -> -gains[index]))
              .mapToInt(index -> index)
              .toArray();
      if (gains[order[0]] > 0) {
        for (int index : order) {
          if (gains[index] > 0 && computeGain(index, index) >= MIN_GAIN_SHARE * gains[index]) {
            flipIndex(index);
          }
        }
      } else if (!flipPairs(Arrays.copyOf(order, Math.min(order.length, PAIR_CANDIDATE_COUNT)))) {
        break;
      }
    }
    return selected;
  }

  /** Returns whether a proposal that {@link #findSubset} has rejected would raise a shortfall. */
  boolean hasBindingLimit() {
    return IntStream.range(0, changes.length)
        .anyMatch(index -> computeGain(index, index) < -SHORTFALL_PRICE / 2);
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

  /** Returns the gain of flipping two indexes, or one if they are equal. */
  private double computeGain(int first, int second) {
    BitSet changed = proposalTerms[first];
    double gain = -localPriceChanges[first];
    if (second != first) {
      changed = (BitSet) changed.clone();
      changed.or(proposalTerms[second]);
      gain -= localPriceChanges[second];
    }
    double shortfallGain = 0;
    for (int term = changed.nextSetBit(0); term >= 0; term = changed.nextSetBit(term + 1)) {
      System.arraycopy(termWatts[term], 0, trialWatts, 0, trialWatts.length);
      if (proposalTerms[first].get(term)) {
        Vectors.addScaled(trialWatts, 1, changes[first]);
      }
      if (second != first && proposalTerms[second].get(term)) {
        Vectors.addScaled(trialWatts, 1, changes[second]);
      }
      gain += termValues[term] - terms.get(term).computeValue(trialWatts);
      shortfallGain += termShortfalls[term] - terms.get(term).computeShortfall(trialWatts);
    }
    return shortfallGain == 0 ? gain : SHORTFALL_PRICE * shortfallGain;
  }

  private void flipIndex(int index) {
    for (int term : proposalTerms[index].stream().toArray()) {
      Vectors.addScaled(termWatts[term], 1, changes[index]);
      evaluateTerm(term);
    }
    Vectors.addScaled(changes[index], -2, changes[index]);
    localPriceChanges[index] = -localPriceChanges[index];
    selected.flip(index);
  }

  private void evaluateTerm(int term) {
    termValues[term] = terms.get(term).computeValue(termWatts[term]);
    termShortfalls[term] = terms.get(term).computeShortfall(termWatts[term]);
  }
}
