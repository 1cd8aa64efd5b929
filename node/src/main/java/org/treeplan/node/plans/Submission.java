package org.treeplan.node.plans;

import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.treeplan.core.plan.PlanSet;
import org.treeplan.protocol.schema.Codec;

/**
 * A plan set as its owner has sent it.
 *
 * @param plans the mean power of each slot
 * @param annotations one per plan, or empty for imported plans
 */
public record Submission(PlanSet plans, List<Annotation> annotations) {
  private static final Codec<Annotation> CODEC = Codec.of(Annotation.class);

  /**
   * What a plan has besides its slot means.
   *
   * @param payload JSON text, with null in place of each of the {@code setpoints}
   * @param power present if the power changes within a slot
   * @param startSecond the plan has omitted the time before it
   * @param stepSeconds divides the plan's steps and a slot; 0 stands for a slot
   * @param exclusion why no run may select the plan
   * @param keepsInstruction whether the host has generated the plan to continue the instruction
   * @param defaultOffsets of a generated default plan: what its devices would have drawn without
   *     any run, minus its setpoints
   */
  public record Annotation(
      Optional<String> id,
      Optional<String> payload,
      List<Setpoint> setpoints,
      Optional<StepSeries> power,
      int startSecond,
      int stepSeconds,
      Optional<String> exclusion,
      boolean keepsInstruction,
      List<Setpoint> defaultOffsets) {
    public static final Annotation NONE = new Annotation(Optional.empty(), Optional.empty());

    public Annotation(Optional<String> id, Optional<String> payload) {
      this(id, payload, List.of());
    }

    public Annotation(Optional<String> id, Optional<String> payload, List<Setpoint> setpoints) {
      this(id, payload, setpoints, Optional.empty(), 0, 0, Optional.empty());
    }

    public Annotation(
        Optional<String> id,
        Optional<String> payload,
        List<Setpoint> setpoints,
        Optional<StepSeries> power,
        int startSecond,
        int stepSeconds,
        Optional<String> exclusion) {
      this(id, payload, setpoints, power, startSecond, stepSeconds, exclusion, false, List.of());
    }

    /** Returns the start of the plan's step that contains {@code second}, within its slot. */
    int findStepStart(int second, int slotSeconds) {
      return second - Math.floorMod(second, stepSeconds == 0 ? slotSeconds : stepSeconds);
    }

    Annotation withCurve(PlanCurve curve, int slotSeconds) {
      return new Annotation(
          id,
          payload,
          curve.setpoints(),
          Optional.of(curve.power())
              .filter(series -> series.streamStarts().anyMatch(start -> start % slotSeconds != 0)),
          startSecond,
          stepSeconds,
          exclusion,
          keepsInstruction,
          defaultOffsets);
    }
  }

  /**
   * Returns {@code curves} of equal length and cost, whose first is the default plan.
   *
   * @param startSecond the plans omit the time before it
   * @param keptIndex the plan that continues the instruction, or -1
   * @param defaultOffsets see {@link Annotation}
   */
  public static Submission ofCurves(
      List<PlanCurve> curves,
      int startSecond,
      int stepSeconds,
      int slotSeconds,
      int keptIndex,
      List<Setpoint> defaultOffsets) {
    return new Submission(
        new PlanSet(
            curves.stream()
                .map(curve -> curve.power().computeSlotMeans(slotSeconds))
                .toArray(int[][]::new),
            new long[curves.size()],
            0),
        IntStream.range(0, curves.size())
            .mapToObj(
                index ->
                    new Annotation(
                            Optional.empty(),
                            Optional.empty(),
                            List.of(),
                            Optional.empty(),
                            startSecond,
                            PlanCurve.computeGcd(stepSeconds, slotSeconds),
                            Optional.empty(),
                            index == keptIndex,
                            index == 0 ? defaultOffsets : List.of())
                        .withCurve(curves.get(index), slotSeconds))
            .toList());
  }

  /** Returns the plan that the host has generated to continue the instruction, if there is one. */
  public OptionalInt findKeptIndex() {
    return IntStream.range(0, annotations.size())
        .filter(index -> annotations.get(index).keepsInstruction())
        .findFirst();
  }

  /** Returns the {@link Annotation#defaultOffsets} as setpoints. */
  public PlanCurve getDefaultOffsets() {
    return new PlanCurve(StepSeries.EMPTY, getAnnotation(plans.getDefaultIndex()).defaultOffsets());
  }

  public Annotation getAnnotation(int planIndex) {
    return annotations.isEmpty() ? Annotation.NONE : annotations.get(planIndex);
  }

  public PlanCurve getCurve(int planIndex, int slotSeconds) {
    Annotation annotation = getAnnotation(planIndex);
    StepSeries means = StepSeries.ofSlots(plans.getWatts(planIndex), slotSeconds);
    return new PlanCurve(
        annotation.power().map(power -> power.fillGaps(means)).orElse(means),
        annotation.setpoints());
  }

  /** Returns a plan's setpoints without the time that it has omitted. */
  public PlanCurve getStatedSetpoints(int planIndex) {
    Annotation annotation = getAnnotation(planIndex);
    return new PlanCurve(StepSeries.EMPTY, annotation.setpoints())
        .crop(annotation.startSecond(), Integer.MAX_VALUE);
  }

  /** Returns where any plan states a setpoint; see {@link PlanCurve#toCoverage}. */
  public PlanCurve computeCoverage() {
    return IntStream.range(0, annotations.size())
        .mapToObj(index -> getStatedSetpoints(index).toCoverage())
        .reduce(PlanCurve.EMPTY, PlanCurve::fillGaps);
  }

  /** Returns how a plan's energy before the day differs from the default plan's, if one's does. */
  public Optional<String> findDifferenceBeforeDay() {
    return annotations.stream()
        .flatMap(annotation -> annotation.exclusion().stream())
        .filter(reason -> reason.contains(OutsideEnergyCheck.BEFORE_DAY))
        .findFirst();
  }

  /** Returns whether a plan omits the start of the day. */
  public boolean isPartial() {
    return annotations.stream().anyMatch(annotation -> annotation.startSecond() > 0);
  }

  /** Returns this submission with {@code instruction} in the time that each plan has omitted. */
  public Submission fillOmittedTime(PlanCurve instruction, int slotSeconds) {
    if (!isPartial()) {
      return this;
    }
    List<PlanCurve> curves =
        IntStream.range(0, plans.getPlanCount())
            .mapToObj(
                index -> {
                  int start = getAnnotation(index).startSecond();
                  return new PlanCurve(
                          instruction.power().padWithZeros(0, start), instruction.setpoints())
                      .prependTo(getCurve(index, slotSeconds), start);
                })
            .toList();
    return new Submission(
        plans.withWatts(index -> curves.get(index).power().computeSlotMeans(slotSeconds)),
        IntStream.range(0, curves.size())
            .mapToObj(index -> getAnnotation(index).withCurve(curves.get(index), slotSeconds))
            .toList());
  }

  /** Returns whether each plan has the power and the setpoints of a plan of {@code other}. */
  public boolean isSubsetOf(Submission other, int slotSeconds) {
    Set<PlanCurve> otherCurves = other.streamCurves(slotSeconds).collect(Collectors.toSet());
    return streamCurves(slotSeconds).allMatch(otherCurves::contains);
  }

  private Stream<PlanCurve> streamCurves(int slotSeconds) {
    return IntStream.range(0, plans.getPlanCount()).mapToObj(index -> getCurve(index, slotSeconds));
  }

  /** Identifies the values, whichever part of the day the request has omitted. */
  public long computeDigest(int slotSeconds) {
    MessageDigest digest;
    try {
      digest = MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("SHA-256 is not available", e);
    }
    for (int index = 0; index < plans.getPlanCount(); index++) {
      Annotation annotation = getAnnotation(index);
      PlanCurve curve = getCurve(index, slotSeconds);
      digest.update(
          CODEC.encode(
              new Annotation(
                  annotation.id(),
                  Payloads.formatPayload(annotation.payload(), curve, curve.getEndSecond()),
                  curve.setpoints(),
                  Optional.of(curve.power()),
                  0,
                  0,
                  Optional.empty(),
                  annotation.keepsInstruction(),
                  List.of())));
      digest.update(
          ByteBuffer.allocate(20)
              .putLong(plans.getLocalCost(index))
              .putInt(plans.getDefaultIndex())
              .putDouble(plans.getBeta().orElse(-1.0))
              .array());
    }
    return ByteBuffer.wrap(digest.digest()).getLong();
  }

  /** Returns the approximate size on disk and on the heap. */
  long countBytes() {
    long stepCount = 0;
    long byteCount = (long) Integer.BYTES * plans.getPlanCount() * plans.getSlotCount();
    for (Annotation annotation : annotations) {
      byteCount += annotation.payload().orElse("").length();
      stepCount += annotation.power().orElse(StepSeries.EMPTY).values().length;
      for (Setpoint setpoint : annotation.setpoints()) {
        stepCount += setpoint.series().values().length;
      }
    }
    return byteCount + stepCount * (Integer.BYTES + Double.BYTES);
  }
}
