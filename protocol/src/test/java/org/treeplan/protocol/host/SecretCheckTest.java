package org.treeplan.protocol.host;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.treeplan.protocol.agent.LedgerClient;
import org.treeplan.protocol.member.AgentIdentity;
import org.treeplan.protocol.message.Call;
import org.treeplan.protocol.message.Command;
import org.treeplan.protocol.message.Reply;
import org.treeplan.protocol.runtime.ManualScheduler;

class SecretCheckTest {
  private final ManualScheduler scheduler = new ManualScheduler();
  private final List<Call.LedgerRequest> requests = new ArrayList<>();
  private final LedgerClient ledger =
      new LedgerClient(
          scheduler,
          () -> List.of(-1),
          () -> -1,
          (replica, request, isRetry) -> requests.add(request),
          new SplittableRandom(1));

  @Test
  void aRestoreUndoesARemoval() {
    HostEnvironment environment =
        new MemoryStore().createEnvironment(scheduler, (agent, date) -> List.of());
    var check =
        new SecretCheck(
            environment,
            ledger,
            scheduler,
            IntStream.range(0, 2)
                .mapToObj(
                    agent ->
                        new AgentIdentity(
                            agent, new byte[AgentIdentity.SECRET_BYTES], 1, 10_000, true))
                .collect(Collectors.toMap(AgentIdentity::getNumber, identity -> identity)),
            new FloorReporter(scheduler, ledger, 0, List.of(), OptionalLong::empty));
    check.compareRevocationHash(1);
    answerLookups(true);
    assertThat(check.isRemoved(0)).isTrue();

    check.compareRevocationHash(0);
    answerLookups(false);

    assertThat(check.isRemoved(0)).isFalse();
  }

  private void answerLookups(boolean isFirstRemoved) {
    var reply =
        new Reply.Agents(
            List.of(
                new Reply.PublicAgent(0, new byte[32], isFirstRemoved, 1, false),
                new Reply.PublicAgent(1, new byte[32], false, 1, false)));
    requests.forEach(request -> ledger.receive(-1, new Call.LedgerResponse(request.id(), reply)));
  }

  @Test
  void reportsEachChangedFloorInOrder() {
    var identity = new AgentIdentity(0, new byte[AgentIdentity.SECRET_BYTES], 5, 10_000, true);
    var reporter =
        new FloorReporter(scheduler, ledger, 7, List.of(identity), () -> OptionalLong.of(100));
    reporter.compareFloor(5);
    assertThat(requests).isEmpty();

    reporter.compareFloor(32);
    identity.setMinMoversFloor(8);
    reporter.reportFloor();
    ledger.receive(-1, new Call.LedgerResponse(requests.get(0).id(), new Reply.Done()));
    scheduler.runFor(Duration.ofMillis(1));

    assertThat(requests)
        .extracting(Call.LedgerRequest::request)
        .containsExactly(new Command.StoreFloor(7, 5, 100), new Command.StoreFloor(7, 8, 101));
  }
}
