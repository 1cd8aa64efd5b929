package org.treeplan.protocol.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.treeplan.protocol.authority.DropCounter;
import org.treeplan.protocol.message.Call;
import org.treeplan.protocol.message.Message;
import org.treeplan.protocol.message.Query;
import org.treeplan.protocol.message.Reply;
import org.treeplan.protocol.run.RunPhase;
import org.treeplan.protocol.runtime.ManualScheduler;
import org.treeplan.protocol.runtime.RecordingNetwork;
import org.treeplan.protocol.runtime.RefusedException;

class GatewayNodeTest {
  private static final Message.RunList LIST = new Message.RunList(List.of(), 0, 0, 0, 0, 40_000);

  private final ManualScheduler scheduler = new ManualScheduler();
  private final RecordingNetwork network = new RecordingNetwork();
  private final GatewayNode gateway = new GatewayNode(scheduler, network, new DropCounter());

  @Test
  void answersOnlyThePendingProbesWhenABusyLeaderReturns() {
    gateway.receiveFromReplica(RecordingNetwork.REPLICA, LIST);
    gateway.receiveFromHost(0, new Message.Watch(true));
    scheduler.runFor(Duration.ofSeconds(6));
    assertThat(gateway.hasLeader()).isTrue();
    scheduler.runFor(Duration.ofSeconds(2));
    gateway.receiveFromHost(1, new Message.Watch(true));
    assertThat(network.listMessages(1, Message.RunList.class)).isEmpty();

    gateway.receiveFromReplica(RecordingNetwork.REPLICA, LIST);
    assertThat(network.listMessages(0, Message.RunList.class)).hasSize(1);
    assertThat(network.listMessages(1, Message.RunList.class)).hasSize(1);
  }

  @Test
  void announcesASettledRoundButNeitherRoundZeroNorAResumedSearch() {
    List<Message.RunList> lists =
        List.of(
            createList(RunPhase.JOINING, Optional.empty()),
            createList(RunPhase.OPTIMIZING, Optional.empty()),
            createList(RunPhase.OPTIMIZING, Optional.of(1)),
            createList(RunPhase.OPTIMIZING, Optional.empty()),
            createList(RunPhase.OPTIMIZING, Optional.of(2)),
            createList(RunPhase.FINAL, Optional.of(2)));
    gateway.receiveFromHost(0, new Message.Watch(true));
    for (Message.RunList list : lists) {
      gateway.receiveFromReplica(RecordingNetwork.REPLICA, list);
      answerLastGroup(new Reply.Done());
    }
    assertThat(network.listMessages(0, Message.RunList.class))
        .containsExactly(lists.get(0), lists.get(5));
    Query query = lists.get(2).runs().get(0).createTokenQuery();
    assertThat(network.listMessages(0, Message.RunUpdate.class))
        .containsExactly(
            new Message.RunUpdate(lists.get(2), query, new Reply.Done()),
            new Message.RunUpdate(lists.get(4), query, new Reply.Done()));
  }

  @Test
  void sendsEachHostOneMessageWithANewRunAndItsDefinition() {
    int hostCount = Query.MAX_LOOKUP_COUNT + 1;
    Message.RunList list = openRun(hostCount);
    answerLastGroup(new Reply.Done());
    assertThat(network.listMessages(hostCount - 1, Message.RunUpdate.class)).isEmpty();
    answerLastGroup(new Reply.Done());

    for (int host : new int[] {0, hostCount - 1}) {
      assertThat(network.listMessages(host, Message.class))
          .containsExactly(
              LIST, new Message.RunUpdate(list, new Query.GetSpec(1), new Reply.Done()));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"refusal", "timeout", "disconnection"})
  void announcesANewRunWithoutItsDefinitionIfTheReplicaFails(String failure) {
    openRun(1);
    switch (failure) {
      case "refusal" -> answerLastGroup(new Reply.Refused(RefusedException.Reason.UNAVAILABLE, ""));
      case "timeout" -> scheduler.runFor(Duration.ofSeconds(1));
      default -> gateway.onDisconnected(RecordingNetwork.REPLICA);
    }

    assertThat(network.listMessages(0, Message.RunUpdate.class)).isEmpty();
    assertThat(network.listMessages(0, Message.RunList.class))
        .extracting(Message.RunList::runCount)
        .containsExactly(0, 1);
  }

  /** Only replica -3 works, while the others replay their logs or have no quorum. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void deliversTheFinalRoundWithinThreeSecondsDespiteSlowReplicas(boolean isRefusing) {
    network.replicas = List.of(-1, -2, -3);
    int hostCount = 4 * Query.MAX_LOOKUP_COUNT;
    gateway.receiveFromReplica(-3, new Message.RunList(List.of(), 0, 0, 0, 0, 200_000));
    IntStream.range(0, hostCount)
        .forEach(host -> gateway.receiveFromHost(host, new Message.Watch(true)));
    var run = new Message.RunSummary(1, "run", RunPhase.FINAL, 1, false, true, Optional.of(1));
    gateway.receiveFromReplica(-3, new Message.RunList(List.of(run), 1, 0, 0, 0, 200_000));
    // This host connects later, and so sends the query itself.
    gateway.receiveFromHost(
        hostCount, new Message.Forwarded(-1, new Call.LedgerRequest(7, run.createTokenQuery())));

    int[] answeredCounts = new int[3];
    for (int step = 0; step < 30; step++) {
      scheduler.runFor(Duration.ofMillis(100));
      for (int index = isRefusing ? 0 : 2; index < 3; index++) {
        List<Message.GroupQuery> groups =
            network.listMessages(-1 - index, Message.GroupQuery.class);
        Reply reply =
            index == 2
                ? new Reply.Done()
                : new Reply.Refused(RefusedException.Reason.UNAVAILABLE, "");
        while (answeredCounts[index] < groups.size()) {
          answerGroup(-1 - index, groups.get(answeredCounts[index]++), reply);
        }
      }
    }

    for (int host = 0; host < hostCount; host += Query.MAX_LOOKUP_COUNT / 2) {
      assertThat(network.listMessages(host, Message.class))
          .hasExactlyElementsOfTypes(Message.RunList.class, Message.RunUpdate.class);
    }
    assertThat(network.listMessages(hostCount, Message.Forwarded.class))
        .containsExactly(new Message.Forwarded(-3, new Call.LedgerResponse(7, new Reply.Done())));
  }

  @Test
  void announcesAChangeOfTheReplicasToIdleHosts() {
    gateway.receiveFromReplica(RecordingNetwork.REPLICA, LIST);
    gateway.receiveFromHost(0, new Message.Watch(true));
    var changed = new Message.RunList(List.of(), 0, 0, 0, 7, 40_000);
    gateway.receiveFromReplica(RecordingNetwork.REPLICA, changed);
    assertThat(network.listMessages(0, Message.RunList.class)).endsWith(changed);
  }

  @Test
  void divertsARequestForARemovedReplica() {
    var request = new Call.LedgerRequest(1, new Query.GetAgents(new int[] {0}));
    gateway.receiveFromHost(0, new Message.Forwarded(-9, request));
    assertThat(network.listMessages(RecordingNetwork.REPLICA, Message.Forwarded.class))
        .containsExactly(new Message.Forwarded(0, request));
  }

  @Test
  void mergesEqualQueriesAndResendsThoseOfALostReplica() {
    network.replicas = List.of(-1, -2);
    Query query = new Query.GetSpec(7);
    IntStream.of(5, 3)
        .forEach(
            host ->
                gateway.receiveFromHost(
                    host, new Message.Forwarded(-1, new Call.LedgerRequest(10 + host, query))));
    scheduler.runFor(Duration.ofMillis(1));
    var first = new Message.Caller(3, 13);
    var second = new Message.Caller(5, 15);
    assertThat(network.listMessages(-1, Message.GroupQuery.class))
        .containsExactly(new Message.GroupQuery(query, List.of(first, second)));

    gateway.receiveFromReplica(
        -1,
        new Message.GroupReply(
            new Reply.Done(), List.of(new Message.Recipient(first, 0, new int[0]))));
    assertThat(network.listMessages(3, Message.Forwarded.class))
        .containsExactly(new Message.Forwarded(-1, new Call.LedgerResponse(13, new Reply.Done())));
    gateway.onDisconnected(-1);
    scheduler.runFor(Duration.ofMillis(1));
    assertThat(network.listMessages(-2, Message.GroupQuery.class))
        .containsExactly(new Message.GroupQuery(query, List.of(second)));
  }

  private Message.RunList openRun(int hostCount) {
    gateway.receiveFromReplica(RecordingNetwork.REPLICA, LIST);
    IntStream.range(0, hostCount)
        .forEach(host -> gateway.receiveFromHost(host, new Message.Watch(true)));
    Message.RunList list = createList(RunPhase.JOINING, Optional.empty());
    gateway.receiveFromReplica(RecordingNetwork.REPLICA, list);
    return list;
  }

  private void answerLastGroup(Reply reply) {
    network.listMessages(RecordingNetwork.REPLICA, Message.GroupQuery.class).stream()
        .reduce((earlier, later) -> later)
        .ifPresent(group -> answerGroup(RecordingNetwork.REPLICA, group, reply));
  }

  private void answerGroup(int replica, Message.GroupQuery group, Reply reply) {
    List<Message.Recipient> recipients =
        group.callers().stream()
            .map(caller -> new Message.Recipient(caller, 0, new int[0]))
            .toList();
    gateway.receiveFromReplica(replica, new Message.GroupReply(reply, recipients));
  }

  private static Message.RunList createList(RunPhase phase, Optional<Integer> settledRound) {
    var run = new Message.RunSummary(1, "run", phase, 1, true, false, settledRound);
    return new Message.RunList(List.of(run), 1, 0, 0, 0, 1);
  }
}
