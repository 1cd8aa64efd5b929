package org.treeplan.testkit.history;

import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.treeplan.testkit.history.Operation.RoundTotal;
import org.treeplan.testkit.history.Operation.RunState;
import org.treeplan.testkit.history.Verdict.Property;

/** Checks that no client has got a round of {@code run} that its condition forbids. */
record ConditionChecker(RunState run, Verdict verdict) {
  void checkReads(List<Operation> reads) {
    verdict.addCount("discarded runs", run.isDiscarded() ? 1 : 0);
    for (Operation read : reads) {
      Operation.Body body = read.body();
      boolean hasRound =
          !body.rounds().isEmpty()
              || !body.answers().isEmpty()
              || body.runs().stream()
                  .anyMatch(
                      listed ->
                          run.id().equals(listed.amends())
                              || (listed.id().equals(run.id()) && listed.latestRound() != null));
      if (hasRound && (run.dryRun() || run.isDiscarded())) {
        addViolation(read + " has a round of it");
      }
      // Round 0 of an amendment may be the result that it amends.
      if (run.onlyIfMet()
          && body.rounds().stream()
              .filter(round -> round.round() > 0 || round.isFinal() || run.amends() == null)
              .anyMatch(this::exceedsLimit)) {
        addViolation(read + " has a round that exceeds a limit");
      }
    }
  }

  private boolean exceedsLimit(RoundTotal round) {
    return IntStream.range(run.frozenSlotCount(), run.slotCount())
        .anyMatch(
            slot -> {
              long watts = round.totalWatts().get(slot);
              return watts > getLimit(run.upperLimitWatts(), slot, watts)
                  || watts < getLimit(run.lowerLimitWatts(), slot, watts);
            });
  }

  private static long getLimit(List<@Nullable Long> limits, int slot, long defaultWatts) {
    Long watts = slot < limits.size() ? limits.get(slot) : null;
    return watts == null ? defaultWatts : watts;
  }

  private void addViolation(String description) {
    verdict.addViolation(Property.CONDITION, "run " + run.id() + ": " + description);
  }
}
