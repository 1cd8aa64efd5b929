package org.treeplan.protocol.model;

import static org.treeplan.protocol.model.DescribedHome.SLOT_COUNT;
import static org.treeplan.protocol.model.DescribedHome.SLOT_MINUTES;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.treeplan.core.devices.EnergyTask;
import org.treeplan.core.devices.PausableTask;
import org.treeplan.core.devices.Task;

/**
 * A lower bound on the peak of a central schedule, from the dual of its linear relaxation. It
 * shares no code with the generator. A car may pause and take any power, and a heat pump recovers
 * at one of four rates.
 */
final class CentralSchedule {
  private static final int ITERATION_COUNT = 1000;

  private record Cycle(int pauseSlots, double recoverySlots, double extraWatts) {
    int countSlots() {
      return pauseSlots + (int) Math.ceil(recoverySlots);
    }
  }

  private CentralSchedule() {}

  /** Finds the weights by mirror ascent on batches of homes, and evaluates them on all. */
  static double computePeakBound(List<DescribedHome> homes) {
    int batchCount = 20;
    int batchSize = homes.size() / batchCount;
    double[] weights = new double[SLOT_COUNT];
    double[] weightTotals = new double[SLOT_COUNT];
    Arrays.fill(weights, 1);
    for (int iteration = 0; iteration < ITERATION_COUNT; iteration++) {
      int first = iteration % batchCount * batchSize;
      double[] total = sumCheapestLoads(homes.subList(first, first + batchSize), weights);
      double step = 2 / Math.sqrt(iteration + 10) / Arrays.stream(total).max().orElseThrow();
      Arrays.setAll(weights, slot -> weights[slot] * Math.exp(step * total[slot]));
      double weightSum = Arrays.stream(weights).sum();
      Arrays.setAll(weights, slot -> weights[slot] / weightSum);
      if (iteration >= ITERATION_COUNT * 3 / 4) {
        Arrays.setAll(weightTotals, slot -> weightTotals[slot] + weights[slot]);
      }
    }
    double[] total = sumCheapestLoads(homes, weightTotals);
    return IntStream.range(0, SLOT_COUNT)
            .mapToDouble(slot -> weightTotals[slot] * total[slot])
            .sum()
        / Arrays.stream(weightTotals).sum();
  }

  private static double[] sumCheapestLoads(List<DescribedHome> homes, double[] weights) {
    Integer[] cheapestFirst = new Integer[SLOT_COUNT];
    Arrays.setAll(cheapestFirst, slot -> slot);
    Arrays.sort(cheapestFirst, (left, right) -> Double.compare(weights[left], weights[right]));
    double[] weightSums = new double[SLOT_COUNT + 1];
    for (int slot = 0; slot < SLOT_COUNT; slot++) {
      weightSums[slot + 1] = weightSums[slot] + weights[slot];
    }
    double[] total = new double[SLOT_COUNT];
    for (DescribedHome home : homes) {
      Arrays.setAll(total, slot -> total[slot] + home.baseWattsBySlot()[slot]);
      for (Task task : home.tasks()) {
        if (task instanceof PausableTask heating) {
          addHeating(heating, weightSums, total);
        } else if (((EnergyTask) task).mode() == EnergyTask.Mode.INTERRUPTIBLE) {
          addCharge((EnergyTask) task, cheapestFirst, total);
        } else {
          addAppliance((EnergyTask) task, weightSums, total);
        }
      }
    }
    return total;
  }

  private static void addCharge(EnergyTask task, Integer[] cheapestFirst, double[] total) {
    double remaining = (double) task.wattMinutes() / SLOT_MINUTES;
    for (int slot : cheapestFirst) {
      int minute = slot * SLOT_MINUTES;
      if (minute >= task.startMinute() && minute < task.endMinute()) {
        double watts = Math.min(remaining, task.maxWatts());
        total[slot] += watts;
        remaining -= watts;
      }
    }
  }

  private static void addAppliance(EnergyTask task, double[] weightSums, double[] total) {
    double length = (double) task.wattMinutes() / task.maxWatts() / SLOT_MINUTES;
    int firstSlot = task.startMinute() / SLOT_MINUTES;
    double best = firstSlot;
    for (int slot = firstSlot; slot + length <= task.endMinute() / 15.0; slot++) {
      for (double start : new double[] {slot, Math.ceil(slot + length) - length}) {
        if (sumWeights(weightSums, start, length) < sumWeights(weightSums, best, length)) {
          best = start;
        }
      }
    }
    addLoad(total, best, length, task.maxWatts());
  }

  /** Chooses the best set of disjoint cycles by dynamic programming. */
  private static void addHeating(PausableTask task, double[] weightSums, double[] total) {
    addLoad(total, 0, task.endMinute() / 15.0, task.watts());
    int slotCount = task.endMinute() / SLOT_MINUTES;
    double[][] costs = new double[task.maxPauseCount() + 1][slotCount + 1];
    Cycle[][] choices = new Cycle[task.maxPauseCount() + 1][slotCount];
    List<Cycle> cycles = new ArrayList<>();
    for (int pause = 1; pause <= task.maxPauseMinutes() / SLOT_MINUTES; pause++) {
      for (double share : new double[] {1, 0.7, 0.5, 0.25}) {
        double extraWatts = share * (task.maxWatts() - task.watts());
        cycles.add(new Cycle(pause, pause * task.watts() / extraWatts, extraWatts));
      }
    }
    for (int slot = slotCount - 1; slot >= 0; slot--) {
      for (int count = 1; count < costs.length; count++) {
        costs[count][slot] = costs[count][slot + 1];
      }
      for (Cycle cycle : cycles) {
        int end = slot + cycle.countSlots();
        double cost =
            cycle.extraWatts * sumWeights(weightSums, slot + cycle.pauseSlots, cycle.recoverySlots)
                - task.watts() * sumWeights(weightSums, slot, cycle.pauseSlots);
        for (int count = 1; count < costs.length && end <= slotCount; count++) {
          if (cost + costs[count - 1][end] < costs[count][slot]) {
            costs[count][slot] = cost + costs[count - 1][end];
            choices[count][slot] = cycle;
          }
        }
      }
    }
    for (int count = costs.length - 1, slot = 0; count > 0 && slot < slotCount; slot++) {
      Cycle cycle = choices[count][slot];
      if (cycle != null) {
        addLoad(total, slot, cycle.pauseSlots, -task.watts());
        addLoad(total, slot + cycle.pauseSlots, cycle.recoverySlots, cycle.extraWatts);
        slot += cycle.countSlots() - 1;
        count--;
      }
    }
  }

  private static double sumWeights(double[] weightSums, double start, double length) {
    return interpolate(weightSums, start + length) - interpolate(weightSums, start);
  }

  private static double interpolate(double[] values, double position) {
    int index = Math.min(values.length - 2, (int) position);
    return values[index] + (position - index) * (values[index + 1] - values[index]);
  }

  private static void addLoad(double[] total, double start, double length, double watts) {
    for (int slot = (int) start; slot < Math.min(total.length, start + length); slot++) {
      total[slot] += watts * (Math.min(slot + 1, start + length) - Math.max(slot, start));
    }
  }
}
