package org.treeplan.node.transport;

import io.netty.channel.epoll.EpollTcpInfo;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.treeplan.node.transport.CongestionWindow.Outcome;
import org.treeplan.protocol.runtime.Scheduler;

/**
 * Reads from TCP's statistics whether messages have been acknowledged. Used only on its scheduler.
 */
final class DeliveryWatcher {
  private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(4);

  /** Covers a slow link and a delayed acknowledgement. A retransmission may take far longer. */
  static final long TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private record Sample(
      Connection connection,
      long retransmissionCount,
      long sentNanos,
      Consumer<Outcome> listener) {}

  private final Scheduler scheduler;
  private final List<Sample> samples = new ArrayList<>();

  DeliveryWatcher(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  /** Reports the outcome of the message that {@code connection} is about to be sent. */
  void watchMessage(Optional<Connection> connection, Consumer<Outcome> listener) {
    // A host that has been offline since an earlier message is no sign of congestion.
    Optional<EpollTcpInfo> info =
        connection.flatMap(Connection::readTcpInfo).filter(state -> state.unacked() == 0);
    if (info.isEmpty()) {
      listener.accept(Outcome.UNKNOWN);
      return;
    }
    samples.add(
        new Sample(
            connection.orElseThrow(),
            info.get().totalRetrans(),
            scheduler.getNanoTime(),
            listener));
    if (samples.size() == 1) {
      scheduler.schedule(TICK_NANOS, this::checkSamples);
    }
  }

  private void checkSamples() {
    List<Sample> checked = List.copyOf(samples);
    samples.clear();
    for (Sample sample : checked) {
      findOutcome(sample).ifPresentOrElse(sample.listener(), () -> samples.add(sample));
    }
    if (!samples.isEmpty()) {
      scheduler.schedule(TICK_NANOS, this::checkSamples);
    }
  }

  private Optional<Outcome> findOutcome(Sample sample) {
    boolean isOverdue = scheduler.getNanoTime() - sample.sentNanos() > TIMEOUT_NANOS;
    if (sample.connection().hasDelayedFrames()) {
      return Optional.of(Outcome.UNKNOWN).filter(unused -> isOverdue);
    }
    EpollTcpInfo info = sample.connection().readTcpInfo().orElse(null);
    if (info == null) {
      return Optional.of(Outcome.UNKNOWN);
    }
    if (info.totalRetrans() > sample.retransmissionCount() || (isOverdue && info.unacked() > 0)) {
      return Optional.of(Outcome.LOST);
    }
    return info.unacked() == 0 ? Optional.of(Outcome.DELIVERED) : Optional.empty();
  }
}
