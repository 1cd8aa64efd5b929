package org.treeplan.protocol.ledger;

import java.time.LocalDate;
import java.util.List;
import org.treeplan.protocol.privacy.RosterPolicy;
import org.treeplan.protocol.run.RunPhase;
import org.treeplan.protocol.run.RunRequest;
import org.treeplan.protocol.run.RunSpec;
import org.treeplan.protocol.run.RunState;
import org.treeplan.protocol.topology.Roster;
import org.treeplan.protocol.topology.RosterIndex;

/**
 * Orders the runs of consecutive dates. The later date counts on the earlier one's load after
 * midnight, so its round 0 freezes that lookahead, and first ends the runs that could change it.
 */
record DateOrder(RunCatalog runs, int firstEnrolledHost) {
  /** Returns whether a run of the day after the ISO {@code date} may have polled for round 0. */
  boolean isLookaheadFrozen(String date) {
    return runs.streamByDate(addDays(date, 1))
        .anyMatch(next -> next.hasFrozenPreviousDate() || next.getPhase() == RunPhase.FINAL);
  }

  /**
   * Returns the unfinished runs whose lookahead {@code next} counts on, and which can change it.
   */
  List<RunRecord> listUnfrozenRuns(RunRecord next) {
    return runs.streamByDate(addDays(next.getRequest().date(), -1))
        .filter(this::canChangeLookahead)
        .toList();
  }

  /** Returns whether the next date waits for {@code run} to become final. */
  boolean isOvertaken(RunRecord run) {
    return canChangeLookahead(run) && isLookaheadFrozen(run.getRequest().date());
  }

  /**
   * Returns whether homes would follow a run's lookahead. A fresh run of stand-ins is an
   * experiment, and so is one whose slots have all passed at {@code nowMillis}.
   */
  boolean isOrdered(RunRequest request, Roster roster, long nowMillis) {
    int slotCount = request.withLookaheadIncluded(true).getSlotCount();
    return slotCount > request.getDaySlotCount()
        && (request.amendment().isPresent()
            || (nowMillis < request.getSlotStartMillis(slotCount)
                && new RosterPolicy(new RosterIndex(roster, firstEnrolledHost), request.tree())
                    .includesEnrolledHomes()));
  }

  private boolean canChangeLookahead(RunRecord run) {
    RunSpec spec = run.getResidentSpec();
    return run.getPhase().isActive()
        && !spec.request().freezesLookahead()
        && (run.getState() == RunState.JOINING || spec.request().includesLookahead())
        && isOrdered(spec.request(), spec.roster(), spec.windowStartMillis());
  }

  private static String addDays(String date, int dayCount) {
    return LocalDate.parse(date).plusDays(dayCount).toString();
  }
}
