package org.treeplan.node.plans;

import java.util.BitSet;
import java.util.stream.IntStream;
import org.treeplan.protocol.member.MeterReadings;

/** Replaces the stored values in {@code slots} by those of {@code readings}, also by its gaps. */
public record ReadingsUpdate(MeterReadings readings, BitSet slots) {
  public MeterReadings applyTo(MeterReadings stored) {
    return new MeterReadings(
        IntStream.range(0, readings.watts().length)
            .map(slot -> (slots.get(slot) ? readings : stored).watts()[slot])
            .toArray());
  }
}
