package org.treeplan.protocol.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.treeplan.protocol.authority.DropCounter;
import org.treeplan.protocol.gateway.GatewayNode;
import org.treeplan.protocol.message.Message;
import org.treeplan.protocol.runtime.ManualScheduler;
import org.treeplan.protocol.runtime.RecordingNetwork;
import org.treeplan.protocol.timing.Timeouts;

class RoutesTest {
  @Test
  void anOverloadedGatewayKeepsItsHostsLongerThanItIsAwaited() {
    Routes overloaded = new Routes(new ManualScheduler());
    overloaded.recordPresence(
        -1, Message.Presence.createComplete(IntStream.range(0, 12_000).toArray(), new int[0]));

    overloaded.removeSilentGateways(TimeUnit.SECONDS.toNanos(4));
    assertThat(overloaded.isSilent(-1)).isTrue();
    assertThat(overloaded.getGateway(0)).isEqualTo(-1);

    overloaded.removeSilentGateways(TimeUnit.SECONDS.toNanos(5));
    assertThat(overloaded.getGateway(0)).isEqualTo(Routes.NONE);
  }

  @Test
  void aStallOfThisReplicaDoesNotExpireAGateway() {
    ManualScheduler scheduler = new ManualScheduler();
    Routes routes = new Routes(scheduler);
    routes.recordPresence(-1, Message.Presence.createComplete(new int[] {0}, new int[0]));

    scheduler.runFor(Duration.ofSeconds(10));
    routes.removeSilentGateways(1);
    assertThat(routes.getGateway(0)).isEqualTo(-1);

    routes.removeSilentGateways(2 * Timeouts.PRESENCE_EXPIRY_NANOS);
    assertThat(routes.getGateway(0)).isEqualTo(Routes.NONE);
  }

  @Test
  void routesAHostToTheGatewayThatHasHeardFromItLast() {
    Routes routes = new Routes(new ManualScheduler());
    int[] hosts = {7};
    routes.recordPresence(-1, Message.Presence.createComplete(hosts, hosts));
    routes.recordPresence(-2, Message.Presence.createComplete(hosts, hosts));
    routes.recordPresence(-1, Message.Presence.createComplete(hosts, new int[0]));
    assertThat(routes.getGateway(7)).isEqualTo(-2);

    routes.removeGateway(-2);
    assertThat(routes.getGateway(7)).isEqualTo(-1);
    routes.removeGateway(-1);
    assertThat(routes.getConnectedHosts().isEmpty()).isTrue();
  }

  @Test
  void detectsALostChangeAndRecoversWithACompleteReport() {
    ManualScheduler scheduler = new ManualScheduler();
    var network = new RecordingNetwork();
    var gateway = new GatewayNode(scheduler, network, new DropCounter());
    Routes routes = new Routes(scheduler);
    BooleanSupplier deliverReport =
        () -> {
          scheduler.runFor(Duration.ofMillis(100));
          var reports = network.listMessages(RecordingNetwork.REPLICA, Message.Presence.class);
          return routes.recordPresence(-2, reports.get(reports.size() - 1));
        };
    gateway.receive(RecordingNetwork.REPLICA, new Message.RunList(List.of(), 0, 0, 0, 0, 4));
    gateway.receive(0, new Message.Watch(true));
    gateway.receive(1, new Message.Watch(true));
    assertThat(deliverReport.getAsBoolean()).isTrue();

    gateway.onDisconnected(0);
    gateway.receive(2, new Message.Watch(true));
    scheduler.runFor(Duration.ofMillis(100));
    gateway.receive(3, new Message.Watch(true));
    assertThat(deliverReport.getAsBoolean()).isFalse();

    gateway.receive(RecordingNetwork.REPLICA, new Message.PresenceRequest());
    assertThat(deliverReport.getAsBoolean()).isTrue();
    assertThat(routes.getConnectedHosts().stream()).containsExactly(1, 2, 3);
  }
}
