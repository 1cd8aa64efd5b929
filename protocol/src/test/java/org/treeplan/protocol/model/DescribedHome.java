package org.treeplan.protocol.model;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.treeplan.core.calendar.StandardProfile;
import org.treeplan.core.devices.CandidateGenerator;
import org.treeplan.core.devices.EnergyTask;
import org.treeplan.core.devices.PausableTask;
import org.treeplan.core.devices.Task;
import org.treeplan.core.plan.PlanSet;

/** A seeded home with described devices, over a day and 12 more hours. */
record DescribedHome(List<Task> tasks, int[] baseWattsBySlot, long seed) {
  static final int SLOT_MINUTES = 15;
  static final int SLOT_COUNT = 144;
  private static final int MINUTE_COUNT = SLOT_COUNT * SLOT_MINUTES;

  /** The shares of homes with each device, and of those that send a forecast. */
  enum Mix {
    TODAY(0.3, 0.2, 0.3, 0),
    FEW_CARS(0.08, 0.5, 1, 0),
    ELECTRIFIED(0.8, 0.6, 0, 0),
    SUMMER(0.5, 0, 1, 1500);

    final double carShare;
    final double heatPumpShare;
    final double forecastShare;
    final double solarWatts;

    Mix(double carShare, double heatPumpShare, double forecastShare, double solarWatts) {
      this.carShare = carShare;
      this.heatPumpShare = heatPumpShare;
      this.forecastShare = forecastShare;
      this.solarWatts = solarWatts;
    }
  }

  static DescribedHome drawHome(Mix mix, SplittableRandom random) {
    List<Task> tasks = new ArrayList<>();
    if (random.nextDouble() < mix.carShare) {
      int maxWatts = new int[] {3700, 7400, 11_000}[random.nextInt(3)];
      boolean isAtHomeByDay = random.nextDouble() < 0.15;
      tasks.add(
          new EnergyTask(
              0,
              isAtHomeByDay ? drawMinute(7, 10, random) : drawMinute(16, 21, random),
              isAtHomeByDay ? drawMinute(17, 20, random) : drawMinute(30, 33, random),
              60_000L * random.nextInt(4, 25),
              random.nextDouble() < 0.3 ? maxWatts : maxWatts > 7400 ? 4140 : 1400,
              maxWatts,
              EnergyTask.Mode.INTERRUPTIBLE));
    }
    if (random.nextDouble() < mix.heatPumpShare) {
      int watts = random.nextInt(600, 1600);
      int maxWatts = (int) (watts * random.nextDouble(1.5, 2.5));
      tasks.add(
          new PausableTask(
              tasks.size(),
              0,
              24 * 60,
              watts,
              maxWatts,
              30 * random.nextInt(2, 7),
              random.nextInt(1, 4)));
    }
    if (random.nextDouble() < 0.6) {
      addAppliance(tasks, drawMinute(18, 21, random), drawMinute(26, 32, random), random);
    }
    if (random.nextDouble() < 0.4) {
      addAppliance(tasks, drawMinute(7, 12, random), drawMinute(17, 23, random), random);
    }
    double scale = Math.exp(random.nextGaussian(0, 0.4));
    int[] profile =
        StandardProfile.computeWatts(StandardProfile.createShape(96), (long) (9000 * scale));
    boolean hasForecast = random.nextDouble() < mix.forecastShare;
    double eveningHour = random.nextGaussian(18.75, 1);
    int[] baseWatts = new int[SLOT_COUNT];
    for (int slot = 0; slot < SLOT_COUNT; slot++) {
      double hour = slot % 96 / 4.0;
      double load =
          170
              + 380 * computeBell(hour, 7.5, 1.2)
              + 190 * computeBell(hour, 13, 3)
              + 680 * computeBell(hour, eveningHour, 1.8);
      double forecast = scale * load - mix.solarWatts * computeBell(hour, 13, 2.5);
      baseWatts[slot] = hasForecast ? (int) forecast : profile[slot % 96];
    }
    return new DescribedHome(tasks, baseWatts, random.nextLong());
  }

  PlanSet generatePlans() {
    int[] baseWatts = new int[MINUTE_COUNT];
    Arrays.setAll(baseWatts, minute -> baseWattsBySlot[minute / SLOT_MINUTES]);
    List<int[][]> candidates =
        new CandidateGenerator(tasks, baseWatts, new int[tasks.size()][MINUTE_COUNT], 0)
            .generateCandidates(seed);
    int[][] watts = new int[candidates.size()][SLOT_COUNT];
    for (int plan = 0; plan < watts.length; plan++) {
      int[] sums = new int[SLOT_COUNT];
      for (int[] schedule : candidates.get(plan)) {
        for (int minute = 0; minute < MINUTE_COUNT; minute++) {
          sums[minute / SLOT_MINUTES] += schedule[minute];
        }
      }
      Arrays.setAll(watts[plan], slot -> baseWattsBySlot[slot] + sums[slot] / SLOT_MINUTES);
    }
    return new PlanSet(watts, new long[watts.length], 0);
  }

  private static void addAppliance(List<Task> tasks, int start, int end, SplittableRandom random) {
    int watts = random.nextInt(500, 2200);
    long wattMinutes = watts * random.nextLong(45, 180);
    tasks.add(
        new EnergyTask(
            tasks.size(), start, end, wattMinutes, watts, watts, EnergyTask.Mode.UNINTERRUPTIBLE));
  }

  private static int drawMinute(int firstHour, int lastHour, SplittableRandom random) {
    return SLOT_MINUTES * random.nextInt(4 * firstHour, 4 * lastHour);
  }

  private static double computeBell(double hour, double centerHour, double widthHours) {
    return Math.exp(-Math.pow((hour - centerHour) / widthHours, 2) / 2);
  }
}
