package org.treeplan.node.plans;

import org.treeplan.protocol.member.MeterReadings;

/**
 * What a host stores about one home's metered day. The two plans are copied before the plan store
 * deletes them, and are empty until then.
 *
 * @param plannedWatts the instruction
 * @param defaultWatts what the home would have followed without any run
 */
public record MeterDay(MeterReadings readings, int[] plannedWatts, int[] defaultWatts) {
  public static MeterDay createEmpty(int slotCount) {
    return new MeterDay(MeterReadings.createEmpty(slotCount), new int[0], new int[0]);
  }

  public MeterDay withReadings(MeterReadings other) {
    return new MeterDay(other, plannedWatts, defaultWatts);
  }

  public boolean hasPlan() {
    return plannedWatts.length > 0;
  }
}
