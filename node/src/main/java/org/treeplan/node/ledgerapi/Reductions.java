package org.treeplan.node.ledgerapi;

import static org.treeplan.protocol.runtime.RefusedException.Reason.INVALID;

import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZonedDateTime;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.treeplan.protocol.ledger.LedgerState;
import org.treeplan.protocol.run.NodeCap;
import org.treeplan.protocol.run.Round;
import org.treeplan.protocol.run.RunRequest;
import org.treeplan.protocol.run.RunStatus;
import org.treeplan.protocol.run.RunTerms;

/** Adds a cap below {@code result} to the limits of {@code request}, which amends it. */
record Reductions(LedgerState state, RunStatus result, RunRequest request) {
  RunRequest applyReduction(OpenRunBody.Reduction asked) {
    RunTerms.Reduction reduction = findSlots(asked);
    Round round = result.latestRound().orElseThrow();
    RunTerms terms = request.terms();
    List<NodeCap> caps = new ArrayList<>(terms.nodeCaps());
    if (reduction.nodeId().isPresent()) {
      NodeCap added =
          state.createNodeCap(
              request.withTerms(terms.withCaps(Optional.of(reduction), terms.nodeCaps())));
      caps.removeIf(added::implies);
      caps.add(added);
    } else {
      terms = terms.withTotalCaps(computeTotalCaps(reduction, round.total()));
    }
    return Caps.applyTotalCaps(request.withTerms(terms.withCaps(Optional.of(reduction), caps)));
  }

  private RunTerms.Reduction findSlots(OpenRunBody.Reduction asked) {
    LocalDate date = LocalDate.parse(request.date());
    ZoneId zone = ZoneId.of(request.timeZone());
    LocalDate endDate = asked.to().isAfter(asked.from()) ? date : date.plusDays(1);
    int firstSlot = (int) Math.floor(computeSlot(ZonedDateTime.of(date, asked.from(), zone)));
    int endSlot = (int) Math.ceil(computeSlot(ZonedDateTime.of(endDate, asked.to(), zone)));
    int firstFreeSlot =
        Math.max(request.getFrozenSlotCount(), result.request().getFrozenSlotCount());
    // The next date's runs would not keep a cap after midnight.
    int endFreeSlot = request.getDaySlotCount();
    INVALID.require(
        firstSlot >= firstFreeSlot && endSlot <= endFreeSlot && firstSlot < endSlot,
        "reduce is from %s to %s, but a run with this cutoff can change only the time from %s to %s; after midnight, reduce the next date",
        asked.from(),
        asked.to(),
        formatSlotStart(firstFreeSlot, zone),
        formatSlotStart(endFreeSlot, zone));
    return new RunTerms.Reduction(
        Optional.ofNullable(asked.nodeId()), firstSlot, endSlot, asked.watts());
  }

  private String formatSlotStart(int slot, ZoneId zone) {
    return LocalDateTime.ofInstant(Instant.ofEpochMilli(request.getSlotStartMillis(slot)), zone)
        .toString();
  }

  private double computeSlot(ZonedDateTime time) {
    return (time.toInstant().toEpochMilli() - request.dayStartMillis())
        / (1000.0 * request.slotSeconds());
  }

  private long[] computeTotalCaps(RunTerms.Reduction reduction, long[] total) {
    long[] capWatts = new long[request.getDaySlotCount()];
    Arrays.setAll(capWatts, request.terms()::getTotalCapWatts);
    for (int slot = reduction.firstSlot(); slot < reduction.endSlot(); slot++) {
      capWatts[slot] = Math.min(capWatts[slot], total[slot] - reduction.watts());
    }
    return capWatts;
  }
}
