package org.treeplan.protocol.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.treeplan.protocol.message.Reply;
import org.treeplan.protocol.runtime.RefusedException;

class BackupQueueTest {
  private final BackupQueue queue = new BackupQueue(Runnable::run);
  private final List<CompletableFuture<Reply>> started = new ArrayList<>();

  @Test
  void startsTheNextCommandOnlyAfterASuccessOrFailure() {
    List<CompletableFuture<Reply>> replies = Stream.generate(this::submitCommand).limit(3).toList();
    assertThat(started).hasSize(1);

    started.get(0).completeExceptionally(new IllegalStateException("no leader"));
    assertThat(replies.get(0)).isCompletedExceptionally();
    assertThat(started).hasSize(2);

    started.get(1).complete(new Reply.Done());
    assertThat(replies.get(1)).isCompletedWithValue(new Reply.Done());
    assertThat(started).hasSize(3);
  }

  @Test
  void refusesCommandsWhileItIsFull() {
    assertThat(Stream.generate(this::submitCommand).limit(32)).noneMatch(CompletableFuture::isDone);
    assertThat(submitCommand().join())
        .isInstanceOfSatisfying(
            Reply.Refused.class,
            refused -> assertThat(refused.reason()).isEqualTo(RefusedException.Reason.UNAVAILABLE));

    started.get(0).complete(new Reply.Done());
    assertThat(submitCommand()).isNotDone();
  }

  private CompletableFuture<Reply> submitCommand() {
    return queue.submitCommand(
        () -> {
          CompletableFuture<Reply> reply = new CompletableFuture<>();
          started.add(reply);
          return reply;
        });
  }
}
