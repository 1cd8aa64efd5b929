package org.treeplan.protocol.agent;

import java.util.ArrayList;
import java.util.List;
import org.treeplan.protocol.message.Message;
import org.treeplan.protocol.runtime.Network;
import org.treeplan.protocol.runtime.Scheduler;

/** Records a host's messages and its latest timer. */
public final class FakeNode implements Scheduler, Network<Message> {
  final List<Integer> peers = new ArrayList<>();
  long retryDelayNanos;
  Runnable retry = () -> {};
  private final List<Message.LedgerRequest> requests = new ArrayList<>();
  private final List<Message.Envelope> envelopes = new ArrayList<>();

  public Message.LedgerRequest getLastRequest() {
    return requests.get(requests.size() - 1);
  }

  public List<Message.Envelope> getEnvelopes() {
    return envelopes;
  }

  @Override
  public long getNanoTime() {
    return 0;
  }

  @Override
  public void schedule(long delayNanos, Runnable task) {
    retryDelayNanos = delayNanos;
    retry = task;
  }

  @Override
  public void execute(Runnable task) {
    task.run();
  }

  @Override
  public void send(int peer, Message message) {
    peers.add(peer);
    if (message instanceof Message.Envelope envelope) {
      envelopes.add(envelope);
    } else {
      requests.add((Message.LedgerRequest) message);
    }
  }

  @Override
  public List<Integer> getReplicas() {
    return List.of(-1, -2, -3);
  }
}
