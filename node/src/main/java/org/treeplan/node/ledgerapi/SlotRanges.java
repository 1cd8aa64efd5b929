package org.treeplan.node.ledgerapi;

import java.time.Instant;
import java.time.ZoneId;
import java.time.ZonedDateTime;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.BiFunction;
import org.treeplan.protocol.run.RunRequest;

/** Formats sets of slots as ranges. */
final class SlotRanges {
  private SlotRanges() {}

  /**
   * Returns text like {@code slots 3-5, 9}.
   *
   * @param describePeriod returns the text after a range, given its start and exclusive end
   */
  static String describeSlots(BitSet slots, BiFunction<Integer, Integer, String> describePeriod) {
    List<String> ranges = new ArrayList<>();
    for (int start = slots.nextSetBit(0); start >= 0; ) {
      int end = slots.nextClearBit(start);
      ranges.add(
          start + (end - start > 1 ? "-" + (end - 1) : "") + describePeriod.apply(start, end));
      start = slots.nextSetBit(end);
    }
    return (slots.cardinality() == 1 ? "slot " : "slots ") + String.join(", ", ranges);
  }

  /** Returns the local times from {@code startSlot} to the exclusive {@code endSlot}. */
  static String describePeriod(RunRequest request, int startSlot, int endSlot) {
    ZonedDateTime dayStart =
        Instant.ofEpochMilli(request.dayStartMillis()).atZone(ZoneId.of(request.timeZone()));
    return " (%s-%s%s)"
        .formatted(
            dayStart.plusSeconds((long) startSlot * request.slotSeconds()).toLocalTime(),
            dayStart.plusSeconds((long) endSlot * request.slotSeconds()).toLocalTime(),
            startSlot < request.getDaySlotCount() ? "" : " on the next day");
  }
}
