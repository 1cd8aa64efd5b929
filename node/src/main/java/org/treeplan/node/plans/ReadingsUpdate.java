package org.treeplan.node.plans;

import java.util.BitSet;
import java.util.stream.IntStream;
import org.treeplan.core.calendar.DeliveryDay;
import org.treeplan.protocol.member.MeterReadings;

/** Replaces the stored values in {@code slots} by those of {@code readings}, also by its gaps. */
public record ReadingsUpdate(MeterReadings readings, BitSet slots) {
  public static ReadingsUpdate createForSlot(DeliveryDay day, int slot, int watts) {
    MeterReadings readings = MeterReadings.createEmpty(day.getSlotCount());
    readings.watts()[slot] = watts;
    BitSet slots = new BitSet();
    slots.set(slot);
    return new ReadingsUpdate(readings, slots);
  }

  public MeterReadings applyTo(MeterReadings stored) {
    return new MeterReadings(
        IntStream.range(0, readings.watts().length)
            .map(slot -> (slots.get(slot) ? readings : stored).watts()[slot])
            .toArray());
  }
}
