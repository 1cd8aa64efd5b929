package org.treeplan.protocol.agent;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.treeplan.protocol.message.Command;
import org.treeplan.protocol.message.Message;
import org.treeplan.protocol.message.Query;
import org.treeplan.protocol.message.Reply;
import org.treeplan.protocol.run.JoinBatch;
import org.treeplan.protocol.token.TokenUpdate;

class LedgerClientTest {
  private final FakeNode node = new FakeNode();
  private final LedgerClient client = new LedgerClient(node, node, new SplittableRandom(1));

  @Test
  void bulkCommandsAreRetriedMuchLaterThanAQueryOfTheRoot() {
    client.call(new Query.GetProgress(1), reply -> {});
    long queryDelayNanos = node.retryDelayNanos;
    client.call(new Command.StoreBackups(1, List.of()), reply -> {});

    assertThat(node.retryDelayNanos).isGreaterThan(10 * queryDelayNanos);
    BitSet joiners = new BitSet();
    joiners.set(0, 1 << 20);
    var tokens = new TokenUpdate(1, joiners, new byte[1 << 20], new long[1 << 20]);
    client.call(new Command.RecordJoins(1, 1, new JoinBatch(new long[0], tokens)), reply -> {});
    assertThat(node.retryDelayNanos).isGreaterThan(4 * queryDelayNanos);
  }

  @Test
  void splitsALargeLookupIntoConsecutiveQueries() {
    int[] numbers = IntStream.rangeClosed(0, Query.MAX_LOOKUP_COUNT).toArray();
    var result =
        client.fetchPages(numbers, Query.GetAgents::new, Reply.Agents.class, Reply.Agents::agents);
    for (int expectedSize : new int[] {Query.MAX_LOOKUP_COUNT, 1}) {
      Message.LedgerRequest request = node.getLastRequest();
      int[] page = ((Query.GetAgents) request.request()).agents();
      assertThat(page).hasSize(expectedSize);
      List<Reply.PublicAgent> agents =
          Arrays.stream(page)
              .mapToObj(agent -> new Reply.PublicAgent(agent, new byte[0], 0))
              .toList();
      client.receive(-1, new Message.LedgerResponse(request.id(), new Reply.Agents(agents)));
    }
    assertThat(result.getNow(List.of()).stream().mapToInt(Reply.PublicAgent::number).toArray())
        .isEqualTo(numbers);
  }

  @Test
  void lookupStaysAtItsReplicaWhenAnotherRequestFailsOver() {
    client.call(new Query.GetProgress(1), reply -> {});
    node.retry.run();
    int firstReplica = node.peers.get(0);
    int secondReplica = node.peers.get(1);
    client.receive(
        secondReplica, new Message.LedgerResponse(node.getLastRequest().id(), new Reply.Done()));
    client.call(new Query.GetProgress(1), reply -> {});
    client.call(new Query.GetHosts(new int[] {0}), reply -> {});

    assertThat(secondReplica).isNotEqualTo(firstReplica);
    assertThat(node.peers).endsWith(secondReplica, firstReplica);
  }
}
