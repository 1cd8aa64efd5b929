package org.treeplan.protocol.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.treeplan.protocol.message.Command;
import org.treeplan.protocol.message.Reply;
import org.treeplan.protocol.runtime.RefusedException;

class BackupQueueTest {
  private final List<CompletableFuture<Reply>> started = new ArrayList<>();
  private final List<Command.StoreBackups> commands = new ArrayList<>();
  private final BackupQueue queue =
      new BackupQueue(
          Runnable::run,
          command -> {
            commands.add((Command.StoreBackups) command);
            started.add(new CompletableFuture<>());
            return started.get(started.size() - 1);
          });

  @Test
  void mergesTheBackupsOfOneRunThatArriveDuringACommit() {
    List<CompletableFuture<Reply>> replies =
        Stream.of(1, 1, 2, 1).map(run -> submitBackup(run, 400)).toList();
    assertThat(started).hasSize(1);

    started.get(0).completeExceptionally(new IllegalStateException("no leader"));
    assertThat(replies.get(0)).isCompletedExceptionally();
    assertThat(started).hasSize(2);

    started.get(1).complete(new Reply.Done());
    assertThat(replies)
        .extracting(CompletableFuture::isDone)
        .containsExactly(true, true, false, true);
    assertThat(commands).extracting(Command.StoreBackups::run).containsExactly(1L, 1L, 2L);
    assertThat(commands.get(1).backups()).hasSize(2);
  }

  @Test
  void refusesCommandsWhileItIsFull() {
    assertThat(
            Stream.generate(() -> submitBackup(1, BackupQueue.BATCH_BYTES))
                .limit(1 + BackupQueue.MAX_BATCH_COUNT))
        .noneMatch(CompletableFuture::isDone);

    assertThat(submitBackup(1, 400).join())
        .isInstanceOfSatisfying(
            Reply.Refused.class,
            refused -> assertThat(refused.reason()).isEqualTo(RefusedException.Reason.UNAVAILABLE));

    started.get(0).complete(new Reply.Done());
    assertThat(submitBackup(1, 400)).isNotDone();
  }

  private CompletableFuture<Reply> submitBackup(long run, int byteCount) {
    return queue.submitCommand(
        new Command.StoreBackups(
            "2027-01-12", run, List.of(new Command.Backup(0, 1, new byte[byteCount]))));
  }
}
