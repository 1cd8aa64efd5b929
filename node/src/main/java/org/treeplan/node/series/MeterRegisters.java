package org.treeplan.node.series;

import java.util.List;

/** Recognizes a meter's cumulative register where the energy per step is expected. */
public final class MeterRegisters {
  /** A load returns to its level within a day, so it falls about as often as it rises. */
  private static final int MIN_RISES_PER_NOISY_FALL = 4;

  /** A day's first and last load differ by the few devices that run at only one of the two. */
  private static final int MAX_DAILY_DRIFT_IN_STEPS = 4;

  private MeterRegisters() {}

  /** Refuses a {@code column} of energies whose header names a register. */
  public static void refuseRegisterHeader(Column column) {
    if (HeaderWords.parse(column.header()).namesRegister()) {
      throw InputErrors.createError(
          "the column %s names a cumulative register, expected the energy per step; use the differences of its readings"
              .formatted(InputErrors.quoteText(column.header())));
    }
  }

  /** Such a register rises and falls as a load does, but drifts by the day's net energy. */
  public static boolean driftsLikeARegister(List<Double> dayEnergies) {
    double maxStep = 0;
    double drift = 0;
    for (int index = 1; index < dayEnergies.size(); index++) {
      double step = dayEnergies.get(index) - dayEnergies.get(index - 1);
      maxStep = Math.max(maxStep, Math.abs(step));
      drift += step;
    }
    return Math.abs(drift) > MAX_DAILY_DRIFT_IN_STEPS * maxStep;
  }

  /** Such a register falls to 0 during a dropout, once a day at its reset, and seldom by noise. */
  public static boolean mayBeOneWayRegister(List<Double> energies) {
    int riseCount = 0;
    int fallCount = 0;
    int resetCount = 0;
    for (int step = 1; step < energies.size(); step++) {
      double energy = energies.get(step);
      double previous = energies.get(step - 1);
      riseCount += energy > previous ? 1 : 0;
      if (energy < previous && energy != 0) {
        fallCount++;
        resetCount += energy < previous / 2 ? 1 : 0;
      }
    }
    return riseCount > 0
        && resetCount <= 1
        && fallCount <= 1 + riseCount / MIN_RISES_PER_NOISY_FALL;
  }
}
