package org.treeplan.protocol.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.treeplan.protocol.authority.Grant;
import org.treeplan.protocol.authority.SignedGrant;
import org.treeplan.protocol.message.IterationKind;
import org.treeplan.protocol.message.LookaheadMode;
import org.treeplan.protocol.message.Message;
import org.treeplan.protocol.message.Poll;

/** Polls through three gateways of 12,000 hosts, none of which has reported for 3 s. */
class PollStepTest {
  private static final int HOST_COUNT = 12_000;

  private final TestCoordinator coordinator = new TestCoordinator();
  private final CoordinatedRun run = coordinator.run;
  private final PollStep step;
  private boolean isFinished;

  PollStepTest() {
    for (int index = 0; index < 3; index++) {
      int[] hosts = IntStream.range(index * HOST_COUNT, (index + 1) * HOST_COUNT).toArray();
      run.routes.recordPresence(-1 - index, Message.Presence.createComplete(hosts, hosts));
    }
    step = new PollStep(createContext(), 0, sums -> isFinished = true);
    step.start(new int[0], Map.of());
    run.routes.removeSilentGateways(Duration.ofSeconds(3).toNanos());
    coordinator.scheduler.runFor(Duration.ofSeconds(3));
  }

  @Test
  void awaitsASilentGatewayForTwiceTheMedianTime() {
    assertThat(isFinished).isFalse();
    deliverReply(-1);
    deliverReply(-2);

    coordinator.scheduler.runFor(Duration.ofMillis(2_900));
    assertThat(isFinished).isFalse();

    coordinator.scheduler.runFor(Duration.ofMillis(200));
    assertThat(isFinished).isTrue();
  }

  @Test
  void awaitsASlowGatewayForAsLongAsItReports() {
    deliverReply(-1);
    deliverReply(-2);
    int[] hosts = {2 * HOST_COUNT};
    run.routes.recordPresence(-3, Message.Presence.createComplete(hosts, hosts));

    coordinator.scheduler.runFor(Duration.ofSeconds(10));

    assertThat(isFinished).isFalse();
  }

  private void deliverReply(int gateway) {
    step.receiveReply(
        gateway,
        new Message.RelayReply(
            run.spec.key(),
            1,
            0,
            List.of(),
            List.of(),
            List.of(),
            new int[0],
            false,
            new int[0],
            new int[0]));
  }

  private IterationContext createContext() {
    var grant =
        new SignedGrant(new Grant(run.spec.key(), 1, 0, new byte[32], 0, false), new byte[0]);
    return new IterationContext(
        run,
        run.scheduler,
        new RoleCalls(run, run.scheduler, grant),
        new Layout(
            run,
            grant.grant().createPlacement(run.rosterPolicy),
            new Message.LayoutState(0, 0, new int[0])),
        coordinator.committed,
        new Poll(grant, 1, IterationKind.ROLL_CALL, 0, true, Optional.empty(), 1, 0),
        List.of(),
        List.of(LookaheadMode.DAY_ONLY),
        new BitSet(),
        new Message.RelayRules(4, 1, 1, 0),
        0,
        agent -> true);
  }
}
