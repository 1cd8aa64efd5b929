package org.treeplan.node.plans;

import java.util.List;
import java.util.Optional;

/**
 * How the host derives a {@link PlanVersion} from its submission. Instants are epoch milliseconds.
 *
 * @param requestMillis numbers the home's latest request for the date; it rises with each
 * @param planRequestMillis the number of the latest request that has sent these plans
 * @param reservedAfterMillis the version waits for a run that opens after it; 0 if it is current
 * @param carryOver empty for imported plans
 */
public record VersionTerms(
    Source source,
    Continuation continuation,
    long requestMillis,
    long planRequestMillis,
    long reservedAfterMillis,
    OptOut optOut,
    Optional<CarryOver> carryOver) {
  /** The terms of imported plans. */
  public static final VersionTerms NONE =
      new VersionTerms(
          new Source(0, 0, 0, Overlap.UNSTATED, false, Optional.empty(), 0, false, 0),
          Continuation.NONE,
          0,
          0,
          0,
          OptOut.NONE,
          Optional.empty());

  /** Whether the home follows its default plan. */
  public enum OptOut {
    NONE,
    UNTIL_NEXT_SUBMISSION,
    /** Also applies to the date's later submissions. */
    PERSISTENT
  }

  /**
   * The submission's identity and meaning.
   *
   * @param submittedMillis identifies the submission, and orders it with those of adjacent dates
   * @param slotSeconds 0 for imported plans, which need not have the calendar's slots
   * @param continuesPower whether the whole difference from the previous instruction's power after
   *     midnight is a change of loads
   * @param restoredIndex present if the only plan is a recorded instruction whose submission is
   *     lost: its index there, or -1
   * @param previousNightSeconds the length of the night that the date starts with, which its first
   *     plans fix; 0 if they have not
   * @param includesServedNight whether the power has the previous date's night as this disk served
   *     it, even if a backup with another one is read later
   * @param taskDigest of the device tasks from which the host has generated the plans; 0 if the
   *     member has submitted them
   */
  public record Source(
      long submittedMillis,
      long digest,
      int slotSeconds,
      Overlap overlap,
      boolean continuesPower,
      Optional<Integer> restoredIndex,
      int previousNightSeconds,
      boolean includesServedNight,
      long taskDigest) {
    public Source withTaskDigest(long other) {
      return new Source(
          submittedMillis,
          digest,
          slotSeconds,
          overlap,
          continuesPower,
          restoredIndex,
          previousNightSeconds,
          includesServedNight,
          other);
    }

    public Source withRestoredIndex(Optional<Integer> index) {
      return new Source(
          submittedMillis,
          digest,
          slotSeconds,
          overlap,
          continuesPower,
          index,
          previousNightSeconds,
          includesServedNight,
          taskDigest);
    }
  }

  /**
   * How the plans continue the instruction that they have replaced.
   *
   * @param acceptedMillis the host's time at the check
   * @param fixedSecond the plans apply from their step that contains it
   * @param instruction applies until then; empty for a date's first plans
   * @param carryOver at the check. Until the plans apply, the instruction follows its later
   *     changes. Empty if they apply from midnight
   */
  public record Continuation(
      long acceptedMillis,
      int fixedSecond,
      Optional<PlanCurve> instruction,
      List<Exclusion> exclusions,
      Optional<CarryOver> carryOver) {
    public static final Continuation NONE = new Continuation(0, 0, Optional.empty(), List.of());

    public Continuation(
        long acceptedMillis,
        int fixedSecond,
        Optional<PlanCurve> instruction,
        List<Exclusion> exclusions) {
      this(acceptedMillis, fixedSecond, instruction, exclusions, Optional.empty());
    }
  }

  /** Why a candidate is not eligible. */
  public record Exclusion(int planIndex, String reason) {}

  public VersionTerms withRequest(long millis, OptOut other) {
    return new VersionTerms(
        source, continuation, millis, planRequestMillis, reservedAfterMillis, other, carryOver);
  }

  /** Like {@link #withRequest}, for a request that has sent the same plans again. */
  public VersionTerms withPlanRequest(long millis, OptOut other) {
    return new VersionTerms(
        source, continuation, millis, millis, reservedAfterMillis, other, carryOver);
  }

  /** Returns these terms with their latest request numbered after that of {@code earlier}. */
  public VersionTerms withRequestAfter(VersionTerms earlier) {
    long millis = Math.max(requestMillis, earlier.requestMillis + 1);
    return endsWithPlanRequest() ? withPlanRequest(millis, optOut) : withRequest(millis, optOut);
  }

  /** Returns whether the latest request has sent plans, and is no opt-out. */
  public boolean endsWithPlanRequest() {
    return requestMillis == planRequestMillis;
  }

  public VersionTerms withReservation(long afterMillis) {
    return new VersionTerms(
        source, continuation, requestMillis, planRequestMillis, afterMillis, optOut, carryOver);
  }

  public VersionTerms withCarryOver(CarryOver other) {
    return new VersionTerms(
        source,
        continuation,
        requestMillis,
        planRequestMillis,
        reservedAfterMillis,
        optOut,
        Optional.of(other));
  }

  public VersionTerms withSource(Source otherSource, Continuation otherContinuation) {
    return new VersionTerms(
        otherSource,
        otherContinuation,
        requestMillis,
        planRequestMillis,
        reservedAfterMillis,
        optOut,
        carryOver);
  }
}
