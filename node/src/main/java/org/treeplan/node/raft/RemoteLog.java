package org.treeplan.node.raft;

import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.treeplan.node.raft.ReplicaProtocol.EntryKind;
import org.treeplan.node.raft.ReplicaProtocol.Receipt;
import org.treeplan.node.raft.ReplicaProtocol.Submission;
import org.treeplan.node.tls.Credentials;

/** Appends to the log of a running ledger from another process, with a replica's credentials. */
public final class RemoteLog implements Closeable {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  private final ReplicaClient client;

  public RemoteLog(RaftConfig config) throws IOException {
    client =
        new ReplicaClient(
            config.replicas(), Optional.empty(), Credentials.read(config.credentialsDirectory()));
  }

  /** Returns the state machine's result. Fails unless replica number {@code leader} leads. */
  public CompletableFuture<byte[]> submit(int leader, EntryKind kind, byte[] payload) {
    return client.submit(leader, new Submission(kind, payload), TIMEOUT).thenApply(Receipt::result);
  }

  @Override
  public void close() {
    client.close();
  }
}
