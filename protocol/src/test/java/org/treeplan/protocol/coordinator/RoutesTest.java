package org.treeplan.protocol.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.BitSet;
import org.junit.jupiter.api.Test;
import org.treeplan.protocol.message.Message;
import org.treeplan.protocol.runtime.ManualScheduler;
import org.treeplan.protocol.timing.Timeouts;

class RoutesTest {
  @Test
  void aStallOfThisReplicaDoesNotExpireAGateway() {
    ManualScheduler scheduler = new ManualScheduler();
    Routes routes = new Routes(scheduler);
    routes.recordPresence(-1, new Message.Presence(BitSet.valueOf(new long[] {1}), new BitSet()));

    scheduler.runFor(Duration.ofSeconds(10));
    routes.removeSilentGateways(1);
    assertThat(routes.getGateway(0)).isEqualTo(-1);

    routes.removeSilentGateways(2 * Timeouts.PRESENCE_EXPIRY_NANOS);
    assertThat(routes.getGateway(0)).isEqualTo(Routes.NONE);
  }
}
