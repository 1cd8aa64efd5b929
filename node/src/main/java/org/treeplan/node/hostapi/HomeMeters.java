package org.treeplan.node.hostapi;

import java.io.IOException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.OffsetDateTime;
import java.time.YearMonth;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.treeplan.core.calendar.DeliveryDay;
import org.treeplan.node.config.AgentConfig;
import org.treeplan.node.plans.MeterDay;
import org.treeplan.node.plans.MeterStore;
import org.treeplan.node.plans.ReadingsUpdate;
import org.treeplan.protocol.runtime.RefusedException;

/**
 * Stores the readings of a host's homes, and compares them with their plans. It may block on disk
 * I/O, but never on the network. Thread-safe.
 */
public final class HomeMeters {
  private static final Logger LOG = LoggerFactory.getLogger(HomeMeters.class);

  /** A day's plans are copied at this age, long before the plan store deletes them. */
  private static final int MIN_ARCHIVED_AGE_DAYS = 2;

  private static final int MAX_ARCHIVED_AGE_DAYS = 36;

  private final HomeSchedule schedule;
  private final MeterStore store;
  private final Set<String> archivedDates = ConcurrentHashMap.newKeySet();

  HomeMeters(HomeSchedule schedule, MeterStore store) {
    this.schedule = schedule;
    this.store = store;
  }

  /** Returns the ledger's time, or the host's until the ledger has answered. */
  public Instant getNow() {
    return schedule.getNow();
  }

  public DeliveryDay parseDay(String date) {
    return schedule.parseDay(date);
  }

  public DeliveryDay getDayAt(Instant time) {
    return schedule.createDay(LocalDate.ofInstant(time, schedule.cluster().timeZone()));
  }

  /** Returns once {@code update} is on disk. Refuses a reading of a slot that has not begun. */
  public MeterDay storeReadings(AgentConfig agent, DeliveryDay day, ReadingsUpdate update)
      throws IOException {
    Instant now = getNow();
    for (int slot = 0; slot < day.getSlotCount(); slot++) {
      Instant start = day.getStart().plusSeconds((long) slot * day.slotSeconds());
      RefusedException.Reason.INVALID.require(
          !(update.slots().get(slot) && update.readings().hasReading(slot) && start.isAfter(now)),
          "slot %s has a value, but begins only at %s; send readings, not a forecast",
          slot,
          OffsetDateTime.ofInstant(start, day.timeZone()));
    }
    MeterDay stored =
        store.updateDay(
            agent.number(),
            day,
            earlier -> earlier.withReadings(update.applyTo(earlier.readings())));
    archivedDates.remove(day.date().toString());
    return stored;
  }

  void deleteReadings(AgentConfig agent, DeliveryDay day) throws IOException {
    store.updateDay(agent.number(), day, earlier -> MeterDay.createEmpty(day.getSlotCount()));
  }

  /** Returns the readings of {@code day}, with its plans if the host has any. */
  Optional<MeterDay> findDay(AgentConfig agent, DeliveryDay day) {
    return store
        .findDay(agent.number(), day.date().toString())
        .filter(stored -> stored.readings().watts().length == day.getSlotCount())
        .map(stored -> addPlans(agent, day, stored));
  }

  /** Returns the days of {@code month} that have readings. */
  NavigableMap<LocalDate, MeterDay> listDays(AgentConfig agent, YearMonth month) {
    NavigableMap<LocalDate, MeterDay> days = new TreeMap<>();
    for (LocalDate date : month.atDay(1).datesUntil(month.atEndOfMonth().plusDays(1)).toList()) {
      scanDate(date, () -> findDay(agent, schedule.createDay(date)))
          .ifPresent(day -> days.put(date, day));
    }
    return days;
  }

  /** Returns the ISO dates for which {@code agent} has readings, newest first. */
  List<String> listDates(AgentConfig agent) {
    return store.listDates().stream()
        .filter(date -> store.hasDay(agent.number(), date))
        .sorted(Comparator.reverseOrder())
        .toList();
  }

  /** Copies the plans of past metered days, and deletes expired readings. */
  void runMaintenance(List<AgentConfig> agents, Instant now) throws IOException {
    LocalDate today = schedule.getToday();
    for (String text : store.listDates()) {
      LocalDate date = LocalDate.parse(text);
      long ageDays = today.toEpochDay() - date.toEpochDay();
      if (ageDays >= MIN_ARCHIVED_AGE_DAYS
          && ageDays <= MAX_ARCHIVED_AGE_DAYS
          && archivedDates.add(text)
          && !scanDate(date, () -> archivePlans(agents, schedule.createDay(date)))) {
        archivedDates.remove(text);
      }
    }
    store.pruneDates(now);
  }

  /** Returns false after a disk error. */
  private boolean archivePlans(List<AgentConfig> agents, DeliveryDay day) {
    try {
      for (AgentConfig agent : agents) {
        Optional<MeterDay> planned =
            store
                .findDay(agent.number(), day.date().toString())
                .filter(stored -> !stored.hasPlan())
                .map(stored -> addPlans(agent, day, stored))
                .filter(MeterDay::hasPlan);
        if (planned.isPresent()) {
          store.updateDay(
              agent.number(), day, stored -> planned.get().withReadings(stored.readings()));
        }
      }
      return true;
    } catch (IOException | RefusedException e) {
      LOG.error("Cannot keep the plans of {} for the statement: {}", day.date(), e.toString());
      return false;
    }
  }

  private MeterDay addPlans(AgentConfig agent, DeliveryDay day, MeterDay stored) {
    return schedule
        .findPlan(agent, day)
        .filter(DayPlan::hasCalendarSlots)
        .map(
            plan -> {
              int[] planned = Arrays.copyOf(plan.computeWatts(), day.getSlotCount());
              // A backup has no default plan.
              int[] defaults =
                  plan.getVersion().isRestored()
                      ? planned
                      : DayViews.computeDefaultValues(plan.getVersion(), day.slotSeconds());
              return new MeterDay(
                  stored.readings(), planned, Arrays.copyOf(defaults, planned.length));
            })
        .orElse(stored);
  }

  /** Runs {@code reader} without keeping the plans of {@code date} in memory. */
  private <T> T scanDate(LocalDate date, Supplier<T> reader) {
    return schedule
        .store()
        .scanDates(List.of(date.toString(), date.minusDays(1).toString()), reader);
  }
}
