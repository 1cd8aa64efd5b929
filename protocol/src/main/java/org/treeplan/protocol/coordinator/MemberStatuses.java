package org.treeplan.protocol.coordinator;

import java.util.Arrays;
import java.util.BitSet;
import java.util.function.Predicate;
import org.treeplan.protocol.message.MemberStatus;

/** The status of each member, and the members of each status. All start as unknown. */
final class MemberStatuses {
  private static final MemberStatus[] STATUSES = MemberStatus.values();

  private final byte[] indexesByAgent;
  private final BitSet[] agentsByIndex = new BitSet[STATUSES.length];

  MemberStatuses(int agentCount) {
    indexesByAgent = new byte[agentCount];
    Arrays.fill(indexesByAgent, getIndex(MemberStatus.UNKNOWN));
    Arrays.setAll(agentsByIndex, unused -> new BitSet());
    agentsByIndex[getIndex(MemberStatus.UNKNOWN)].set(0, agentCount);
  }

  MemberStatus getStatus(int agent) {
    return STATUSES[indexesByAgent[agent]];
  }

  void setStatus(int agent, MemberStatus status) {
    if (status != getStatus(agent)) {
      agentsByIndex[indexesByAgent[agent]].clear(agent);
      indexesByAgent[agent] = getIndex(status);
      agentsByIndex[indexesByAgent[agent]].set(agent);
    }
  }

  /** Returns a new set of the members whose status passes {@code filter}. */
  BitSet selectAgents(Predicate<MemberStatus> filter) {
    BitSet agents = new BitSet();
    for (MemberStatus status : STATUSES) {
      if (filter.test(status)) {
        agents.or(agentsByIndex[getIndex(status)]);
      }
    }
    return agents;
  }

  @SuppressWarnings("EnumOrdinal") // The index is never stored or sent.
  private static byte getIndex(MemberStatus status) {
    return (byte) status.ordinal();
  }
}
