package org.treeplan.protocol.agent;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.treeplan.protocol.message.Call;
import org.treeplan.protocol.message.Command;
import org.treeplan.protocol.message.Query;
import org.treeplan.protocol.message.Reply;
import org.treeplan.protocol.runtime.ManualScheduler;
import org.treeplan.protocol.timing.Timeouts;

class LedgerClientTest {
  private final ManualScheduler scheduler = new ManualScheduler();
  private final List<Integer> replicas = new ArrayList<>();
  private final Deque<Call.LedgerRequest> requests = new ArrayDeque<>();
  private final LedgerClient client =
      new LedgerClient(
          scheduler,
          () -> List.of(-1, -2, -3),
          () -> -2,
          (replica, request, isRetry) -> {
            replicas.add(replica);
            requests.add(request);
          },
          new SplittableRandom(1));

  @Test
  void asksTheNearestReplicaFirstAndThenTheOthers() {
    client.call(new Query.GetSpec(1), reply -> {});
    scheduler.runFor(Duration.ofSeconds(2));

    assertThat(replicas).startsWith(-2, -3, -1);
  }

  @Test
  void usesAPrefetchedReplyOnceAndOnlyForItsQuery() {
    List<Reply> replies = new ArrayList<>();
    client.runWithPrefetchedReply(
        new Query.GetSpec(1),
        new Reply.Done(),
        () -> client.call(new Query.GetSpec(2), replies::add));
    client.call(new Query.GetSpec(1), replies::add);
    assertThat(requests).hasSize(2);

    client.runWithPrefetchedReply(
        new Query.GetSpec(3),
        new Reply.Done(),
        () -> client.call(new Query.GetSpec(3), replies::add));
    scheduler.runFor(Duration.ZERO);
    assertThat(requests).hasSize(2);
    assertThat(replies).containsExactly(new Reply.Done());
  }

  @Test
  void retriesABulkCommandMuchLaterThanAQuery() {
    client.call(new Command.StoreBackups("2027-01-12", 1, List.of()), reply -> {});
    scheduler.runFor(Duration.ofSeconds(4));
    assertThat(requests).hasSize(1);

    scheduler.runFor(Duration.ofSeconds(2));
    assertThat(requests).hasSize(2);
  }

  @Test
  void waitsLongerForABusyLedgerThanForOneWithoutALeader() {
    AtomicBoolean hasLeader = new AtomicBoolean(true);
    client.setQueueingNanos(Timeouts.computeQueueingNanos(40_000), hasLeader::get);
    var result = client.fetch(new Query.GetGateways(), Reply.Done.class);
    scheduler.runFor(Duration.ofSeconds(30));
    client.receive(-1, new Call.LedgerResponse(requests.getFirst().id(), new Reply.Done()));
    assertThat(result).isCompleted();

    hasLeader.set(false);
    result = client.fetch(new Query.GetGateways(), Reply.Done.class);
    scheduler.runFor(Duration.ofSeconds(16));
    assertThat(result).isCompletedExceptionally();
  }

  @Test
  void splitsALargeLookupIntoConsecutiveQueries() {
    int[] numbers = IntStream.rangeClosed(0, Query.MAX_LOOKUP_COUNT).toArray();
    var result =
        client.fetchPages(numbers, Query.GetAgents::new, Reply.Agents.class, Reply.Agents::agents);

    for (int expectedSize : new int[] {Query.MAX_LOOKUP_COUNT, 1}) {
      Call.LedgerRequest request = requests.getLast();
      int[] page = ((Query.GetAgents) request.request()).agents();
      assertThat(page).hasSize(expectedSize);
      List<Reply.PublicAgent> agents =
          Arrays.stream(page)
              .mapToObj(agent -> new Reply.PublicAgent(agent, new byte[0], false, 0, false))
              .toList();
      client.receive(-1, new Call.LedgerResponse(request.id(), new Reply.Agents(agents)));
    }

    assertThat(result.getNow(List.of()).stream().mapToInt(Reply.PublicAgent::number).toArray())
        .isEqualTo(numbers);
  }
}
