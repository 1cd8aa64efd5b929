package org.treeplan.node.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.treeplan.node.config.ClusterConfig;
import org.treeplan.node.config.Endpoint;
import org.treeplan.protocol.registry.Fingerprints;
import org.treeplan.protocol.registry.HostRecord;
import org.treeplan.protocol.runtime.Scheduler;

class CachingDirectoryTest implements Scheduler {
  private static final byte[] KEY = {1};
  private static final Endpoint ADDRESS = Endpoint.createLoopback(1);
  private static final ClusterConfig CLUSTER =
      new ClusterConfig(
          List.of(new ClusterConfig.Replica(ADDRESS, ADDRESS, ADDRESS)), ZoneId.of("UTC"), 900);

  private record Timer(long dueNanos, Runnable task) {}

  private final PriorityQueue<Timer> timers =
      new PriorityQueue<>(Comparator.comparingLong(Timer::dueNanos));
  private final List<int[]> queries = new ArrayList<>();
  private CompletableFuture<List<HostRecord>> answer =
      CompletableFuture.completedFuture(
          List.of(
              new HostRecord(
                  1,
                  "home",
                  Optional.of("home.example:7000"),
                  Optional.of(Fingerprints.hashBytes(KEY)))));
  private final PeerDirectory directory =
      new CachingDirectory(
          CLUSTER,
          this,
          hosts -> {
            queries.add(hosts);
            return answer;
          });
  private long nowNanos;

  @Test
  void batchesAndCachesLookups() {
    var enrolled = directory.findAddress(1);
    assertThat(awaitResult(directory.findAddress(2))).isEmpty();
    assertThat(awaitResult(enrolled).orElseThrow().getHostString()).isEqualTo("home.example");
    assertThat(awaitResult(directory.isAuthorized(1, KEY))).isTrue();
    assertThat(queries).containsExactly(new int[] {1, 2});
  }

  @Test
  void refusesAReplacedKeyARemovedHostAndAnUnknownReplica() {
    assertThat(awaitResult(directory.isAuthorized(1, new byte[] {2}))).isFalse();
    assertThat(awaitResult(directory.isAuthorized(2, KEY))).isFalse();
    assertThat(awaitResult(directory.isAuthorized(-2, KEY))).isFalse();
  }

  @Test
  void keepsARevocationWhileTheLedgerIsUnreachable() {
    assertThat(awaitResult(directory.isAuthorized(1, KEY))).isTrue();
    expireCache(CompletableFuture.completedFuture(List.of()));
    assertThat(awaitResult(directory.isAuthorized(1, KEY))).isFalse();
    expireCache(new CompletableFuture<>());
    assertThat(awaitResult(directory.isAuthorized(1, KEY))).isFalse();
  }

  @Test
  void keepsPeersWhileTheLedgerIsUnreachable() {
    assertThat(awaitResult(directory.findAddress(1))).isPresent();
    expireCache(CompletableFuture.failedFuture(new IOException("no quorum")));
    assertThat(awaitResult(directory.findAddress(1))).isPresent();
    assertThat(awaitResult(directory.isAuthorized(1, KEY))).isTrue();
    assertThat(awaitResult(directory.isAuthorized(2, KEY))).isTrue();
  }

  private void expireCache(CompletableFuture<List<HostRecord>> nextAnswer) {
    nowNanos += TimeUnit.MINUTES.toNanos(1);
    answer = nextAnswer;
  }

  private <T> T awaitResult(CompletableFuture<T> result) {
    while (!result.isDone()) {
      Timer timer = timers.remove();
      nowNanos = Math.max(nowNanos, timer.dueNanos());
      timer.task().run();
    }
    return result.join();
  }

  @Override
  public long getNanoTime() {
    return nowNanos;
  }

  @Override
  public void schedule(long delayNanos, Runnable task) {
    timers.add(new Timer(nowNanos + delayNanos, task));
  }

  @Override
  public void execute(Runnable task) {
    schedule(0, task);
  }
}
