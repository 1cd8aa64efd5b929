package org.treeplan.node.plans;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.treeplan.core.plan.PlanSet;
import org.treeplan.node.series.InputErrors;

/**
 * One parsed plan, aligned to the delivery day.
 *
 * @param localCost in millionths
 */
record Candidate(int[] watts, long localCost, boolean isDefault, Submission.Annotation annotation) {
  static final int MAX_ID_LENGTH = 128;

  /** Keeps a selection below the 16,384 bytes of attributes that Home Assistant records. */
  static final int MAX_PAYLOAD_BYTES = 12_288;

  Candidate {
    int idLength = annotation.id().orElse("").length();
    if (idLength > MAX_ID_LENGTH) {
      throw InputErrors.createError(
          "id has " + idLength + " characters, expected at most " + MAX_ID_LENGTH);
    }
    int payloadBytes = annotation.payload().orElse("").getBytes(StandardCharsets.UTF_8).length;
    if (payloadBytes > MAX_PAYLOAD_BYTES) {
      throw InputErrors.createError(
          "payload has " + payloadBytes + " bytes, expected at most " + MAX_PAYLOAD_BYTES);
    }
  }

  /** Combines {@code candidates}. The default plan is the marked one, or else the first. */
  static Submission createSubmission(List<Candidate> candidates, Optional<Double> beta) {
    PlanValues.checkPlanCount(candidates.size());
    int[] defaults =
        IntStream.range(0, candidates.size())
            .filter(plan -> candidates.get(plan).isDefault())
            .toArray();
    if (defaults.length > 1) {
      throw InputErrors.createError(
          "plans " + Arrays.toString(defaults) + " are marked as default, expected at most one");
    }
    return new Submission(
        new PlanSet(
            candidates.stream().map(Candidate::watts).toArray(int[][]::new),
            candidates.stream().mapToLong(Candidate::localCost).toArray(),
            defaults.length == 0 ? 0 : defaults[0],
            beta),
        candidates.stream().map(Candidate::annotation).toList());
  }

  /** Names a plan in an error message. */
  static String describePlan(int index, String id) {
    return "plan " + index + (id.isEmpty() ? "" : " (" + InputErrors.quoteText(id) + ")");
  }
}
