package org.treeplan.protocol.agent;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.treeplan.protocol.message.Command;
import org.treeplan.protocol.message.Message;
import org.treeplan.protocol.message.Query;
import org.treeplan.protocol.message.Reply;

class LedgerClientTest {
  private final FakeNode node = new FakeNode();
  private final LedgerClient client = new LedgerClient(node, node, new SplittableRandom(1));

  @Test
  void backupIsRetriedMuchLaterThanAQueryOfTheRoot() {
    client.call(new Query.GetProgress(1), reply -> {});
    long queryDelayNanos = node.retryDelayNanos;
    client.call(new Command.StoreBackups(1, List.of()), reply -> {});

    assertThat(node.retryDelayNanos).isGreaterThan(10 * queryDelayNanos);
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
