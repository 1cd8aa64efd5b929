package org.treeplan.node.plans;

import java.time.LocalDate;
import java.time.ZoneId;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.treeplan.core.calendar.DeliveryDay;

/** Delivery days in Amsterdam, and the expected values of a plan that counts hours. */
final class TestDays {
  static final DeliveryDay WINTER = createDay("2027-01-12");
  static final DeliveryDay SPRING = createDay("2027-03-28");
  static final DeliveryDay AUTUMN = createDay("2027-10-31");

  private TestDays() {}

  static DeliveryDay createDay(String date) {
    return new DeliveryDay(LocalDate.parse(date), ZoneId.of("Europe/Amsterdam"), 900);
  }

  static int[] createHourlyRamp(int slotCount, int firstWatts) {
    return IntStream.range(0, slotCount).map(slot -> firstWatts + slot / 4).toArray();
  }

  static String joinItems(int count, String separator, IntFunction<Object> createItem) {
    return IntStream.range(0, count)
        .mapToObj(createItem)
        .map(Object::toString)
        .collect(Collectors.joining(separator));
  }
}
