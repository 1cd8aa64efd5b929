package org.treeplan.node.ledgerapi;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.treeplan.core.calendar.DeliveryDay;
import org.treeplan.core.calendar.Horizon;
import org.treeplan.core.cost.Objective;
import org.treeplan.core.grid.SlotLimits;
import org.treeplan.core.validation.Arguments;
import org.treeplan.node.series.InputErrors;

/** The curves of some nodes on one date, as JSON. */
public record NodeInputsBody(
    @JsonProperty(required = true) @JsonSetter(nulls = Nulls.FAIL, contentNulls = Nulls.FAIL)
        List<Node> nodes) {
  /**
   * One node's curves, by slot. A null curve stays as it is, and an empty one is removed. Where a
   * limit has the magnitude {@link Objective#MAX_CURVE_VALUE}, that of the grid holds.
   *
   * @param lowerLimitWatts negative for an export limit
   */
  @JsonInclude(JsonInclude.Include.NON_NULL)
  public record Node(
      @JsonProperty(required = true) @JsonSetter(nulls = Nulls.FAIL) String nodeId,
      @JsonSetter(contentNulls = Nulls.FAIL) long @Nullable [] upperLimitWatts,
      @JsonSetter(contentNulls = Nulls.FAIL) long @Nullable [] lowerLimitWatts,
      @JsonSetter(contentNulls = Nulls.FAIL) long @Nullable [] otherLoadWatts) {
    static Node create(String nodeId, SlotLimits curves) {
      Function<long[], long @Nullable []> omitEmpty = watts -> watts.length == 0 ? null : watts;
      return new Node(
          nodeId,
          omitEmpty.apply(curves.importWatts()),
          omitEmpty.apply(negateCurve(curves.exportWatts())),
          omitEmpty.apply(curves.otherLoadWatts()));
    }

    /** Returns {@code stored} with these curves, or throws {@link IllegalArgumentException}. */
    SlotLimits applyTo(SlotLimits stored, DeliveryDay day) {
      long maxWatts = Objective.MAX_CURVE_VALUE;
      validateCurve("upper_limit_watts", upperLimitWatts, day, 1 - maxWatts, maxWatts);
      validateCurve("lower_limit_watts", lowerLimitWatts, day, -maxWatts, maxWatts - 1);
      validateCurve("other_load_watts", otherLoadWatts, day, 1 - maxWatts, maxWatts - 1);
      var curves =
          new SlotLimits(
              Objects.requireNonNullElse(upperLimitWatts, stored.importWatts()),
              lowerLimitWatts == null ? stored.exportWatts() : negateCurve(lowerLimitWatts),
              Objects.requireNonNullElse(otherLoadWatts, stored.otherLoadWatts()));
      int slotCount = Math.min(curves.importWatts().length, curves.exportWatts().length);
      for (int slot = 0; slot < slotCount; slot++) {
        Arguments.requireAtLeast(
            "upper_limit_watts of node %s in slot %s"
                .formatted(InputErrors.quoteText(nodeId), slot),
            curves.importWatts()[slot],
            -curves.exportWatts()[slot]);
      }
      return curves;
    }

    private void validateCurve(
        String name, long @Nullable [] curve, DeliveryDay day, long minWatts, long maxWatts) {
      if (curve == null || curve.length == 0) {
        return;
      }
      String subject = name + " of node " + InputErrors.quoteText(nodeId);
      Arguments.requireRange(
          "the slot count of " + subject,
          curve.length,
          day.getSlotCount(),
          Horizon.ofHours(day, Horizon.MAX_LOOKAHEAD_HOURS).getSlotCount());
      Arrays.stream(curve)
          .forEach(watts -> Arguments.requireRange(subject, watts, minWatts, maxWatts));
    }

    private static long[] negateCurve(long[] watts) {
      return Arrays.stream(watts).map(value -> -value).toArray();
    }
  }
}
