package org.treeplan.protocol.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.treeplan.protocol.message.Command;
import org.treeplan.protocol.message.Reply;
import org.treeplan.protocol.registry.Invitation;
import org.treeplan.protocol.registry.RegistryCommand;
import org.treeplan.protocol.runtime.RefusedException;

class RedemptionQueueTest {
  private final TestLedger ledger = new TestLedger();
  private final List<Command> commands = new ArrayList<>();
  private final List<CompletableFuture<Reply>> replies = new ArrayList<>();
  private final RedemptionQueue queue =
      new RedemptionQueue(
          command -> {
            commands.add(command);
            replies.add(new CompletableFuture<>());
            return replies.get(replies.size() - 1);
          });

  @Test
  void aRefusalAffectsNoOtherEnrollmentOfItsBatch() {
    ledger.execute(
        new Command.Administer(
            new RegistryCommand.Invite(
                Stream.of("a", "b", "c")
                    .map(id -> new Invitation(id, id, 8000, Long.MAX_VALUE, false))
                    .toList())));
    CompletableFuture<Void> lost = submitRedemption("a", "key-a");
    CompletableFuture<Void> first = submitRedemption("b", "key-b");
    CompletableFuture<Void> reused = submitRedemption("b", "other-key");
    CompletableFuture<Void> last = submitRedemption("c", "key-c");
    assertThat(commands).hasSize(1);

    replies
        .get(0)
        .completeExceptionally(
            new RefusedException(RefusedException.Reason.UNAVAILABLE, "no quorum"));
    replies.get(1).complete(ledger.execute(commands.get(1)));

    assertThat(commands).hasSize(2);
    assertThatThrownBy(lost::join).hasMessageContaining("no quorum");
    assertThatThrownBy(reused::join).hasMessageContaining("already used");
    assertThat(CompletableFuture.allOf(first, last)).isCompleted();
    assertThat(
            Stream.of("a", "b", "c")
                .filter(id -> ledger.state.readRegistry(registry -> registry.isEnrolled(id))))
        .containsExactly("b", "c");
  }

  private CompletableFuture<Void> submitRedemption(String tokenHash, String key) {
    return queue.submitRedemption(
        new RegistryCommand.Redeem(tokenHash, Optional.empty(), key, new byte[32], new int[0]));
  }
}
