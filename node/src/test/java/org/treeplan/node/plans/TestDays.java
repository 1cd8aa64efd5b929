package org.treeplan.node.plans;

import java.time.LocalDate;
import java.time.ZoneId;
import java.time.format.DateTimeFormatter;
import java.util.Locale;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.treeplan.core.calendar.DeliveryDay;

/** Delivery days in Amsterdam, and the expected values of a plan that counts hours. */
public final class TestDays {
  public static final DeliveryDay WINTER = createDay("2027-01-12");
  public static final DeliveryDay SPRING = createDay("2027-03-28");
  public static final DeliveryDay AUTUMN = createDay("2027-10-31");

  private TestDays() {}

  public static DeliveryDay createDay(String date) {
    return new DeliveryDay(LocalDate.parse(date), ZoneId.of("Europe/Amsterdam"), 900);
  }

  public static int[] createHourlyRamp(int slotCount, int firstWatts) {
    return IntStream.range(0, slotCount).map(slot -> firstWatts + slot / 4).toArray();
  }

  public static String formatRows(
      DeliveryDay day, String timePattern, IntFunction<String> formatCells) {
    var formatter = DateTimeFormatter.ofPattern(timePattern, Locale.US).withZone(day.timeZone());
    return joinItems(
        day.getSlotCount(),
        "",
        slot ->
            formatter.format(day.getStart().plusSeconds(900L * slot))
                + formatCells.apply(slot)
                + "\n");
  }

  public static String joinItems(int count, String separator, IntFunction<Object> createItem) {
    return IntStream.range(0, count)
        .mapToObj(createItem)
        .map(Object::toString)
        .collect(Collectors.joining(separator));
  }

  /** Returns a plan's payload with its setpoints, as an instruction has it. */
  static String formatPayload(Submission submission, int planIndex) {
    return Payloads.formatPayload(
            submission.getAnnotation(planIndex).payload(), submission.getCurve(planIndex, 900), 900)
        .orElseThrow();
  }
}
