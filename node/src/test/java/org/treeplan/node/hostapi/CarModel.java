package org.treeplan.node.hostapi;

/**
 * What a driver expects of one stay at the charger, by the manual. It knows no sessions, only the
 * energy that the car has taken. Energy is in watt-minutes, and times are minutes.
 */
final class CarModel {
  /** A run lasts whole minutes, and an immediate charge is a run of its own. */
  static final long TOLERANCE = 2 * 7400;

  int departure;
  boolean isDepartureStated;
  boolean isEnergyStated;
  boolean isSkipped;
  boolean isFinished;

  private long requested;
  private long taken;

  /** The energy that {@code charge_now} has asked for, and that the car has yet to take. */
  private long immediate;

  /** An extra charge may come on top of {@link #requested}. */
  private long extra;

  /** The car needs {@code energy} from now on. */
  void requestEnergy(long energy, boolean isStated) {
    requested = energy;
    taken = 0;
    isEnergyStated = isStated;
    isSkipped = false;
    isFinished = false;
    if (isStated) {
      immediate = 0;
    }
  }

  void editEnergy(long energy) {
    requested = isEnergyStated ? requested : energy;
  }

  void chargeNow(long energy, boolean isExtra) {
    immediate = Math.max(immediate, energy);
    extra += isExtra ? energy + TOLERANCE : 0;
  }

  void cancelCharge(boolean isSkip) {
    isSkipped |= isSkip;
    isFinished = !isSkipped;
    immediate = 0;
  }

  void takeEnergy(long energy) {
    taken += energy;
    immediate = Math.max(0, immediate - energy);
  }

  boolean isCancelled() {
    return isSkipped || isFinished;
  }

  boolean hasExtraCharge() {
    return extra > 0;
  }

  long getMinDue() {
    return isCancelled() ? 0 : Math.max(0, requested - taken);
  }

  long getMaxDue() {
    return Math.max(getMinDue(), immediate) + extra + TOLERANCE;
  }
}
