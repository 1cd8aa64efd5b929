package org.treeplan.node.ledgerapi;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.time.LocalDate;
import java.time.OffsetDateTime;
import org.jspecify.annotations.Nullable;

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
}
