package org.treeplan.node.ledgerapi;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.OffsetDateTime;
import org.jspecify.annotations.Nullable;
import org.treeplan.core.cost.Objective;

/** The body of {@code POST /v1/runs}. {@code date} and {@code cutoff} are required. */
public final class OpenRunBody extends RunOptions {
  public static final int DEFAULT_LEAD_MINUTES = 5;

  /** When a run becomes final. */
  public enum Finalization {
    @JsonProperty("cutoff")
    CUTOFF,
    @JsonProperty("converged")
    CONVERGED
  }

  /**
   * A cap of {@code watts} below the date's result, in each slot that the period touches.
   *
   * @param to 00:00 for the end of the day
   * @param nodeId null for the total of all homes
   */
  public record Reduction(long watts, LocalTime from, LocalTime to, @Nullable String nodeId) {
    public Reduction {
      if (watts <= 0 || watts > Objective.MAX_CURVE_VALUE / 2 || from == null || to == null) {
        throw new IllegalArgumentException(
            "watts, from and to are %s, %s and %s, expected a positive power and two times of day"
                .formatted(watts, from, to));
      }
    }
  }

  /** The response. */
  public record Opened(String id) {}

  public @Nullable LocalDate date;
  public @Nullable OffsetDateTime cutoff;
  public @Nullable OffsetDateTime startAt;

  /** Plans that arrive until then are counted before the search begins. */
  public @Nullable OffsetDateTime gateClosure;

  public @Nullable Finalization finalize;

  /** Whether to ignore the date's result and its elapsed slots. */
  public @Nullable Boolean fresh;

  /** Whether to drop the limits that the amended result or the date's inputs would supply. */
  public @Nullable Boolean noLimits;

  /** Slots that begin less than this long after the cutoff are frozen. */
  public @Nullable Integer leadMinutes;

  /** Whether the run becomes the date's result only if it meets every limit. */
  public @Nullable Boolean onlyIfMet;

  /** Whether the run only reports an assessment. */
  public @Nullable Boolean dryRun;

  /** Whether an amendment only counts the waiting homes and restores the limits. */
  public @Nullable Boolean rolling;

  public @Nullable Reduction reduce;
}
