package org.treeplan.testkit.privacy;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.DoubleStream;
import java.util.stream.Stream;
import org.treeplan.core.plan.Aggregate;
import org.treeplan.protocol.message.Call;
import org.treeplan.protocol.message.Message;
import org.treeplan.protocol.message.RoleResult;
import org.treeplan.testkit.simulation.Observer;
import org.treeplan.testkit.simulation.check.TotalTruth;

/**
 * Measures how well signals give the working totals of one run without frozen slots. It fits each
 * total on the latest other round and on all vectors in the root's last two orders. That favors the
 * observer: the coefficients come from the true total, and only the best half of the slots count.
 */
final class SignalExposure implements Observer {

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

  /** Returns the ascending RMS errors of the fits of the {@code totals} that are no round. */
  double[] computeErrorWatts(List<WorkingTotal> totals, List<TotalTruth> recorded) {
    List<long[]> published = recorded.stream().map(TotalTruth::computeWatts).toList();
    long[] round = published.get(0);
    DoubleStream.Builder errors = DoubleStream.builder();
    for (WorkingTotal total : totals) {
      if (published.stream().anyMatch(watts -> Arrays.equals(watts, total.watts()))) {
        round = total.watts();
        continue;
      }
      Stream<double[]> signals =
          vectorsByIteration.headMap(total.iteration(), true).descendingMap().values().stream()
              .limit(ORDER_COUNT)
              .flatMap(List::stream);
      errors.add(
          TrimmedFit.computeError(
              toDoubles(total.watts()),
              Stream.concat(Stream.of(toDoubles(round)), signals).toList()));
    }
    return errors.build().sorted().toArray();
  }

  private static double[] toDoubles(long[] watts) {
    return Arrays.stream(watts).asDoubleStream().toArray();
  }
}
