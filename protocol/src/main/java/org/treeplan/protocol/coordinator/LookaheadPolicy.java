package org.treeplan.protocol.coordinator;

import java.util.Arrays;
import java.util.BitSet;
import org.treeplan.protocol.message.Message;
import org.treeplan.protocol.privacy.RosterPolicy;
import org.treeplan.protocol.run.RunRequest;
import org.treeplan.protocol.topology.ZoneIndex;

/**
 * Knows whose plans go past midnight. A run includes its lookahead if {@code min_movers} of them
 * are in one zone: all other plans repeat their morning, so the total's lookahead minus its morning
 * is a sum over the longer plans only.
 */
final class LookaheadPolicy {
  private final boolean isOffered;
  private final RosterPolicy rosterPolicy;
  private final ZoneIndex zones;
  private final BitSet longPlanAgents = new BitSet();

  LookaheadPolicy(RunRequest request, RosterPolicy rosterPolicy, ZoneIndex zones) {
    this.zones = zones;
    isOffered = request.lookahead().filter(lookahead -> lookahead.slotCount() > 0).isPresent();
    this.rosterPolicy = rosterPolicy;
  }

  void recordReply(Message.RelayReply reply) {
    if (!longPlanAgents.isEmpty()) {
      reply
          .answers()
          .forEach(group -> Arrays.stream(group.agents()).forEach(longPlanAgents::clear));
    }
    longPlanAgents.or(reply.longPlanAgents());
  }

  /** Returns whether round 0 must include the lookahead; otherwise it must not. */
  boolean isExpected() {
    return isOffered
        && Arrays.stream(countLongPlans())
            .anyMatch(count -> count >= rosterPolicy.settings().minMovers());
  }

  boolean hasLongPlans(int agent) {
    return longPlanAgents.get(agent) && rosterPolicy.countsTowardMinMovers(agent);
  }

  /** Returns one count per zone. */
  int[] countLongPlans() {
    int[] counts = new int[zones.getZoneCount()];
    longPlanAgents.stream()
        .filter(rosterPolicy::countsTowardMinMovers)
        .forEach(agent -> counts[zones.getZone(agent)]++);
    return counts;
  }
}
