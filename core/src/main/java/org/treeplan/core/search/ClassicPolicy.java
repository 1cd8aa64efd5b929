package org.treeplan.core.search;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.OptionalDouble;
import org.treeplan.core.optimize.Approver;
import org.treeplan.core.optimize.SearchSettings;
import org.treeplan.core.optimize.Signal;
import org.treeplan.core.optimize.Vectors;
import org.treeplan.core.optimize.ZoneSignal;

/** The root of plain I-EPOS, which publishes only the total. */
final class ClassicPolicy implements SignalPolicy {
  private static final double SMOOTHING_SHARE = 0.1;

  private final SearchSettings settings;
  private final Reshuffler reshuffler;
  private final double smoothingWatts;

  ClassicPolicy(SearchSettings settings, long[] total) {
    this.settings = settings;
    double[] watts = Vectors.convertWatts(total);
    reshuffler = new Reshuffler(settings.objective().getCostFunction(), watts.length);
    double mean = Arrays.stream(watts).average().orElseThrow();
    smoothingWatts =
        SMOOTHING_SHARE * Math.max(Vectors.findMax(watts) - mean, 1 + 0.05 * Math.abs(mean));
  }

  @Override
  public Step createStep(List<long[]> zoneTotals, Schedule schedule, Progress progress) {
    return new ClassicStep(Signal.createUnpriced(reshuffler.addOffset(zoneTotals.get(0))));
  }

  @Override
  public boolean needsReshuffle() {
    return reshuffler.isStalled();
  }

  private final class ClassicStep implements Step {
    private final Signal signal;
    private final BitSet approved = new BitSet();

    ClassicStep(Signal signal) {
      this.signal = signal;
    }

    @Override
    public Poll getPoll() {
      return Poll.createFull(signal, List.of(ZoneSignal.NONE));
    }

    @Override
    public BitSet approveProposals(List<IterationOutcome.Proposal> proposals) {
      List<long[]> deltas = proposals.stream().map(IterationOutcome.Proposal::delta).toList();
      new Approver(settings)
          .approve(signal, deltas, new int[deltas.size()], 1).stream()
              .flatMapToInt(Arrays::stream)
              .forEach(approved::set);
      return approved;
    }

    @Override
    public OptionalDouble recordOutcome(IterationOutcome outcome) {
      if (settings.method() == SearchSettings.Method.CLASSIC_RESHUFFLED) {
        reshuffler.updateOffset(outcome.zoneTotals().get(0), approved.isEmpty(), smoothingWatts);
      }
      return OptionalDouble.empty();
    }
  }
}
