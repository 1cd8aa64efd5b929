package org.treeplan.testkit.privacy;

import java.nio.DoubleBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import org.treeplan.core.plan.Aggregate;
import org.treeplan.protocol.message.Call;
import org.treeplan.protocol.message.Message;
import org.treeplan.protocol.message.RoleResult;
import org.treeplan.testkit.simulation.Observer;

/**
 * Measures how well the operator can estimate the unpublished totals of one run without frozen
 * slots. It fits each on the latest round and on all vectors in the root's last two decisions. That
 * favors the operator: the coefficients come from the true total, and only the best half of the
 * slots count.
 */
final class SignalExposure implements Observer {
  private static final int DECISION_COUNT = 2;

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
      new VectorScanner(
              length -> length == slotCount || length == Aggregate.getWidth(slotCount),
              (field, vector) -> latestVectors.add(Arrays.copyOf(vector, slotCount)))
          .scanRecord(decision);
    }
  }

  /** Returns the ascending errors, in watts, of the estimates of the unpublished {@code totals}. */
  double[] computeErrors(List<TotalTruth> totals) {
    List<double[]> published =
        totals.stream().filter(TotalTruth::isPublished).map(SignalExposure::getWatts).toList();
    List<Double> errors = new ArrayList<>();
    double[] latestRound = new double[slotCount];
    for (TotalTruth total : totals) {
      double[] watts = getWatts(total);
      if (total.isPublished()) {
        latestRound = watts;
      } else if (published.stream().noneMatch(round -> Arrays.equals(round, watts))) {
        Set<DoubleBuffer> regressors = new LinkedHashSet<>(List.of(DoubleBuffer.wrap(latestRound)));
        vectorsByIteration.headMap(total.iteration(), true).descendingMap().values().stream()
            .limit(DECISION_COUNT)
            .flatMap(List::stream)
            .forEach(vector -> regressors.add(DoubleBuffer.wrap(vector)));
        errors.add(
            TrimmedFit.computeError(watts, regressors.stream().map(DoubleBuffer::array).toList()));
      }
    }
    return errors.stream().mapToDouble(Double::doubleValue).sorted().toArray();
  }

  private static double[] getWatts(TotalTruth total) {
    return Arrays.stream(total.watts()).asDoubleStream().toArray();
  }
}
