package org.treeplan.node.plans;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.treeplan.core.calendar.Horizon;
import org.treeplan.core.plan.PlanSet;
import org.treeplan.node.series.InputErrors;
import org.treeplan.protocol.runtime.RefusedException;

/**
 * One parsed plan.
 *
 * @param watts the result of {@link PlanSeries#alignWatts}
 * @param localCost in millionths
 */
record Candidate(
    PlanSeries series,
    int[] watts,
    long localCost,
    boolean isDefault,
    Submission.Annotation annotation) {
  static final int MAX_ID_LENGTH = 128;

  /** Keeps a selection below the 16,384 bytes of attributes that Home Assistant records. */
  static final int MAX_PAYLOAD_BYTES = 12_288;

  Candidate {
    int idLength = annotation.id().orElse("").length();
    if (idLength > MAX_ID_LENGTH) {
      throw InputErrors.createError(
          "id has " + idLength + " characters, expected at most " + MAX_ID_LENGTH);
    }
    checkPayloadSize("payload", annotation.payload());
  }

  Candidate(
      PlanSeries series, long localCost, boolean isDefault, Submission.Annotation annotation) {
    this(series, series.alignWatts(), localCost, isDefault, annotation);
  }

  /**
   * Combines {@code candidates}, and extends them to the longest. The default plan is the marked
   * one, or else the first.
   */
  static Submission createSubmission(
      Horizon horizon, FollowedPlan followed, List<Candidate> candidates, Optional<Double> beta) {
    PlanValues.checkPlanCount(candidates.size());
    int[] defaults =
        IntStream.range(0, candidates.size())
            .filter(plan -> candidates.get(plan).isDefault())
            .toArray();
    if (defaults.length > 1) {
      throw InputErrors.createError(
          "plans " + Arrays.toString(defaults) + " are marked as default, expected at most one");
    }
    int defaultIndex = defaults.length == 0 ? 0 : defaults[0];
    var check = new OutsideEnergyCheck(horizon, candidates.get(defaultIndex));
    for (int index = 0; index < candidates.size(); index++) {
      Candidate candidate = candidates.get(index);
      try {
        if (index != defaultIndex) {
          check.checkCandidate(candidate.series());
        }
      } catch (RefusedException e) {
        throw InputErrors.addLocation(
            describePlan(index, candidate.annotation().id().orElse("")), e);
      }
    }
    int slotCount =
        candidates.stream().mapToInt(candidate -> candidate.watts().length).max().orElseThrow();
    int[] daySlots =
        new Horizon(horizon.day(), slotCount - horizon.day().getSlotCount()).mapToDaySlots();
    return new Submission(
        new PlanSet(
            candidates.stream()
                .map(
                    candidate ->
                        Horizon.fitValues(
                            followed.fillSlots(candidate.watts(), candidate.series().firstSlot()),
                            daySlots))
                .toArray(int[][]::new),
            candidates.stream().mapToLong(Candidate::localCost).toArray(),
            defaultIndex,
            beta),
        IntStream.range(0, candidates.size())
            .mapToObj(index -> candidates.get(index).fillAnnotation(index, followed))
            .toList(),
        candidates.stream().mapToInt(candidate -> candidate.series().firstSlot()).max().orElse(0),
        candidates.stream().allMatch(candidate -> candidate.series().startsInCurrentStep()));
  }

  private Submission.Annotation fillAnnotation(int index, FollowedPlan followed) {
    Optional<String> payload =
        Setpoints.fillPayload(annotation.payload(), followed, series.firstSlot(), watts.length);
    checkPayloadSize(
        describePlan(index, annotation.id().orElse(""))
            + ": payload with its setpoints from midnight",
        payload);
    return new Submission.Annotation(annotation.id(), payload);
  }

  private static void checkPayloadSize(String name, Optional<String> payload) {
    int byteCount = payload.orElse("").getBytes(StandardCharsets.UTF_8).length;
    if (byteCount > MAX_PAYLOAD_BYTES) {
      throw InputErrors.createError(
          name + " has " + byteCount + " bytes, expected at most " + MAX_PAYLOAD_BYTES);
    }
  }

  /** Names a plan in an error message. */
  static String describePlan(int index, String id) {
    return "plan " + index + (id.isEmpty() ? "" : " (" + InputErrors.quoteText(id) + ")");
  }
}
