package org.treeplan.node.transport;

/** What an authorized peer is, which determines the limits on its input. */
public enum PeerKind {
  /** An enrolled host with one agent. It is not trusted. */
  HOME,
  /** A process that the operator runs: a replica, a gateway or a stand-in host. */
  OPERATOR
}
