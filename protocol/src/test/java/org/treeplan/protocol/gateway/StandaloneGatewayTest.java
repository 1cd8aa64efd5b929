package org.treeplan.protocol.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.treeplan.protocol.runtime.RecordingNetwork.REPLICA;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.treeplan.protocol.authority.DropCounter;
import org.treeplan.protocol.message.Call;
import org.treeplan.protocol.message.Message;
import org.treeplan.protocol.message.Reply;
import org.treeplan.protocol.runtime.ManualScheduler;
import org.treeplan.protocol.runtime.Peers;
import org.treeplan.protocol.runtime.RecordingNetwork;

class StandaloneGatewayTest {
  private static final int GATEWAY = Peers.getGatewayPeer(0);

  private final ManualScheduler scheduler = new ManualScheduler();
  private final RecordingNetwork network = new RecordingNetwork();
  private final List<Predicate<String>> keyFilters = new ArrayList<>();
  private int fullCheckCount;
  private final StandaloneGateway gateway =
      new StandaloneGateway(
          GATEWAY,
          scheduler,
          network,
          new DropCounter(),
          new Random(1),
          () -> fullCheckCount++,
          keyFilters::add);

  @Test
  void checksOnlyTheRevokedKeysAfterARevocation() {
    announceRevocationHash(0);
    announceRevocationHash(1);
    Call request = network.listMessages(REPLICA, Message.Forwarded.class).get(0).call();
    var reply = new Reply.RevokedKeys(new int[] {"revoked".hashCode()});
    gateway.receive(
        REPLICA,
        new Message.Forwarded(
            GATEWAY, new Call.LedgerResponse(((Call.LedgerRequest) request).id(), reply)));

    assertThat(fullCheckCount).isOne();
    assertThat(keyFilters.get(0)).accepts("revoked").rejects("valid");
  }

  @Test
  void checksAllKeysIfTheRevokedOnesAreUnknownOrTheLeaderWasAbsent() {
    announceRevocationHash(0);
    announceRevocationHash(1);
    scheduler.runFor(Duration.ofSeconds(30));
    assertThat(fullCheckCount).isEqualTo(2);

    announceRevocationHash(1);
    assertThat(fullCheckCount).isEqualTo(3);
    assertThat(keyFilters).isEmpty();
  }

  private void announceRevocationHash(int hash) {
    gateway.receive(REPLICA, new Message.RunList(List.of(), 0, 0, hash, 0, 1));
  }
}
