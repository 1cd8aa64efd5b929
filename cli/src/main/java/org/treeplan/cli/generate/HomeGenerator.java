package org.treeplan.cli.generate;

import java.util.SplittableRandom;
import org.treeplan.core.plan.Aggregate;
import org.treeplan.core.plan.PlanSet;

/**
 * Generates synthetic homes on a winter day. A home depends only on the seed and its index, so any
 * share of a population can be generated alone.
 */
public final class HomeGenerator {
  public static final int SLOT_COUNT = 96;
  private static final int SLOTS_PER_HOUR = 4;
  private static final int MIN_PLAN_COUNT = 8;
  private static final int MAX_PLAN_COUNT = 16;
  private static final double BATTERY_EFFICIENCY = 0.9;
  private static final double PREHEAT_LOSS_FACTOR = 1.06;

  private final SplittableRandom random;

  /** Indexed by plan, then slot. Plan 0 is the default plan. */
  private final double[][] watts;

  private HomeGenerator(long seed, int index) {
    random = new SplittableRandom(new SplittableRandom(seed).nextLong() + index).split();
    watts = new double[random.nextInt(MIN_PLAN_COUNT, MAX_PLAN_COUNT + 1)][SLOT_COUNT];
  }

  /**
   * Returns a home's plans. A plan's local cost is the kWh that it shifts from the default plan.
   */
  public static PlanSet generateHome(long seed, int index) {
    HomeGenerator home = new HomeGenerator(seed, index);
    home.addBaseLoad();
    home.addDevice(0.25, home::addSolarPanels);
    home.addDevice(0.6, () -> home.addAppliance(19.5));
    home.addDevice(0.4, () -> home.addAppliance(11));
    home.addDevice(0.3, home::addCarCharger);
    home.addDevice(0.2, home::addHeatPump);
    home.addDevice(0.1, home::addBattery);
    return home.toPlanSet();
  }

  private void addDevice(double probability, Runnable device) {
    if (random.nextDouble() < probability) {
      device.run();
    }
  }

  /** Standby load, a morning peak and an evening peak, with autocorrelated noise. */
  private void addBaseLoad() {
    double scale = StrictMath.exp(random.nextGaussian(0, 0.45));
    double morningHour = random.nextGaussian(7.25, 0.8);
    double eveningHour = random.nextGaussian(18.75, 1);
    double noise = 0;
    for (int slot = 0; slot < SLOT_COUNT; slot++) {
      noise = 0.7 * noise + random.nextGaussian(0, 0.2);
      double mean =
          170
              + 380 * computeBellCurve(slot, morningHour, 0.9)
              + 190 * computeBellCurve(slot, 13, 3)
              + 680 * computeBellCurve(slot, eveningHour, 1.8);
      addToAllPlans(slot, scale * mean * StrictMath.exp(noise));
    }
  }

  private void addSolarPanels() {
    double peakWatts = random.nextDouble(700, 3000);
    double peakHour = random.nextGaussian(12.5, 0.6);
    for (int slot = 0; slot < SLOT_COUNT; slot++) {
      addToAllPlans(slot, -peakWatts * computeBellCurve(slot, peakHour, 1.7));
    }
  }

  /** A dishwasher or washing machine whose start can be delayed by up to 8 hours. */
  private void addAppliance(double meanStartHour) {
    addDelayableLoad(
        sampleSlot(meanStartHour, 2),
        random.nextInt(4, 9),
        random.nextInt(6, 33),
        random.nextDouble(500, 1300));
  }

  /** Charges on arrival by default, and always before the morning departure. */
  private void addCarCharger() {
    double chargerWatts = random.nextDouble() < 0.6 ? 11_000 : 3_700;
    int arrivalSlot = sampleSlot(18, 1.5);
    int windowSlots = Math.max(1, SLOT_COUNT + sampleSlot(7, 0.75) - arrivalSlot);
    double wattHours = 9000 * StrictMath.exp(random.nextGaussian(0, 0.5));
    int durationSlots =
        Math.min(windowSlots, (int) Math.ceil(wattHours / chargerWatts * SLOTS_PER_HOUR));
    addDelayableLoad(arrivalSlot, durationSlots, windowSlots - durationSlots, chargerWatts);
  }

  /** Runs all day. An alternative plan preheats the home and then pauses for up to 2 hours. */
  private void addHeatPump() {
    double meanWatts = random.nextDouble(600, 1600);
    for (int plan = 0; plan < watts.length; plan++) {
      addPulse(plan, 0, SLOT_COUNT, meanWatts);
      if (plan > 0) {
        int pauseSlot = sampleSlot(18, 2);
        int pauseSlots = random.nextInt(4, 9);
        addPulse(plan, pauseSlot, pauseSlots, -meanWatts);
        addPulse(
            plan, pauseSlot - 3 * pauseSlots, 2 * pauseSlots, PREHEAT_LOSS_FACTOR * meanWatts / 2);
      }
    }
  }

  /** Idle by default. An alternative plan charges at night or at noon and discharges later. */
  private void addBattery() {
    double batteryWatts = random.nextDouble(1500, 3500);
    for (int plan = 1; plan < watts.length; plan++) {
      int durationSlots = random.nextInt(5, 13);
      addPulse(
          plan,
          sampleSlot(random.nextBoolean() ? 2 : 11, 1),
          durationSlots,
          batteryWatts / BATTERY_EFFICIENCY);
      addPulse(plan, sampleSlot(18, 1.25), durationSlots, -batteryWatts);
    }
  }

  private void addDelayableLoad(
      int startSlot, int durationSlots, int maxDelaySlots, double loadWatts) {
    for (int plan = 0; plan < watts.length; plan++) {
      int delaySlots = plan == 0 ? 0 : random.nextInt(maxDelaySlots + 1);
      addPulse(plan, startSlot + delaySlots, durationSlots, loadWatts);
    }
  }

  /** Load after midnight wraps to the start of the day, as the previous day's load would. */
  private void addPulse(int plan, int startSlot, int durationSlots, double loadWatts) {
    for (int slot = startSlot; slot < startSlot + durationSlots; slot++) {
      watts[plan][Math.floorMod(slot, SLOT_COUNT)] += loadWatts;
    }
  }

  private void addToAllPlans(int slot, double loadWatts) {
    for (double[] plan : watts) {
      plan[slot] += loadWatts;
    }
  }

  private int sampleSlot(double meanHour, double deviationHours) {
    return (int) Math.round(random.nextGaussian(meanHour, deviationHours) * SLOTS_PER_HOUR);
  }

  private static double computeBellCurve(int slot, double centerHour, double widthHours) {
    double distance = ((slot + 0.5) / SLOTS_PER_HOUR - centerHour) / widthHours;
    return StrictMath.exp(-distance * distance / 2);
  }

  private PlanSet toPlanSet() {
    int[][] roundedWatts = new int[watts.length][SLOT_COUNT];
    long[] localCosts = new long[watts.length];
    for (int plan = 0; plan < watts.length; plan++) {
      long absoluteDifference = 0;
      for (int slot = 0; slot < SLOT_COUNT; slot++) {
        roundedWatts[plan][slot] = (int) Math.round(watts[plan][slot]);
        absoluteDifference += Math.abs(roundedWatts[plan][slot] - roundedWatts[0][slot]);
      }
      long shiftedWattHours = absoluteDifference / 2 / SLOTS_PER_HOUR;
      localCosts[plan] = shiftedWattHours * Aggregate.LOCAL_COST_SCALE / 1000;
    }
    return new PlanSet(roundedWatts, localCosts, 0);
  }
}
