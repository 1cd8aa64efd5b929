package org.treeplan.protocol.host;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.treeplan.protocol.authority.Grant;
import org.treeplan.protocol.authority.SignedGrant;
import org.treeplan.protocol.message.IterationKind;
import org.treeplan.protocol.message.Message;
import org.treeplan.protocol.message.Poll;
import org.treeplan.protocol.run.RunPhase;
import org.treeplan.protocol.runtime.ManualScheduler;
import org.treeplan.protocol.runtime.Network;
import org.treeplan.protocol.runtime.Peers;

class UplinkTest {
  private static final int HOST_COUNT = 1000;

  private final List<Integer> disconnectedPeers = new ArrayList<>();
  private int sentMessageCount;
  private List<Integer> knownGateways = List.of(-1, -2, -3);
  private final ManualScheduler scheduler = new ManualScheduler();
  private final Network<Message> network =
      new Network<>() {
        @Override
        public void send(int peer, Message message) {
          sentMessageCount++;
        }

        @Override
        public List<Integer> getReplicas() {
          return List.of(-1, -2, -3);
        }

        @Override
        public List<Integer> getGateways() {
          return knownGateways;
        }

        @Override
        public void disconnect(int peer) {
          disconnectedPeers.add(peer);
        }
      };

  @Test
  void spreadsTheReturnsToPreferredGatewaysAfterARun() {
    List<Uplink> uplinks = IntStream.range(0, HOST_COUNT).mapToObj(this::startUplink).toList();
    List<Integer> preferredGateways = uplinks.stream().map(Uplink::getGateway).toList();
    answerForOneSecond(uplinks, true);
    uplinks.forEach(uplink -> uplink.onDisconnected(uplink.getGateway()));
    for (int second = 0; second < 700; second++) {
      assertThat(answerForOneSecond(uplinks, true)).isZero();
    }

    assertThat(answerForOneSecond(uplinks, false)).isZero();
    for (int second = 0; second < 300; second++) {
      assertThat(answerForOneSecond(uplinks, false)).isLessThan(HOST_COUNT / 50);
    }
    assertThat(uplinks).map(Uplink::getGateway).isEqualTo(preferredGateways);
  }

  @Test
  void leavesTheReplicasOfALargeClusterUntilAllGatewaysHaveFailed() {
    List<Uplink> uplinks = IntStream.range(0, HOST_COUNT).mapToObj(this::startUplink).toList();
    answerForOneSecond(uplinks, true);
    knownGateways = List.of(-1, -2, -3, -1001, -1002, -1003);
    for (int failureCount = 0; failureCount < 3; failureCount++) {
      answerForOneSecond(uplinks, true);
      answerForOneSecond(uplinks, true);
      assertThat(uplinks).map(Uplink::getGateway).containsOnly(-1001, -1002, -1003);
      uplinks.forEach(uplink -> uplink.onDisconnected(uplink.getGateway()));
    }
    assertThat(uplinks).map(Uplink::getGateway).containsOnly(-1, -2, -3);
  }

  @Test
  void keepsASilentConnectionUntilAnotherGatewayAnswers() {
    Message list = new Message.RunList(List.of(), 0, 0, 0, 0, HOST_COUNT);
    Uplink uplink = startUplink(0);
    int first = uplink.getGateway();
    answerForOneSecond(List.of(uplink), true);
    scheduler.runFor(Duration.ofSeconds(12));
    assertThat(uplink.getGateway()).isNotEqualTo(first);

    assertThat(uplink.accept(first, list)).isTrue();
    assertThat(uplink.isAttached()).isTrue();
    assertThat(disconnectedPeers).hasSize(1).doesNotContain(first);

    while (uplink.isAttached()) {
      scheduler.runFor(Duration.ofMillis(500));
    }
    assertThat(uplink.accept(uplink.getGateway(), list)).isTrue();
    assertThat(disconnectedPeers).endsWith(first);
    assertThat(uplink.accept(first, list)).isFalse();
  }

  @Test
  void triesTheNextGatewayOfASmallClusterInEachTick() {
    Uplink uplink = startUplink(0);
    refuseFor(List.of(uplink), 60);
    assertThat(sentMessageCount).isEqualTo(1 + 120);
  }

  @Test
  void spreadsTheAttemptsOfALargeClusterAndBacksOff() {
    knownGateways = listGateways(64);
    List<Uplink> uplinks = IntStream.range(0, HOST_COUNT).mapToObj(this::startUplink).toList();
    assertThat(sentMessageCount).isBetween(HOST_COUNT / 32, HOST_COUNT / 8);

    refuseFor(uplinks, 30);
    sentMessageCount = 0;
    refuseFor(uplinks, 30);
    assertThat(sentMessageCount).isBetween(HOST_COUNT, 5 * HOST_COUNT / 2);
  }

  @Test
  void staysInTheQueueOfOneOf64GatewaysFor45Seconds() {
    knownGateways = listGateways(64);
    Uplink uplink = startUplink(0);
    int gateway = uplink.getGateway();

    scheduler.runFor(Duration.ofSeconds(45));
    assertThat(disconnectedPeers).isEmpty();
    scheduler.runFor(Duration.ofSeconds(20));
    assertThat(disconnectedPeers).contains(gateway);
    assertThat(uplink.getGateway()).isNotEqualTo(gateway);
  }

  @Test
  void spreadsTheProbesOfAMillionHostsAfterAnAnnouncement() {
    List<Uplink> uplinks = IntStream.range(0, HOST_COUNT).mapToObj(this::startUplink).toList();
    uplinks.forEach(uplink -> uplink.setHostCount(1_000_000));
    answerForOneSecond(uplinks, true);
    sentMessageCount = 0;
    scheduler.runFor(Duration.ofSeconds(23));
    assertThat(sentMessageCount).isZero();
    scheduler.runFor(Duration.ofSeconds(4));
    assertThat(sentMessageCount).isBetween(HOST_COUNT / 20, HOST_COUNT / 5);
  }

  @Test
  void probesWithinTenSecondsOfAnUnansweredRequestAmongAMillionHosts() {
    Uplink uplink = startUplink(0);
    uplink.setHostCount(1_000_000);
    answerForOneSecond(List.of(uplink), true);
    uplink.suspectGateway();
    sentMessageCount = 0;
    scheduler.runFor(Duration.ofSeconds(10));
    assertThat(sentMessageCount).isOne();
  }

  @Test
  void waitsForAQueuedHandshake() {
    Uplink uplink = startUplink(0);
    int gateway = uplink.getGateway();
    scheduler.runFor(Duration.ofSeconds(5));
    assertThat(uplink.getGateway()).isEqualTo(gateway);
    scheduler.runFor(Duration.ofSeconds(1));
    assertThat(uplink.getGateway()).isNotEqualTo(gateway);
  }

  @Test
  void aHostOfManyAgentsRetriesItsPreferredGatewayOnceWhenTheLedgerIsUp() {
    Uplink uplink = new Uplink(scheduler, network, 1, true, () -> {});
    uplink.start();
    Message list = new Message.RunList(List.of(), 0, 0, 0, 0, 16);

    scheduler.runFor(Duration.ofSeconds(2));
    assertThat(uplink.accept(uplink.getGateway(), list)).isFalse();
    assertThat(uplink.getGateway()).isEqualTo(-2);

    scheduler.runFor(Duration.ofSeconds(4));
    assertThat(uplink.accept(uplink.getGateway(), list)).isTrue();
    assertThat(uplink.getGateway()).isNotEqualTo(-2);
  }

  @Test
  void probesABusyGatewayRarelyAndKeepsItAfterARun() {
    Uplink uplink = startUplink(0);
    answerForOneSecond(List.of(uplink), false);
    uplink.suspectGateway();
    sentMessageCount = 0;
    scheduler.runFor(Duration.ofSeconds(15));
    assertThat(uplink.isAttached()).isTrue();
    assertThat(sentMessageCount).isEqualTo(6);
    scheduler.runFor(Duration.ofSeconds(5));
    assertThat(uplink.isAttached()).isFalse();
  }

  /** A gateway that loses power closes no connection, so only a probe finds that out. */
  @Test
  void probesSoonAfterARunAndRarelyLater() {
    Uplink uplink = startUplink(0);
    uplink.setHostCount(0);
    answerForOneSecond(List.of(uplink), true);
    List<Integer> delaySeconds = new ArrayList<>();
    while (delaySeconds.size() < 6) {
      sentMessageCount = 0;
      answerForOneSecond(List.of(uplink), false);
      int seconds = 1;
      for (; sentMessageCount == 0; seconds++) {
        scheduler.runFor(Duration.ofSeconds(1));
      }
      delaySeconds.add(seconds);
    }
    assertThat(delaySeconds).containsExactly(3, 6, 12, 24, 30, 30);
  }

  @Test
  void asksAgainForARunListThatWasLostBeforeTheFirstPoll() {
    Uplink uplink = startUplink(0);
    var grant = new SignedGrant(new Grant(1, 1, 0, new byte[0], 0, false), new byte[0]);
    var poll = new Poll(grant, 1, IterationKind.ROLL_CALL, 0, true, Optional.empty(), 1, 0);
    uplink.accept(uplink.getGateway(), new Message.HostPoll(poll, List.of()));
    sentMessageCount = 0;

    scheduler.runFor(Duration.ofMillis(600));
    assertThat(sentMessageCount).isOne();

    answerForOneSecond(List.of(uplink), true);
    assertThat(sentMessageCount).isOne();
  }

  private static List<Integer> listGateways(int standaloneCount) {
    return IntStream.range(-3, standaloneCount)
        .mapToObj(index -> index < 0 ? index : Peers.getGatewayPeer(index))
        .toList();
  }

  private void refuseFor(List<Uplink> uplinks, int seconds) {
    for (int tick = 0; tick < 2 * seconds; tick++) {
      uplinks.forEach(uplink -> uplink.onDisconnected(uplink.getGateway()));
      scheduler.runFor(Duration.ofMillis(500));
    }
  }

  private Uplink startUplink(int host) {
    Uplink uplink = new Uplink(scheduler, network, host, false, () -> {});
    uplink.setHostCount(40_000);
    uplink.start();
    return uplink;
  }

  /** Returns the number of hosts that change their gateway in that second. */
  private long answerForOneSecond(List<Uplink> uplinks, boolean isUrgent) {
    Message.RunSummary run =
        new Message.RunSummary(
            1,
            "run",
            isUrgent ? RunPhase.OPTIMIZING : RunPhase.FINAL,
            HOST_COUNT,
            isUrgent,
            !isUrgent,
            Optional.empty());
    List<Integer> gateways = uplinks.stream().map(Uplink::getGateway).toList();
    uplinks.forEach(
        uplink ->
            uplink.accept(
                uplink.getGateway(), new Message.RunList(List.of(run), 1, 0, 0, 0, HOST_COUNT)));
    scheduler.runFor(Duration.ofSeconds(1));
    return IntStream.range(0, uplinks.size())
        .filter(host -> uplinks.get(host).getGateway() != gateways.get(host))
        .count();
  }
}
