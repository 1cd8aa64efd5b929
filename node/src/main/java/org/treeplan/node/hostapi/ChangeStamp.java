package org.treeplan.node.hostapi;

import java.time.Instant;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.treeplan.core.calendar.DeliveryDay;
import org.treeplan.node.config.AgentConfig;
import org.treeplan.node.plans.PlanCurve;
import org.treeplan.node.plans.PlanVersion;
import org.treeplan.node.plans.ServedPlan;

/**
 * Identifies the inputs from which {@link HomeSchedule} derives a home's schedule from now through
 * tomorrow, so that a poller derives it only after a change. The stamp may change without the
 * schedule. It has the identity hashes of the immutable inputs, which keeps none in memory; those
 * can collide, so a poller must also read on a timer. See journal/1651-polling-cost.md.
 */
public record ChangeStamp(List<Long> values) {
  /** The schedule has yesterday's night, and each date depends on the adjacent ones. */
  private static final int DAY_RADIUS = 2;

  static ChangeStamp create(HomeSchedule schedule, AgentConfig agent) {
    Instant now = schedule.getNow();
    var values = new ArrayList<Long>();
    values.add(now.getEpochSecond() / 60);
    values.add(schedule.host().hasEnrolledSecret(agent.number()) ? 1L : 0L);
    LocalDate today = schedule.getToday();
    for (int offset = -DAY_RADIUS; offset <= DAY_RADIUS; offset++) {
      DeliveryDay day = schedule.createDay(today.plusDays(offset));
      ServedPlan served = schedule.getServedPlan(agent, day);
      int nowSecond = HomeSchedule.toSecond(day, now);
      for (PlanVersion version :
          schedule.store().listLatest(agent.number(), day.date().toString())) {
        values.add(hashIdentity(Optional.of(version)));
      }
      values.add(hashIdentity(Optional.of(schedule.rounds().getRounds(day.date().toString()))));
      values.add(hashIdentity(schedule.findRound(day)));
      values.add(hashIdentity(served.curve()));
      // A setpoint can change within a minute.
      values.add(
          served.curve().stream()
              .flatMapToInt(PlanCurve::streamSetpointStarts)
              .filter(second -> second <= nowSecond)
              .count());
    }
    return new ChangeStamp(values);
  }

  /** Returns a stamp that also changes when {@code input} is replaced. */
  ChangeStamp withInput(Optional<?> input) {
    var extended = new ArrayList<>(values);
    extended.add(hashIdentity(input));
    return new ChangeStamp(extended);
  }

  private static long hashIdentity(Optional<?> input) {
    return input.map(System::identityHashCode).orElse(0);
  }
}
