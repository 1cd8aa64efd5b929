package org.treeplan.testkit.privacy;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.treeplan.core.plan.Aggregate;
import org.treeplan.protocol.message.Call;
import org.treeplan.protocol.message.Message;
import org.treeplan.protocol.message.RoleResult;
import org.treeplan.testkit.simulation.Observer;

/**
 * Measures how well signals give the working totals of one run without frozen slots. It fits each
 * total on the latest other round and on all vectors in the root's last two orders. That favors the
 * observer: the coefficients come from the true total, and only the best half of the slots count.
 */
final class SignalExposure implements Observer {
  /** The RMS error of the estimate of one total, which {@code isPublished} as a round or not. */
  record Estimate(double errorWatts, boolean isPublished) {}

  private static final int ORDER_COUNT = 2;

  private final int slotCount;
  private final NavigableMap<Long, List<double[]>> vectorsByIteration = new TreeMap<>();
  private List<double[]> latestVectors = new ArrayList<>();

  SignalExposure(int slotCount) {
    this.slotCount = slotCount;
  }

  @Override
  public void onSend(int from, int to, Message message, byte[] bytes) {
    if (message instanceof Message.RelayPoll poll) {
      vectorsByIteration.putIfAbsent(poll.poll().iteration(), latestVectors);
    } else if (message instanceof Message.Forwarded forwarded
        && forwarded.call() instanceof Call.RoleResponse response
        && response.result() instanceof RoleResult.Decision decision) {
      latestVectors = new ArrayList<>();
      VectorScanner scanner =
          new VectorScanner(
              length -> length == slotCount || length == Aggregate.getWidth(slotCount),
              (field, vector) -> latestVectors.add(Arrays.copyOf(vector, slotCount)));
      decision.order().ifPresent(scanner::scanRecord);
    }
  }

  /** Returns the estimates of the working {@code totals}, from the best. */
  List<Estimate> estimateTotals(List<TotalTruth> totals) {
    List<double[]> rounds = new ArrayList<>();
    List<Estimate> estimates = new ArrayList<>();
    for (TotalTruth total : totals) {
      double[] watts = Arrays.stream(total.watts()).asDoubleStream().toArray();
      if (total.isPublished()) {
        rounds.add(0, watts);
      } else {
        Stream<double[]> otherRound =
            rounds.stream().filter(round -> !Arrays.equals(round, watts)).limit(1);
        Stream<double[]> signals =
            vectorsByIteration.headMap(total.iteration(), true).descendingMap().values().stream()
                .limit(ORDER_COUNT)
                .flatMap(List::stream);
        estimates.add(
            new Estimate(
                TrimmedFit.computeError(watts, Stream.concat(otherRound, signals).toList()),
                totals.stream()
                    .anyMatch(
                        other ->
                            other.isPublished() && Arrays.equals(other.watts(), total.watts()))));
      }
    }
    estimates.sort(Comparator.comparingDouble(Estimate::errorWatts));
    return estimates;
  }
}
