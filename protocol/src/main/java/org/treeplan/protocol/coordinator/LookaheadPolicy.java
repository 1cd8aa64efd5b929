package org.treeplan.protocol.coordinator;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.treeplan.protocol.message.IterationKind;
import org.treeplan.protocol.message.LookaheadMode;
import org.treeplan.protocol.message.MemberReport;
import org.treeplan.protocol.message.Message;
import org.treeplan.protocol.privacy.Part;

/**
 * Knows whose plans go past midnight, and decides which zones have a lookahead. A zone needs {@code
 * min_movers} such plans: all others repeat their morning, so the total's lookahead minus its
 * morning is a sum over the longer plans only.
 */
final class LookaheadPolicy {
  private final CoordinatedRun run;
  private final BitSet longPlanAgents = new BitSet();

  private final BitSet shortPlanAgents = new BitSet();

  /** The members whose long default plan only repeats its morning, and so hides no other one. */
  private final BitSet repeatingAgents = new BitSet();

  private BitSet lookaheadZones = new BitSet();

  LookaheadPolicy(CoordinatedRun run) {
    this.run = run;
  }

  /** Returns the zones that the ledger has recorded. */
  BitSet getZones() {
    return lookaheadZones;
  }

  void setZones(BitSet zones) {
    lookaheadZones = zones;
  }

  void recordReports(Message.AnswerGroup group) {
    MemberReport report = group.report();
    if (!isOffered()) {
      return;
    }
    boolean canUpdate = report.status().canUpdate();
    boolean hasShortPlans = !report.hasLongPlans() && (canUpdate || report.status().canMove());
    for (int agent : group.agents()) {
      longPlanAgents.set(agent, report.hasLongPlans());
      shortPlanAgents.set(agent, hasShortPlans);
      if (canUpdate && lookaheadZones.get(run.zones.getZone(agent))) {
        repeatingAgents.set(agent, !report.update().changes(Part.LOOKAHEAD));
      }
    }
  }

  boolean hasOnlyLongPlans() {
    return !longPlanAgents.isEmpty() && shortPlanAgents.isEmpty();
  }

  /** Returns the zones in which round 0 can include the lookahead without leaving a home out. */
  BitSet selectZones() {
    BitSet zones = new BitSet();
    if (isOffered()) {
      int[] agents =
          run.waitingMembers.selectCandidates().stream()
              .filter(agent -> hasLongPlans(agent) && !isExposed(agent))
              .toArray();
      int[] longCounts = countByZone(Arrays.stream(agents));
      int[] moverCounts =
          countByZone(Arrays.stream(agents).filter(agent -> !repeatingAgents.get(agent)));
      for (int zone = 0; zone < longCounts.length; zone++) {
        int hidingCount = moverCounts[zone] == 0 ? longCounts[zone] : moverCounts[zone];
        zones.set(zone, hidingCount >= run.spec.getMinMovers(zone));
      }
    }
    return zones;
  }

  /** Returns the mode of each zone in an iteration of {@code kind}. */
  List<LookaheadMode> listModes(IterationKind kind) {
    boolean isMove = kind == IterationKind.MOVE && !lookaheadZones.isEmpty();
    int[] longCounts =
        countByZone(
            isMove ? longPlanAgents.stream().filter(this::hasLongPlans) : IntStream.empty());
    return IntStream.range(0, longCounts.length)
        .mapToObj(
            zone -> {
              if (!lookaheadZones.get(zone)) {
                return LookaheadMode.DAY_ONLY;
              }
              return isMove
                  ? run.lookaheadGates.get(zone).selectMode(longCounts[zone])
                  : LookaheadMode.FREE;
            })
        .toList();
  }

  boolean hasLongPlans(int agent) {
    return longPlanAgents.get(agent) && run.rosterPolicy.countsTowardMinMovers(agent);
  }

  private boolean isOffered() {
    return run.spec.request().lookahead().filter(offered -> offered.slotCount() > 0).isPresent();
  }

  private boolean isExposed(int agent) {
    return run.waitingMembers.getChange(agent).isExposed()
        && run.getOpeningPolicy(run.zones.getZone(agent)).isPrivate();
  }

  private int[] countByZone(IntStream agents) {
    int[] counts = new int[run.zones.getZoneCount()];
    agents.forEach(agent -> counts[run.zones.getZone(agent)]++);
    return counts;
  }
}
