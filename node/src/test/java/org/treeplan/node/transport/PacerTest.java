package org.treeplan.node.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Random;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.treeplan.node.transport.CongestionWindow.Outcome;

/** Sends bursts through a queue of 400 messages, followed by a round trip of 40 ms. */
class PacerTest {
  private static final int BURST_SIZE = 16_000;

  private static final long ROUND_TRIP_NANOS = Duration.ofMillis(40).toNanos();

  private record Event(long dueNanos, Runnable task) {}

  private final PriorityQueue<Event> events =
      new PriorityQueue<>(Comparator.comparingLong(Event::dueNanos));
  private final Random random = new Random(1);
  private long nowNanos;
  private final CongestionWindow window = new CongestionWindow(1);
  private final Pacer pacer =
      new Pacer(window, () -> nowNanos, (host, listener) -> sampleListener = listener);
  private @Nullable Consumer<Outcome> sampleListener;
  private int messagesPerSecond = 6_000;
  private long queueCapacity = 300;
  private double linkLossShare;
  private double offlineShare;
  private long queueEndNanos;
  private int droppedCount;

  @Test
  void usesABottleneckWithLittleLossFromTheFirstBurst() {
    assertThat(measureRate(1)).isGreaterThan(0.9 * messagesPerSecond);
    assertThat(droppedCount).isLessThan(BURST_SIZE / 20);

    droppedCount = 0;
    assertThat(measureRate(20)).isGreaterThan(0.9 * messagesPerSecond);
    assertThat(droppedCount).isLessThan(20 * BURST_SIZE / 20);
  }

  @Test
  void growsOnAFastNetworkDespiteLossyLinksAndOfflineHosts() {
    messagesPerSecond = 100_000;
    queueCapacity = BURST_SIZE;
    linkLossShare = 0.01;
    offlineShare = 0.3;
    measureRate(20);

    assertThat(measureRate(5)).isGreaterThan(60_000);
  }

  @Test
  void followsTheCapacityOfTheNetworkDownAndUp() {
    // A burst begins with a whole window at once, so the queue must hold a round trip of messages.
    queueCapacity = 2_000;
    for (int capacity : new int[] {40_000, 8_000, 40_000}) {
      messagesPerSecond = capacity;
      measureRate(10);
      droppedCount = 0;

      assertThat(measureRate(5)).isBetween(0.7 * capacity, 1.2 * capacity);
      assertThat(droppedCount).isLessThan(5 * BURST_SIZE / 20);
    }
  }

  @Test
  void sendsNoMoreThanItsWindowIntoAStalledNetwork() {
    measureRate(5);
    droppedCount = 0;
    queueEndNanos = nowNanos + Duration.ofMillis(300).toNanos();
    double size = window.getSize();

    assertThat(measureRate(1)).isGreaterThan(0.7 * messagesPerSecond);
    assertThat(droppedCount).isLessThan((int) size + BURST_SIZE / 20);
  }

  @Test
  void staysSmallBehindABottleneckThatLosesNothing() {
    queueCapacity = BURST_SIZE;

    assertThat(measureRate(20)).isGreaterThan(0.9 * messagesPerSecond);
    assertThat(window.getSize()).isLessThan(1_000);
  }

  @Test
  void keepsAMinimumOnLinksThatLoseMuchAtAnyRate() {
    messagesPerSecond = 100_000;
    queueCapacity = BURST_SIZE;
    linkLossShare = 0.3;

    assertThat(measureRate(5)).isGreaterThan(4_000);
  }

  @Test
  void stopsWhileNothingIsAcknowledgedAndKeepsTheOrder() {
    List<Integer> numbers = IntStream.range(0, 1_000).boxed().toList();
    List<Integer> sent = new ArrayList<>();
    for (int number : numbers) {
      pacer.addMessage(
          number,
          () -> {
            sent.add(number);
            sendMessage();
          });
    }
    assertThat(sent).hasSize(576);

    runEvents();
    assertThat(sent).isEqualTo(numbers);
  }

  /** Returns the messages per second that the pacer has sent. */
  private double measureRate(int burstCount) {
    long[] sendingNanos = {0};
    for (int burst = 0; burst < burstCount; burst++) {
      long startNanos = nowNanos;
      IntStream.range(0, BURST_SIZE).forEach(host -> pacer.addMessage(host, this::sendMessage));
      pacer.addTask(() -> sendingNanos[0] += nowNanos - startNanos);
      runEvents();
    }
    return 1e9 * burstCount * BURST_SIZE / sendingNanos[0];
  }

  private void sendMessage() {
    long serviceNanos = 1_000_000_000 / messagesPerSecond;
    boolean isDropped = queueEndNanos - nowNanos > queueCapacity * serviceNanos;
    droppedCount += isDropped ? 1 : 0;
    queueEndNanos = Math.max(queueEndNanos, nowNanos) + (isDropped ? 0 : serviceNanos);
    Consumer<Outcome> listener = sampleListener;
    sampleListener = null;
    if (listener == null) {
      return;
    }
    if (random.nextDouble() < offlineShare) {
      events.add(new Event(nowNanos, () -> listener.accept(Outcome.UNKNOWN)));
    } else if (isDropped || random.nextDouble() < linkLossShare) {
      events.add(
          new Event(nowNanos + DeliveryWatcher.TIMEOUT_NANOS, () -> listener.accept(Outcome.LOST)));
    } else {
      events.add(
          new Event(queueEndNanos + ROUND_TRIP_NANOS, () -> listener.accept(Outcome.DELIVERED)));
    }
  }

  private void runEvents() {
    while (!events.isEmpty()) {
      Event event = events.remove();
      nowNanos = event.dueNanos();
      event.task().run();
    }
  }
}
