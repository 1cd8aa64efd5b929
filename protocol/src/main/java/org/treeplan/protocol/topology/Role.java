package org.treeplan.protocol.topology;

/** The roles that are drawn among the agents. */
public enum Role {
  ROOT,
  COLLECTOR,
  HOLDER
}
