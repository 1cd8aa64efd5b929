package org.treeplan.node.plans;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.treeplan.core.calendar.Horizon;
import org.treeplan.core.plan.PlanSet;
import org.treeplan.node.series.InputErrors;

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
    int slotSeconds = series.day().slotSeconds();
    var curve = new PlanCurve(StepSeries.ofSlots(watts, slotSeconds), annotation.setpoints());
    int byteCount =
        Payloads.formatPayload(
                annotation.payload(),
                PlanCurve.EMPTY.splice(series.startSecond(), curve).fillGaps(curve),
                slotSeconds)
            .orElse("")
            .getBytes(StandardCharsets.UTF_8)
            .length;
    if (byteCount > MAX_PAYLOAD_BYTES) {
      throw InputErrors.createError(
          "payload%s has %s bytes, expected at most %s"
              .formatted(
                  curve.setpoints().isEmpty() ? "" : " with its setpoints from midnight",
                  byteCount,
                  MAX_PAYLOAD_BYTES));
    }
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
    int slotCount =
        candidates.stream().mapToInt(candidate -> candidate.watts().length).max().orElseThrow();
    int[] daySlots =
        new Horizon(horizon.day(), slotCount - horizon.day().getSlotCount()).mapToDaySlots();
    int[] followedWatts = followed.curve().power().computeSlotMeans(horizon.day().slotSeconds());
    return new Submission(
        new PlanSet(
            candidates.stream()
                .map(candidate -> Horizon.fitValues(candidate.fillSlots(followedWatts), daySlots))
                .toArray(int[][]::new),
            candidates.stream().mapToLong(Candidate::localCost).toArray(),
            defaultIndex,
            beta),
        IntStream.range(0, candidates.size())
            .mapToObj(
                index -> {
                  Candidate candidate = candidates.get(index);
                  return InputErrors.parseAt(
                      describePlan(index, candidate.annotation().id().orElse("")),
                      () ->
                          candidate.completeAnnotation(
                              index == defaultIndex
                                  ? Optional.empty()
                                  : check.findViolation(candidate.series())));
                })
            .toList());
  }

  /** The extension of a shorter plan repeats these slots. */
  private int[] fillSlots(int[] followedWatts) {
    int omittedCount = series.startSecond() / series.day().slotSeconds();
    System.arraycopy(
        followedWatts,
        0,
        watts,
        0,
        Math.min(omittedCount, Math.min(watts.length, followedWatts.length)));
    return watts;
  }

  private Submission.Annotation completeAnnotation(Optional<String> exclusion) {
    int slotSeconds = series.day().slotSeconds();
    int stepSeconds = series.computeStepSeconds();
    StepSeries power =
        stepSeconds < slotSeconds ? series.readSteps(series.wattsReader()) : StepSeries.EMPTY;
    return new Submission.Annotation(
            annotation.id(),
            annotation.payload(),
            List.of(),
            Optional.empty(),
            series.startSecond(),
            stepSeconds,
            exclusion)
        .withCurve(new PlanCurve(power, annotation.setpoints()), slotSeconds);
  }

  /** Names a plan in an error message. */
  static String describePlan(int index, String id) {
    return "plan " + index + (id.isEmpty() ? "" : " (" + InputErrors.quoteText(id) + ")");
  }
}
