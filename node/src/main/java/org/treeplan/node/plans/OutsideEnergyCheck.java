package org.treeplan.node.plans;

import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.ZoneId;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import org.treeplan.core.calendar.Horizon;
import org.treeplan.core.plan.EnergyTolerance;
import org.treeplan.node.series.InputErrors;
import org.treeplan.node.series.Timeline;

/** Finds a candidate that moves energy to before or after the horizon, where no run counts it. */
final class OutsideEnergyCheck {
  static final String BEFORE_DAY = "before the delivery day";

  private final Horizon horizon;
  private final Candidate defaultPlan;
  private final double toleranceWattHours;

  OutsideEnergyCheck(Horizon horizon, Candidate defaultPlan) {
    this.horizon = horizon;
    this.defaultPlan = defaultPlan;
    toleranceWattHours =
        EnergyTolerance.computeWattHours(
            defaultPlan.watts(), horizon.day().getSlotCount(), horizon.day().slotSeconds());
  }

  /** Compares the periods that both {@code candidate} and the default plan cover. */
  Optional<String> findViolation(PlanSeries candidate) {
    Timeline own = candidate.timeline();
    Timeline other = defaultPlan.series().timeline();
    return comparePeriod(
            candidate,
            Collections.max(List.of(own.getStart(), other.getStart())),
            horizon.day().getStart(),
            BEFORE_DAY)
        .or(
            () ->
                comparePeriod(
                    candidate,
                    horizon.getEnd(),
                    Collections.min(List.of(own.getEnd(), other.getEnd())),
                    "after the delivery day and its lookahead"));
  }

  private Optional<String> comparePeriod(
      PlanSeries candidate, Instant from, Instant to, String description) {
    double difference =
        candidate.computeWattHours(from, to)
            - InputErrors.parseAt(
                "the default plan", () -> defaultPlan.series().computeWattHours(from, to));
    if (Math.abs(difference) > toleranceWattHours) {
      ZoneId zone = horizon.day().timeZone();
      return Optional.of(
          String.format(
              Locale.ROOT,
              "uses %.2f kWh %s than the default plan from %s to %s, which is %s; expected a difference of at most %.2f kWh, because the run does not count that period",
              Math.abs(difference) / 1000,
              difference > 0 ? "more" : "less",
              OffsetDateTime.ofInstant(from, zone),
              OffsetDateTime.ofInstant(to, zone),
              description,
              toleranceWattHours / 1000));
    }
    return Optional.empty();
  }
}
