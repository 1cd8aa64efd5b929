package org.treeplan.protocol.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.treeplan.protocol.authority.DropCounter;
import org.treeplan.protocol.crypto.LedgerKey;
import org.treeplan.protocol.message.Message;
import org.treeplan.protocol.message.Query;
import org.treeplan.protocol.message.Reply;
import org.treeplan.protocol.runtime.ManualScheduler;
import org.treeplan.protocol.runtime.RecordingNetwork;
import org.treeplan.protocol.runtime.ReplicatedLog;

/** Serves the hosts' queries from a {@link TestLedger}. */
final class TestQueries {
  private final ManualScheduler scheduler = new ManualScheduler();
  private final HostRequests requests;
  private CompletableFuture<Void> barrier = CompletableFuture.allOf();

  TestQueries(TestLedger ledger) {
    requests =
        new HostRequests(
            new ReplicaEnvironment(
                new Ledger(new ReadOnlyLog(), ledger.state),
                new FixedKey(),
                scheduler,
                new RecordingNetwork(),
                () -> ledger.nowMillis,
                new DropCounter()));
  }

  /** Lets no later read barrier complete. */
  void stallBarriers() {
    barrier = new CompletableFuture<>();
  }

  CompletableFuture<Reply> submitRequest(int host, Query query) {
    CompletableFuture<Reply> reply = requests.serveRequest(host, query);
    scheduler.runFor(Duration.ofSeconds(1));
    return reply;
  }

  Reply serveRequest(int host, Query query) {
    return awaitResult(requests.serveRequest(host, query));
  }

  Message.GroupReply serveGroup(List<Message.Caller> callers, Query query) {
    return awaitResult(requests.serveGroup(callers, query));
  }

  private <T> T awaitResult(CompletableFuture<T> result) {
    scheduler.runFor(Duration.ofSeconds(1));
    assertThat(result).isDone();
    return result.join();
  }

  private static final class FixedKey implements LedgerKey {
    @Override
    public byte[] sign(byte[] message) {
      throw new UnsupportedOperationException();
    }

    @Override
    public byte[] deriveSeedShare(long run) {
      return new byte[32];
    }
  }

  private final class ReadOnlyLog implements ReplicatedLog {
    @Override
    public CompletableFuture<byte[]> append(byte[] command) {
      throw new UnsupportedOperationException();
    }

    @Override
    public CompletableFuture<Void> awaitReadBarrier() {
      return barrier;
    }

    @Override
    public boolean isLeader() {
      return true;
    }
  }
}
