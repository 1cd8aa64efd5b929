package org.treeplan.node.transport;

/** The message type of the transport tests. {@code padding} keeps its encoding from being empty. */
public record Packet(int sequence, byte[] payload, byte padding) {
  public Packet(int sequence, byte[] payload) {
    this(sequence, payload, (byte) 0);
  }
}
