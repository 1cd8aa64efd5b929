package org.treeplan.node.transport;

/** The message type of the transport tests. */
public record Packet(int sequence, byte[] payload) {}
