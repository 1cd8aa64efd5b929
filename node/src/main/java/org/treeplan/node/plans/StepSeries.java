package org.treeplan.node.plans;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalInt;
import java.util.function.DoubleBinaryOperator;
import java.util.function.DoubleUnaryOperator;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;

/**
 * A step function of the seconds since the start of a delivery day. Each value holds until the next
 * start. The function is NaN wherever it has no value, which includes the time before the first
 * start. Adjacent values differ, so equal functions are equal records. Immutable.
 */
public record StepSeries(int[] startSeconds, double[] values) {
  public static final StepSeries EMPTY = new StepSeries(new int[0], new double[0]);

  /** Takes steps in ascending order. A step replaces an earlier one with the same start. */
  static final class Builder {
    private int[] starts = new int[16];
    private double[] values = new double[16];
    private int count;

    /** A value that is not finite starts a gap. */
    Builder addStep(int startSecond, double value) {
      // Adding zero turns -0.0 into 0.0.
      double normalized = Double.isFinite(value) ? value + 0.0 : Double.NaN;
      if (count > 0 && starts[count - 1] == startSecond) {
        count--;
      }
      if (Double.compare(count == 0 ? Double.NaN : values[count - 1], normalized) != 0) {
        if (count == starts.length) {
          starts = Arrays.copyOf(starts, 2 * count);
          values = Arrays.copyOf(values, 2 * count);
        }
        starts[count] = startSecond;
        values[count++] = normalized;
      }
      return this;
    }

    StepSeries build() {
      return new StepSeries(Arrays.copyOf(starts, count), Arrays.copyOf(values, count));
    }
  }

  /** Returns {@code stepCount} steps of equal length from {@code startSecond} on. */
  public static StepSeries ofSteps(
      int startSecond, int stepSeconds, int stepCount, IntToDoubleFunction getValue) {
    var builder = new Builder();
    for (int step = 0; step < stepCount; step++) {
      builder.addStep(startSecond + step * stepSeconds, getValue.applyAsDouble(step));
    }
    return builder.addStep(startSecond + stepCount * stepSeconds, Double.NaN).build();
  }

  public static StepSeries ofSlots(int[] watts, int slotSeconds) {
    var builder = new Builder();
    for (int slot = 0; slot < watts.length; slot++) {
      if (slot == 0 || watts[slot] != watts[slot - 1]) {
        builder.addStep(slot * slotSeconds, watts[slot]);
      }
    }
    return builder.addStep(watts.length * slotSeconds, Double.NaN).build();
  }

  public boolean isEmpty() {
    return values.length == 0;
  }

  public double getValue(int second) {
    int index = Arrays.binarySearch(startSeconds, second);
    return getStepValue(index >= 0 ? index : -index - 2);
  }

  /** Returns the end of the last value, or 0 without one. */
  public int getEndSecond() {
    return isEmpty() ? 0 : startSeconds[startSeconds.length - 1];
  }

  /** {@code operator} must map two NaNs to NaN. */
  StepSeries combine(StepSeries other, DoubleBinaryOperator operator) {
    var builder = new Builder();
    int index = 0;
    int otherIndex = 0;
    while (index < values.length || otherIndex < other.values.length) {
      int second = Math.min(getStepStart(index), other.getStepStart(otherIndex));
      index += getStepStart(index) == second ? 1 : 0;
      otherIndex += other.getStepStart(otherIndex) == second ? 1 : 0;
      builder.addStep(
          second,
          operator.applyAsDouble(getStepValue(index - 1), other.getStepValue(otherIndex - 1)));
    }
    return builder.build();
  }

  /** {@code operator} must map NaN to NaN. */
  StepSeries mapValues(DoubleUnaryOperator operator) {
    return combine(EMPTY, (value, unused) -> operator.applyAsDouble(value));
  }

  /** Returns the sum with {@code factor} times {@code other}. A gap in either counts as 0. */
  public StepSeries addScaled(StepSeries other, double factor) {
    return combine(
        other,
        (own, added) -> Double.isNaN(added) ? own : factor * added + (Double.isNaN(own) ? 0 : own));
  }

  /** Returns this series with the values of {@code other} in its gaps. */
  StepSeries fillGaps(StepSeries other) {
    return combine(other, (own, filler) -> Double.isNaN(own) ? filler : own);
  }

  /** Returns this series with 0 before its first value and after its last, within a period. */
  StepSeries padWithZeros(int fromSecond, int toSecond) {
    StepSeries zeros =
        fromSecond < toSecond ? ofSteps(fromSecond, toSecond - fromSecond, 1, step -> 0) : EMPTY;
    return isEmpty() ? zeros : zeros.splice(startSeconds[0], splice(getEndSecond(), zeros));
  }

  /** Returns this series before {@code second}, and {@code later} from then on. */
  StepSeries splice(int second, StepSeries later) {
    var builder = new Builder();
    for (int index = 0; getStepStart(index) < second; index++) {
      builder.addStep(startSeconds[index], values[index]);
    }
    builder.addStep(second, later.getValue(second));
    for (int index = 0; index < later.values.length; index++) {
      if (later.startSeconds[index] > second) {
        builder.addStep(later.startSeconds[index], later.values[index]);
      }
    }
    return builder.build();
  }

  public StepSeries crop(int fromSecond, int toSecond) {
    return EMPTY.splice(fromSecond, this).splice(toSecond, EMPTY);
  }

  StepSeries shift(int seconds) {
    return new StepSeries(
        Arrays.stream(startSeconds).map(start -> start + seconds).toArray(), values);
  }

  /** Returns the first second of a period at which both series have values, and those differ. */
  OptionalInt findDifference(StepSeries other, int fromSecond, int toSecond) {
    StepSeries difference = combine(other, (own, compared) -> own == compared ? 0 : own - compared);
    return difference.crop(fromSecond, toSecond).listRuns().stream()
        .mapToInt(run -> run.startSeconds[0])
        .findFirst();
  }

  /** Returns the maximal periods in which the series is neither 0 nor NaN. */
  List<StepSeries> listRuns() {
    var runs = new ArrayList<StepSeries>();
    int first = 0;
    for (int index = 0; index < values.length; index++) {
      if (!isRunning(values[index])) {
        if (first < index) {
          double[] run = Arrays.copyOfRange(values, first, index + 1);
          run[index - first] = Double.NaN;
          runs.add(new StepSeries(Arrays.copyOfRange(startSeconds, first, index + 1), run));
        }
        first = index + 1;
      }
    }
    return runs;
  }

  /** Returns this series with 0 in each run that {@code other} has too. */
  StepSeries removeRuns(StepSeries other) {
    List<StepSeries> removed = other.listRuns();
    return listRuns().stream()
        .filter(removed::contains)
        .reduce(this, (rest, run) -> rest.addScaled(run, -1));
  }

  /** Returns whether a run has begun before {@code second} and goes on. */
  boolean runsAcross(int second) {
    return isRunning(getValue(second - 1)) && isRunning(getValue(second));
  }

  static boolean isRunning(double value) {
    return value != 0 && !Double.isNaN(value);
  }

  /** Returns the rounded mean of each whole slot before the end. A gap counts as 0. */
  public int[] computeSlotMeans(int slotSeconds) {
    double[] sums = new double[getEndSecond() / slotSeconds];
    for (int index = 0; index < values.length - 1; index++) {
      int start = startSeconds[index];
      int end = Math.min(startSeconds[index + 1], sums.length * slotSeconds);
      for (int slot = start / slotSeconds; slot * slotSeconds < end; slot++) {
        int overlap = Math.min(end, (slot + 1) * slotSeconds) - Math.max(start, slot * slotSeconds);
        sums[slot] += Double.isNaN(values[index]) ? 0 : values[index] * overlap;
      }
    }
    return Arrays.stream(sums).mapToInt(sum -> (int) Math.rint(sum / slotSeconds)).toArray();
  }

  IntStream streamStarts() {
    return Arrays.stream(startSeconds);
  }

  private int getStepStart(int index) {
    return index < startSeconds.length ? startSeconds[index] : Integer.MAX_VALUE;
  }

  private double getStepValue(int index) {
    return index < 0 ? Double.NaN : values[index];
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof StepSeries series
        && Arrays.equals(startSeconds, series.startSeconds)
        && Arrays.equals(values, series.values);
  }

  @Override
  public int hashCode() {
    return 31 * Arrays.hashCode(startSeconds) + Arrays.hashCode(values);
  }
}
