package org.treeplan.protocol.coordinator;

import java.util.BitSet;
import org.treeplan.protocol.message.MemberStatus;
import org.treeplan.protocol.timing.Timeouts;

/**
 * The members for which an update that overlaps the search is put off: those that waited, or had
 * not answered, at its first roll call, also if they were absent then. A stream of revisions
 * therefore does not prolong it. A member that keeps failing is awaited once, for the longest
 * latency.
 */
final class AwaitedMembers {
  private final CoordinatedRun run;
  private final long startNanos;
  private final BitSet agents;

  /** Must be called after the first roll call. */
  AwaitedMembers(CoordinatedRun run) {
    this.run = run;
    startNanos = run.scheduler.getNanoTime();
    agents = run.attendance.selectAgents(MemberStatus::canUpdate);
    agents.or(run.waitingMembers.selectPending());
    BitSet absent = run.attendance.selectReachable(run.getConnectedAgents());
    absent.flip(0, run.rosterPolicy.roster().getSize());
    agents.or(absent);
  }

  /** Returns how many of them lack a reply, and may still send one. */
  int countPending() {
    boolean isOverdue = run.scheduler.getNanoTime() - startNanos >= Timeouts.MAX_LATENCY_NANOS;
    BitSet pending = run.waitingMembers.selectPending();
    BitSet reachable = run.attendance.selectReachable(agents);
    int count = 0;
    for (int agent = agents.nextSetBit(0); agent >= 0; agent = agents.nextSetBit(agent + 1)) {
      if (!run.attendance.isUnstable(agent)) {
        count += pending.get(agent) ? 1 : 0;
      } else if (!isOverdue && (pending.get(agent) || !reachable.get(agent))) {
        count++;
      } else {
        agents.clear(agent);
      }
    }
    return count;
  }

  /** Returns how many of them are among the {@code omitted}. */
  int countAmong(BitSet omitted) {
    return (int) omitted.stream().filter(agents::get).count();
  }
}
