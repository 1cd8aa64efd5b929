package org.treeplan.testkit.history;

import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.treeplan.testkit.history.Operation.HostAnswer;
import org.treeplan.testkit.history.Operation.Profiles;
import org.treeplan.testkit.history.Operation.RoundTotal;
import org.treeplan.testkit.history.Operation.RunState;
import org.treeplan.testkit.history.Verdict.Property;

/**
 * Checks the standard profiles of one run. Each is the total of round 0's joined agents per
 * declared watt-hour, times its agent's declared energy plus 5%. If nobody has joined, or the
 * declared energies mostly cancel, a profile only has to hold that energy.
 */
record ProfileChecker(RunState run, List<String> hosts, Verdict verdict) {
  /** The margin is a twentieth, rounded down to whole watt-hours. */
  private static final int MARGIN_DIVISOR = 20;

  /** Shapes are stored in microwatts per watt-hour. */
  private static final double SHAPE_RESOLUTION = 1e-6;

  void checkReads(List<Operation> reads) {
    Map<Long, List<Long>> wattsByEnergy = new TreeMap<>();
    Map<String, Profiles> baselineByHost = new HashMap<>();
    for (Operation read : reads) {
      for (HostAnswer answer : read.body().answers()) {
        wattsByEnergy.putAll(answer.profiles().newWattsByEnergy());
        if (answer.round() == 0) {
          baselineByHost.putIfAbsent(read.call().server(), answer.profiles());
        }
      }
    }
    var baseline =
        reads.stream()
            .flatMap(read -> read.body().rounds().stream())
            .filter(round -> round.round() == 0)
            .findFirst();
    if (baseline.isEmpty() || !baselineByHost.keySet().containsAll(hosts)) {
      if (!wattsByEnergy.isEmpty() && run.finalizedAt() != null) {
        verdict.addViolation(
            Property.COVERAGE,
            "run " + run.id() + ": standard profiles are unchecked, because round 0 is incomplete");
      }
      return;
    }
    verdict.addCount("distinct standard profiles recomputed", wattsByEnergy.size());
    wattsByEnergy.forEach(
        (wattHours, watts) -> {
          if (!isValidProfile(wattHours, watts, baseline.get(), baselineByHost.values())) {
            verdict.addViolation(
                Property.VALID_SELECTION,
                "run %s: the standard profile of %s Wh does not follow from round 0"
                    .formatted(run.id(), wattHours));
          }
        });
  }

  private static boolean isValidProfile(
      long declaredWattHours, List<Long> watts, RoundTotal baseline, Collection<Profiles> answers) {
    long marginWattHours = Math.abs(declaredWattHours) / MARGIN_DIVISOR;
    double wattHours = (double) (declaredWattHours + marginWattHours);
    double tolerance = 1 + SHAPE_RESOLUTION * Math.abs(declaredWattHours);
    long joinedWattHours = answers.stream().mapToLong(Profiles::joinedWattHours).sum();
    if (2 * joinedWattHours
        <= answers.stream().mapToLong(Profiles::joinedAbsoluteWattHours).sum()) {
      double slotHours = 24.0 / watts.size();
      return Math.abs(watts.stream().mapToLong(Long::longValue).sum() * slotHours - wattHours)
          <= tolerance + slotHours;
    }
    return watts.size() == baseline.totalWatts().size()
        && IntStream.range(0, watts.size())
            .allMatch(
                slot -> {
                  long joinedWatts =
                      baseline.totalWatts().get(slot)
                          - answers.stream().mapToLong(host -> host.totalWatts().get(slot)).sum();
                  return Math.abs(watts.get(slot) - joinedWatts * wattHours / joinedWattHours)
                      <= tolerance;
                });
  }
}
