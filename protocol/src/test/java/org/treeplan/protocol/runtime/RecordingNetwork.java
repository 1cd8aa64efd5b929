package org.treeplan.protocol.runtime;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.treeplan.protocol.message.Message;

/** A network that records messages instead of delivering them. */
public final class RecordingNetwork implements Network<Message> {
  public static final int REPLICA = -1;

  private record SentMessage(int peer, Message message) {}

  public List<Integer> replicas = List.of(REPLICA);

  private final List<SentMessage> sentMessages = new ArrayList<>();
  private final List<Runnable> heldTasks = new ArrayList<>();
  private boolean isHolding;

  /** Returns the messages of {@code type} that were sent to {@code peer}, oldest first. */
  public <T extends Message> List<T> listMessages(int peer, Class<T> type) {
    return sentMessages.stream()
        .filter(sent -> sent.peer() == peer)
        .map(SentMessage::message)
        .filter(type::isInstance)
        .map(type::cast)
        .toList();
  }

  @Override
  public void send(int peer, Message message) {
    sentMessages.add(new SentMessage(peer, message));
  }

  /** Holds back the paced messages from now until {@link #releasePacedMessages}. */
  public void holdPacedMessages() {
    isHolding = true;
  }

  public void releasePacedMessages() {
    isHolding = false;
    heldTasks.forEach(Runnable::run);
    heldTasks.clear();
  }

  @Override
  public void sendPaced(int host, Supplier<Message> createMessage) {
    runAfterPacedMessages(() -> send(host, createMessage.get()));
  }

  @Override
  public void runAfterPacedMessages(Runnable task) {
    if (isHolding) {
      heldTasks.add(task);
    } else {
      task.run();
    }
  }

  @Override
  public List<Integer> getReplicas() {
    return replicas;
  }

  @Override
  public void disconnect(int peer) {}
}
