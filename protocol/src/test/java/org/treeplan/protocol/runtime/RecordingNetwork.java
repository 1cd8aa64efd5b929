package org.treeplan.protocol.runtime;

import java.util.ArrayList;
import java.util.List;
import org.treeplan.protocol.message.Message;

/** A network that records messages instead of delivering them. */
public final class RecordingNetwork implements Network<Message> {
  public static final int REPLICA = -1;

  private record SentMessage(int peer, Message message) {}

  public List<Integer> replicas = List.of(REPLICA);

  private final List<SentMessage> sentMessages = new ArrayList<>();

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

  @Override
  public List<Integer> getReplicas() {
    return replicas;
  }

  @Override
  public void disconnect(int peer) {}
}
