package org.treeplan.cli.command;

import java.time.LocalDate;
import java.util.List;
import java.util.Optional;
import org.treeplan.core.calendar.DeliveryDay;
import org.treeplan.node.series.Curve;

/** Maps a file of prices, a target or a limit to the slots of a run. */
public interface CurveAligner {
  double[] alignCurve(Curve curve);

  /** Names the rows that {@link #alignCurve} does not apply in full, if there are any. */
  default Optional<String> describeUnusedRows(Curve curve) {
    return Optional.empty();
  }

  /** Aligns to one delivery day and its lookahead. */
  record ForDay(DeliveryDay day) implements CurveAligner {
    @Override
    public double[] alignCurve(Curve curve) {
      return curve.alignToHorizon(day);
    }

    @Override
    public Optional<String> describeUnusedRows(Curve curve) {
      List<LocalDate> dates = curve.listDates(day);
      return dates.size() < 2
          ? Optional.empty()
          : Optional.of(
              "the rows are dated %s to %s, and are applied only to %s and its lookahead; for the run of another date, use 'treeplan inputs set'"
                  .formatted(dates.get(0), dates.get(dates.size() - 1), day.date()));
    }
  }
}
