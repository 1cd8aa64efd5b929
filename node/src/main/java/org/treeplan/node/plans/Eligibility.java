package org.treeplan.node.plans;

import java.lang.ref.SoftReference;
import java.util.Arrays;
import java.util.Collections;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.treeplan.core.plan.PlanSet;

/**
 * Decides to which candidates of one version a home can still switch.
 *
 * @param slotSeconds of the version's plans
 */
public record Eligibility(PlanVersion version, int slotSeconds, AdjacentDates dates) {
  /** All that {@link #listExclusions} depends on, besides the version. */
  private record Query(int slotSeconds, AdjacentDates dates, int followedIndex, int endSecond) {}

  /** The latest result of {@link #listExclusions} for a version. */
  static final class CachedExclusions {
    private final Query query;
    private final Map<Integer, String> reasons;

    private CachedExclusions(Query query, Map<Integer, String> reasons) {
      this.query = query;
      this.reasons = reasons;
    }
  }

  /**
   * Returns why each candidate is not eligible. At least one is.
   *
   * @param followedIndex the candidate that the home has followed until {@code endSecond}, or -1
   */
  public Map<Integer, String> listExclusions(int followedIndex, int endSecond) {
    if (version.isImported()) {
      return computeExclusions(followedIndex, endSecond);
    }
    var query = new Query(slotSeconds, dates, followedIndex, endSecond);
    CachedExclusions cached = version.cachedExclusions.get();
    if (cached == null || !cached.query.equals(query)) {
      cached =
          new CachedExclusions(
              query, Collections.unmodifiableMap(computeExclusions(followedIndex, endSecond)));
      version.cachedExclusions = new SoftReference<>(cached);
    }
    return cached.reasons;
  }

  private Map<Integer, String> computeExclusions(int followedIndex, int endSecond) {
    var accepted = new TreeMap<Integer, String>();
    version
        .getTerms()
        .continuation()
        .exclusions()
        .forEach(exclusion -> accepted.put(exclusion.planIndex(), exclusion.reason()));
    var reasons = new TreeMap<>(accepted);
    int planCount = version.getPlans().getPlanCount();
    for (int index = 0; index < planCount; index++) {
      int planIndex = index;
      if (index != followedIndex && !reasons.containsKey(index)) {
        findObstacle(index, followedIndex, endSecond)
            .ifPresent(reason -> reasons.put(planIndex, reason));
      }
    }
    return reasons.size() < planCount ? reasons : accepted;
  }

  public int[] listEligible(Map<Integer, String> exclusions) {
    return IntStream.range(0, version.getPlans().getPlanCount())
        .filter(index -> !exclusions.containsKey(index))
        .toArray();
  }

  /** Returns the index of the default plan if it is among the ascending {@code indexes}. */
  public Optional<Integer> findDefault(int[] indexes) {
    return Optional.of(version.getPlans().getDefaultIndex())
        .filter(index -> Arrays.binarySearch(indexes, index) >= 0);
  }

  /** Returns those of {@code indexes} that have the same night as {@code curve}. */
  public int[] selectSharingNight(int[] indexes, PlanCurve curve) {
    PlanCurve night = dates.extractNight(curve);
    return Arrays.stream(indexes)
        .filter(
            index -> getNight(index).findMutualDifference(night, 0, dates.nightSeconds()).isEmpty())
        .toArray();
  }

  public PlanCurve getNight(int planIndex) {
    return dates.extractNight(version.getComparedCurve(planIndex, slotSeconds));
  }

  private Optional<String> findObstacle(int index, int followedIndex, int endSecond) {
    if (followedIndex < 0) {
      return dates.findConflict(version, index);
    }
    return findElapsedDifference(index, followedIndex, endSecond)
        .or(() -> dates.findConflict(version, index))
        .or(() -> dates.findMoveAfterNight(version, index, followedIndex))
        .or(() -> dates.findReplacedMorning(version, index, followedIndex))
        .or(
            () ->
                dates
                    .next()
                    .flatMap(
                        next ->
                            dates.findReplacedNight(
                                version, index, version.getCurve(followedIndex, slotSeconds))));
  }

  private Optional<String> findElapsedDifference(int index, int followedIndex, int endSecond) {
    if (endSecond <= 0) {
      return Optional.empty();
    }
    if (version.isImported()) {
      // A host of thousands of stand-ins builds no curves.
      PlanSet plans = version.getPlans();
      int count = Math.min(plans.getSlotCount(), (endSecond - 1) / slotSeconds + 1);
      return Arrays.equals(plans.getWatts(index), 0, count, plans.getWatts(followedIndex), 0, count)
          ? Optional.empty()
          : Optional.of("it differs from the instruction in an elapsed slot");
    }
    // Candidates of one submission share their forecast, so any difference is a load.
    PlanCurve curve = version.getCurve(index, slotSeconds);
    PlanCurve followed = version.getCurve(followedIndex, slotSeconds);
    return curve
        .findMutualDifference(followed, 0, endSecond)
        .or(() -> curve.findPowerDifference(followed, 0, endSecond))
        .map(difference -> FollowedPlan.describeDifference(dates.day(), difference));
  }
}
