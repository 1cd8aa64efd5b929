package org.treeplan.protocol.coordinator;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.treeplan.protocol.message.Message;
import org.treeplan.protocol.privacy.RosterPolicy;
import org.treeplan.protocol.run.RunRequest;
import org.treeplan.protocol.topology.ZoneIndex;

/**
 * Decides before round 0 whether a run includes its lookahead. That takes {@code min_movers} joins
 * with longer plans in one zone: all other plans repeat their morning, so the total's lookahead
 * minus its morning is a sum over the longer plans only.
 */
final class LookaheadPolicy {
  private final boolean isOffered;
  private final RosterPolicy rosterPolicy;
  private final ZoneIndex zones;
  private final BitSet longPlanAgents = new BitSet();
  private boolean hasLackedJoins;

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
    Arrays.stream(reply.longPlanAgents()).forEach(longPlanAgents::set);
  }

  /**
   * Returns whether the members' reports so far call for the lookahead, unless joins have disproved
   * them.
   */
  boolean isExpected() {
    return !hasLackedJoins && hasEnoughLongPlans(longPlanAgents.stream());
  }

  /**
   * Returns whether a round 0 that consists of {@code joins} must include the lookahead; otherwise
   * it must not.
   */
  boolean checkJoins(List<Batch> joins) {
    hasLackedJoins =
        !hasEnoughLongPlans(
            joins.stream().flatMapToInt(batch -> Arrays.stream(batch.sum().agents())));
    return !hasLackedJoins;
  }

  /**
   * Returns the zones with too few longer plans, if another has enough. Round 0 leaves those plans
   * out.
   */
  BitSet findShortZones() {
    BitSet result = findLongZones(longPlanAgents.stream());
    result.flip(0, result.isEmpty() ? 0 : zones.getZoneCount());
    return result;
  }

  private boolean hasEnoughLongPlans(IntStream agents) {
    return isOffered && !findLongZones(agents).isEmpty();
  }

  private BitSet findLongZones(IntStream agents) {
    int[] counts = new int[zones.getZoneCount()];
    BitSet result = new BitSet();
    agents
        .filter(longPlanAgents::get)
        .filter(rosterPolicy::hidesOthers)
        .map(zones::getZone)
        .forEach(zone -> result.set(zone, ++counts[zone] >= rosterPolicy.settings().minMovers()));
    return result;
  }
}
