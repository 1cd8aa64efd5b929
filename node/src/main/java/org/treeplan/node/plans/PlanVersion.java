package org.treeplan.node.plans;

import java.lang.ref.SoftReference;
import java.lang.ref.WeakReference;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.treeplan.core.plan.PlanSet;
import org.treeplan.node.plans.VersionTerms.Continuation;
import org.treeplan.node.plans.VersionTerms.OptOut;
import org.treeplan.protocol.schema.Codec;

/**
 * A submission, and the plans that its host derives from it and offers to runs. Every version holds
 * the whole submission, so an opt-out or a carry-over loses nothing. Immutable.
 */
public final class PlanVersion {
  private static final Codec<PlanCurve> CURVE_CODEC = Codec.of(PlanCurve.class);

  private static final WeakReference<AtomicReferenceArray<@Nullable PlanCurve>> NO_CURVES =
      new WeakReference<>(null);

  private static final SoftReference<Eligibility.CachedExclusions> NO_EXCLUSIONS =
      new SoftReference<>(null);

  private final Submission submitted;
  private final VersionTerms terms;
  private final PlanSet plans;

  /** One request reads each curve dozens of times. An idle host keeps none. */
  private volatile WeakReference<AtomicReferenceArray<@Nullable PlanCurve>> recentCurves =
      NO_CURVES;

  /**
   * One poll of the page or of MQTT asks for the same ones about six times. Only {@link
   * Eligibility} uses it.
   */
  volatile SoftReference<Eligibility.CachedExclusions> cachedExclusions = NO_EXCLUSIONS;

  public PlanVersion(Submission submitted, VersionTerms terms) {
    this.submitted = submitted;
    this.terms = terms;
    int slotSeconds = terms.source().slotSeconds();
    PlanSet derived =
        isImported()
            ? submitted.plans()
            : submitted
                .plans()
                .withWatts(
                    index -> getCurve(index, slotSeconds).power().computeSlotMeans(slotSeconds));
    plans = derived.hasSameContent(submitted.plans()) ? submitted.plans() : derived;
  }

  /** Returns the version that offers {@code submitted} as it is. */
  public static PlanVersion of(Submission submitted) {
    return new PlanVersion(submitted, VersionTerms.NONE);
  }

  public Submission getSubmitted() {
    return submitted;
  }

  public VersionTerms getTerms() {
    return terms;
  }

  /** Returns the slot means of each {@link #getCurve}, which runs choose from. */
  public PlanSet getPlans() {
    return plans;
  }

  /** Returns a candidate with its carry-over, after the instruction that it continues. */
  public PlanCurve getCurve(int planIndex, int slotSeconds) {
    if (isImported() || slotSeconds != terms.source().slotSeconds()) {
      return deriveCurve(planIndex, slotSeconds);
    }
    AtomicReferenceArray<@Nullable PlanCurve> curves = recentCurves.get();
    if (curves == null) {
      curves = new AtomicReferenceArray<>(submitted.plans().getPlanCount());
      recentCurves = new WeakReference<>(curves);
    }
    PlanCurve curve = curves.get(planIndex);
    if (curve == null) {
      curve = deriveCurve(planIndex, slotSeconds);
      curves.set(planIndex, curve);
    }
    return curve;
  }

  private PlanCurve deriveCurve(int planIndex, int slotSeconds) {
    int startSecond = submitted.getAnnotation(planIndex).startSecond();
    PlanCurve own = submitted.getCurve(planIndex, slotSeconds);
    PlanCurve carried =
        terms.carryOver().map(carryOver -> carryOver.applyTo(own, startSecond)).orElse(own);
    Continuation continuation = terms.continuation();
    int takeoverSecond =
        Math.max(startSecond, findStepStart(planIndex, continuation.fixedSecond(), slotSeconds));
    PlanCurve earlier =
        continuation
            .instruction()
            .orElseGet(() -> own.crop(0, startSecond))
            .crop(0, takeoverSecond);
    return continueCurve(
        continuation
            .carryOver()
            .map(accepted -> terms.carryOver().orElseThrow().applyChanges(earlier, accepted))
            .orElse(earlier),
        takeoverSecond,
        carried);
  }

  /**
   * Returns {@link #getCurve} for a comparison. A candidate that names no load itself is compared
   * by its power, whatever setpoints it has taken from the previous date or the instruction.
   */
  PlanCurve getComparedCurve(int planIndex, int slotSeconds) {
    PlanCurve curve = getCurve(planIndex, slotSeconds);
    return submitted.getStatedSetpoints(planIndex).hasNamedLoads()
        ? curve
        : new PlanCurve(curve.power(), List.of());
  }

  /** Returns a checksum of {@link #getCurve}, or 0 for imported plans, which never change. */
  public int computeChecksum(int planIndex, int slotSeconds) {
    return isImported()
        ? 0
        : SegmentFile.computeChecksum(
            ByteBuffer.wrap(CURVE_CODEC.encode(getCurve(planIndex, slotSeconds))));
  }

  /** Returns {@code plan} with the values that {@code served} has before {@code second}. */
  public static PlanCurve continueCurve(PlanCurve served, int second, PlanCurve plan) {
    return served.splice(Math.min(second, served.getEndSecond()), plan);
  }

  /** Returns a candidate's setpoint {@code name} without the runs that the previous date owns. */
  public StepSeries getOwnSeries(int planIndex, String name) {
    PlanCurve stated = submitted.getStatedSetpoints(planIndex);
    int startSecond = submitted.getAnnotation(planIndex).startSecond();
    return terms
        .carryOver()
        .map(carryOver -> carryOver.getOwnSeries(stated, name, startSecond))
        .orElse(stated.getSeries(name));
  }

  /** Generated plans name every device that exists, so any other that never runs is deleted. */
  public PlanCurve omitDeletedDevices(int planIndex, PlanCurve instruction) {
    return !isGenerated()
        ? instruction
        : instruction.omitIdleLoads(
            submitted.getStatedSetpoints(planIndex).streamNames().collect(Collectors.toSet()));
  }

  /** Returns the start of a candidate's step that contains {@code second}, within its slot. */
  public int findStepStart(int planIndex, int second, int slotSeconds) {
    return submitted.getAnnotation(planIndex).findStepStart(second, slotSeconds);
  }

  /**
   * Returns a version whose only plan is {@code curve}, for a submission that is lost.
   *
   * @param submittedIndex of the plan in that submission, or -1
   */
  public static PlanVersion ofInstruction(PlanCurve curve, int slotSeconds, int submittedIndex) {
    var source =
        new VersionTerms.Source(
            0, 0, slotSeconds, Overlap.UNSTATED, false, Optional.of(submittedIndex), 0, false, 0);
    return new PlanVersion(
        new Submission(
            new PlanSet(new int[][] {curve.power().computeSlotMeans(slotSeconds)}, new long[1], 0),
            List.of(Submission.Annotation.NONE.withCurve(curve, slotSeconds))),
        VersionTerms.NONE.withSource(source, Continuation.NONE));
  }

  /** Returns the index that a candidate had in the request, or -1 if that is lost. */
  public int toSubmittedIndex(int planIndex) {
    return terms.source().restoredIndex().orElse(planIndex);
  }

  public boolean isImported() {
    return terms.source().slotSeconds() == 0;
  }

  /** Returns whether the host has written the plans from device descriptions. */
  public boolean isGenerated() {
    return terms.source().taskDigest() != 0;
  }

  public boolean isOptedOut() {
    return terms.optOut() != OptOut.NONE;
  }

  public boolean isReserved() {
    return terms.reservedAfterMillis() > 0;
  }

  public boolean isRestored() {
    return terms.source().restoredIndex().isPresent();
  }

  /** Returns whether {@code other} equals {@link #getPlans}. */
  public boolean hasPlans(PlanSet other) {
    return plans.hasSameContent(other);
  }

  public PlanVersion withTerms(UnaryOperator<VersionTerms> change) {
    VersionTerms changed = change.apply(terms);
    return changed.equals(terms) ? this : new PlanVersion(submitted, changed);
  }

  /** Returns whether the later {@code other} only repeats the requests of this version. */
  boolean isEquivalentTo(PlanVersion other) {
    return hasPlans(other.plans)
        && (terms.endsWithPlanRequest()
            || terms.planRequestMillis() == other.terms.planRequestMillis())
        && terms
            .withPlanRequest(0, terms.optOut())
            .equals(other.terms.withPlanRequest(0, other.terms.optOut()));
  }
}
