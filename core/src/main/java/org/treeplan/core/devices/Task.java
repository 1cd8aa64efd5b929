package org.treeplan.core.devices;

import java.util.BitSet;
import java.util.Optional;
import java.util.random.RandomGenerator;

/**
 * What one device must do within one window. A <em>schedule</em> is a device's setpoint in watts
 * for each minute since the start of a delivery day.
 *
 * <p>The methods that take a {@code schedule} and a {@code nowMinute} treat the earlier minutes as
 * a record, and read or write only the task's window.
 */
public sealed interface Task permits EnergyTask, PausableTask {
  /** Returns the index of the device. */
  int device();

  int startMinute();

  int endMinute();

  /** Returns whether the rest of {@code schedule} completes the task, as far as time allows. */
  boolean isCompletedBy(int[] schedule, int nowMinute);

  /** Writes what the device would do by itself. The rest of the window must be 0. */
  void writeEarliest(int[] schedule, int nowMinute);

  /** Like {@link #writeEarliest}, with a random shape at the time when that is cheapest. */
  void writeCheapest(int[] schedule, int nowMinute, PriceCurve prices, RandomGenerator random);

  /**
   * Like {@link #writeEarliest}, but keeps as much of {@code planned} as still serves the task.
   *
   * @param planned does not complete the task, and may have runs outside of its window
   * @param cappedMinutes take added energy last
   */
  void writeNearest(int[] schedule, int nowMinute, int[] planned, BitSet cappedMinutes);

  /**
   * Returns the task that remains if {@code planned}, which completes this one, stays from {@code
   * frozenMinute} on. Empty if all of {@code planned} must then stay.
   */
  Optional<Task> findPartBefore(int frozenMinute, int[] planned);
}
