package org.treeplan.node.ledgerapi;

import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import org.treeplan.protocol.ledger.LedgerState;
import org.treeplan.protocol.run.RunRequest;
import org.treeplan.protocol.run.RunStatus;

/** Selects the runs that the operator monitors. */
final class CurrentRuns {
  private CurrentRuns() {}

  /**
   * Returns the unfinished runs, the result of each day that has not ended at {@code now}, and the
   * newest run. They are ordered by date, then by opening.
   */
  static List<RunView> listRuns(LedgerState state, Instant now, NodeAccess access) {
    List<RunStatus> runs = state.listRuns();
    return runs.stream()
        .filter(
            run ->
                run.phase().isActive()
                    || run.number() == runs.get(runs.size() - 1).number()
                    || (now.isBefore(getDayEnd(run.request()))
                        && state.findReplacement(run.id()).isEmpty()
                        && !(run.request().terms().isConditional() && state.isCancelled(run.id()))))
        .sorted(Comparator.comparing(run -> run.request().date()))
        .map(run -> RunViews.createRunView(run, state, access))
        .toList();
  }

  private static Instant getDayEnd(RunRequest request) {
    return Instant.ofEpochMilli(request.dayStartMillis())
        .plusSeconds((long) request.getDaySlotCount() * request.slotSeconds());
  }
}
