package org.treeplan.node.plans;

import java.util.Optional;
import java.util.stream.IntStream;

/** Replaces power in short steps by its mean in each slot, and keeps the setpoints exact. */
record SlotAverager(int slotSeconds) {
  PlanCurve averageCurve(PlanCurve curve) {
    return new PlanCurve(averageSeries(curve.power()), curve.setpoints());
  }

  Optional<CarryOver> averageCarryOver(Optional<CarryOver> carryOver) {
    return carryOver.map(
        exact ->
            new CarryOver(
                averageCurve(exact.included()),
                exact.night().map(this::averageNight),
                averageSeries(exact.addedWatts()),
                exact.powerLimitWatts(),
                exact.replacedNight(),
                exact.replacedOwn(),
                exact.isReplaced()));
  }

  private Night averageNight(Night night) {
    return new Night(
        averageCurve(night.curve()),
        night.submissionDigest(),
        night.fixedSecond(),
        night.continuesPower(),
        night.isLater(),
        night.overlap(),
        night.coverage());
  }

  /** A slot with a gap keeps its steps. */
  private StepSeries averageSeries(StepSeries series) {
    int[] means = series.computeSlotMeans(slotSeconds);
    boolean[] hasGap = new boolean[means.length + 1];
    IntStream.concat(
            series.streamStarts(), IntStream.range(0, means.length).map(slot -> slot * slotSeconds))
        .filter(second -> second >= 0 && Double.isNaN(series.getValue(second)))
        .forEach(second -> hasGap[second / slotSeconds] = true);
    return StepSeries.ofSteps(
            0, slotSeconds, means.length, slot -> hasGap[slot] ? Double.NaN : means[slot])
        .fillGaps(series);
  }
}
