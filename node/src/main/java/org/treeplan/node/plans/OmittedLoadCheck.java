package org.treeplan.node.plans;

import java.util.Arrays;
import java.util.Locale;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.treeplan.core.plan.EnergyTolerance;
import org.treeplan.protocol.host.MovedEnergy;

/**
 * Refuses a revision that ends before a load of the instruction, and gains such a load itself, if
 * the next day keeps the old one. It may have moved that load or added a second one.
 */
public final class OmittedLoadCheck {
  private final FollowedPlan followed;
  private final Setpoints instructed;
  private final Setpoints nextSetpoints;
  private final int[] nextWatts;
  private final int daySlotCount;
  private final int firstOpenSlot;

  /**
   * @param next what the home would follow after midnight if the revision were accepted
   */
  public OmittedLoadCheck(FollowedPlan followed, FollowedPlan.NextDay next) {
    this.followed = followed;
    instructed = followed.parseSetpoints();
    nextSetpoints = next.setpoints();
    nextWatts = nextSetpoints.omitSupply(next.watts(), instructed);
    daySlotCount = followed.day().getSlotCount();
    firstOpenSlot = followed.elapsedSlotCount().orElse(0);
  }

  public void checkPlans(Submission submission) {
    for (int index = 0; index < submission.plans().getPlanCount(); index++) {
      int[] plan = submission.plans().getWatts(index);
      Setpoints own = submission.parseSetpoints(index, daySlotCount);
      FollowedPlan.refuseConflict(
          submission,
          index,
          own.namesLoads() && instructed.namesLoads()
              ? own.streamDeferrableLoads()
                  .flatMap(name -> findNamedLoad(name, own, plan.length).stream())
                  .findFirst()
              : findUnnamedLoad(
                  own.omitSupply(plan, instructed), instructed.omitSupply(followed.watts(), own)));
    }
  }

  /** A new device run with 3/4 to twice the omitted energy may be the omitted one. */
  private Optional<String> findNamedLoad(String name, Setpoints own, int endSlot) {
    IntPredicate isOpen = slot -> slot >= firstOpenSlot && slot < endSlot;
    IntPredicate isOmitted = slot -> slot >= endSlot && slot < followed.watts().length;
    double gainedSum = own.sumValues(name, isOpen) - instructed.sumValues(name, isOpen);
    double keptSum =
        Math.min(
            instructed.sumValues(name, isOmitted),
            nextSetpoints.sumValues(name, slot -> isOmitted.test(daySlotCount + slot)));
    return gainedSum >= CarriedLoads.MIN_MISSING_SHARE * keptSum
            && gainedSum <= 2 * keptSum
            && hasNewRun(own.getWatts(name, endSlot), instructed.getWatts(name, endSlot + 1))
        ? describeLoad(name, gainedSum, 1)
        : Optional.empty();
  }

  /**
   * Returns whether a device run of {@code own} overlaps none that {@code instructed} completes.
   */
  private boolean hasNewRun(int[] own, int[] instructed) {
    int completeEnd = instructed.length;
    while (completeEnd > 0 && instructed[completeEnd - 1] != 0) {
      completeEnd--;
    }
    boolean overlaps = false;
    for (int slot = firstOpenSlot; slot < own.length; slot++) {
      overlaps = own[slot] != 0 && (overlaps || (slot < completeEnd && instructed[slot] != 0));
      if (own[slot] != 0 && !overlaps && (slot + 1 == own.length || own[slot + 1] == 0)) {
        return true;
      }
    }
    return false;
  }

  /**
   * Without setpoints, the omitted load must have about the power and duration of the gained one.
   */
  private Optional<String> findUnnamedLoad(int[] plan, int[] watts) {
    int[] changes =
        IntStream.range(firstOpenSlot, plan.length).map(slot -> plan[slot] - watts[slot]).toArray();
    int minWatts = Arrays.stream(changes).reduce(0, Math::max) / 2;
    int[] large = Arrays.stream(changes).filter(change -> Math.abs(change) > minWatts).toArray();
    double loadWatts = Arrays.stream(large).filter(change -> change > 0).average().orElse(0);
    int gainedCount = Arrays.stream(large).map(Integer::signum).sum();
    int noonSlot = followed.createMovedEnergy().cropAtNoon(watts).length;
    for (int count = Math.max(1, gainedCount - gainedCount / 4);
        count <= gainedCount + gainedCount / 4;
        count++) {
      for (int start = plan.length; start + count <= noonSlot; start++) {
        if (isKeptLoad(watts, start, start + count, loadWatts, plan.length)) {
          return describeLoad(
              "a load", loadWatts * gainedCount, MovedEnergy.FORECAST_TOLERANCE_FACTOR);
        }
      }
    }
    return Optional.empty();
  }

  /**
   * Returns whether the omitted slots [{@code start}, {@code end}) are about {@code loadWatts}
   * above those around them, also in the next day.
   */
  private boolean isKeptLoad(
      int[] watts, int start, int end, double loadWatts, int firstOmittedSlot) {
    // An adjacent slot can have part of the load.
    int beforeWatts = Math.min(watts[start - 2], watts[start - 1]);
    int afterWatts = Arrays.stream(watts).skip(end).limit(2).min().orElse(beforeWatts);
    int baseWatts = Math.min(beforeWatts, afterWatts);
    double meanWatts = Arrays.stream(watts, start, end).average().orElseThrow();
    double minRiseWatts =
        meanWatts - (start == firstOmittedSlot ? afterWatts : Math.max(beforeWatts, afterWatts));
    return minRiseWatts > loadWatts / 2
        && minRiseWatts < loadWatts / CarriedLoads.MIN_MISSING_SHARE
        && meanWatts - baseWatts > loadWatts * CarriedLoads.MIN_MISSING_SHARE
        && end - daySlotCount <= nextWatts.length
        && IntStream.range(start, end)
            .allMatch(
                slot ->
                    Math.min(watts[slot], nextWatts[slot - daySlotCount])
                        > baseWatts + loadWatts / 2);
  }

  private Optional<String> describeLoad(String name, double wattSum, int toleranceFactor) {
    int slotSeconds = followed.day().slotSeconds();
    double wattHours = EnergyTolerance.toWattHours(wattSum, slotSeconds);
    return wattHours
            <= toleranceFactor
                * EnergyTolerance.computeWattHours(followed.watts(), daySlotCount, slotSeconds)
        ? Optional.empty()
        : Optional.of(
            String.format(
                Locale.ROOT,
                "adds %.2f kWh of %s and ends before a similar load of the current instruction, which would also run after midnight (to run both, extend the plan past that load; to move it, %s)",
                wattHours / 1000,
                name,
                followed.freezesNextDay()
                    ? "remove it from the next day's plans first"
                    : "extend the plan without it"));
  }
}
