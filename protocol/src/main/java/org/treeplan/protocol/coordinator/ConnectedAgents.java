package org.treeplan.protocol.coordinator;

import java.util.BitSet;

/** Maps the connected hosts to roster indexes, with work only for the hosts that have changed. */
final class ConnectedAgents {
  /** Per host, the number of agents on lower hosts; then the roster's size. */
  private final int[] firstAgents;

  private final BitSet hosts = new BitSet();
  private final BitSet agents = new BitSet();

  /** {@code hostsByAgent} is in ascending order. */
  ConnectedAgents(int[] hostsByAgent) {
    firstAgents = new int[hostsByAgent.length == 0 ? 1 : hostsByAgent[hostsByAgent.length - 1] + 2];
    for (int host : hostsByAgent) {
      firstAgents[host + 1]++;
    }
    for (int host = 1; host < firstAgents.length; host++) {
      firstAgents[host] += firstAgents[host - 1];
    }
  }

  /** Returns the agents on {@code connectedHosts}, which the caller must not modify. */
  BitSet selectAgents(BitSet connectedHosts) {
    hosts.xor(connectedHosts);
    for (int host = hosts.nextSetBit(0);
        host >= 0 && host + 1 < firstAgents.length;
        host = hosts.nextSetBit(host + 1)) {
      agents.set(firstAgents[host], firstAgents[host + 1], connectedHosts.get(host));
    }
    hosts.clear();
    hosts.or(connectedHosts);
    return agents;
  }
}
