package org.treeplan.node.plans;

import com.fasterxml.jackson.core.io.NumberInput;
import java.nio.charset.StandardCharsets;
import java.util.function.IntFunction;
import org.treeplan.core.plan.Aggregate;
import org.treeplan.core.plan.PlanSet;
import org.treeplan.protocol.runtime.RefusedException;

/** Parses, range-checks and rounds the numbers of a plan. Every input format uses these rules. */
public final class PlanValues {
  private PlanValues() {}

  /** Decodes UTF-8 and drops byte order marks. */
  public static String decodeText(byte[] bytes) {
    return new String(bytes, StandardCharsets.UTF_8).replace("\uFEFF", "");
  }

  public static double parseNumber(String text) {
    return parseNumber(text.toCharArray(), 0, text.length());
  }

  /** Parses a finite number in plain or E-notation, ignoring surrounding whitespace. */
  static double parseNumber(char[] text, int start, int end) {
    int last = end - 1;
    while (last >= start && text[last] <= ' ') {
      last--;
    }
    double value;
    try {
      // The parser accepts Java's type suffixes, as in "1d" and "1f".
      value =
          last < start || text[last] > '9'
              ? Double.NaN
              : NumberInput.parseDouble(text, start, end - start, true);
    } catch (NumberFormatException e) {
      value = Double.NaN;
    }
    if (!Double.isFinite(value)) {
      throw InputErrors.createError(
          InputErrors.quoteText(new String(text, start, end - start)) + " is not a finite number");
    }
    return value;
  }

  /** Rounds half to even to whole watts, and refuses a magnitude above {@code maxWatts}. */
  static int roundWatts(double watts, long maxWatts) {
    double rounded = Math.rint(watts);
    long limit = Math.min(maxWatts, PlanSet.MAX_WATTS);
    if (!(Math.abs(rounded) <= limit)) {
      throw InputErrors.createError(
          (Math.abs(rounded) < 1e15 ? Long.toString((long) rounded) : Double.toString(rounded))
              + " W exceeds the power limit of "
              + limit
              + " W; check the value and its unit");
    }
    return (int) rounded;
  }

  /** Parses and range-checks {@code count} values. They are rounded later, after alignment. */
  static double[] parseWatts(
      int count, IntFunction<String> values, double wattsPerUnit, long maxWatts) {
    double[] watts = new double[count];
    for (int slot = 0; slot < count; slot++) {
      try {
        watts[slot] = parseNumber(values.apply(slot)) * wattsPerUnit;
        roundWatts(watts[slot], maxWatts);
      } catch (RefusedException e) {
        throw InputErrors.addLocation("slot " + slot, e);
      }
    }
    return watts;
  }

  /** Parses a local cost into millionths. */
  static long parseLocalCost(String text) {
    return InputErrors.parseAt("local cost", () -> scaleLocalCost(parseNumber(text)));
  }

  static double parseBeta(String text) {
    double beta = InputErrors.parseAt("beta", () -> parseNumber(text));
    if (beta < 0 || beta > 1) {
      throw InputErrors.createError("beta is " + beta + ", expected 0 to 1");
    }
    return beta;
  }

  private static long scaleLocalCost(double cost) {
    double scaled = Math.rint(cost * Aggregate.LOCAL_COST_SCALE);
    if (!(Math.abs(scaled) <= PlanSet.MAX_LOCAL_COST)) {
      throw InputErrors.createError(
          cost + " exceeds the limit of " + PlanSet.MAX_LOCAL_COST / Aggregate.LOCAL_COST_SCALE);
    }
    return (long) scaled;
  }

  static void checkPlanCount(int planCount) {
    if (planCount < 1 || planCount > PlanSet.MAX_PLAN_COUNT) {
      throw InputErrors.createError(
          "found "
              + (planCount == 0 ? "no" : Integer.toString(planCount))
              + " plans, expected 1 to "
              + PlanSet.MAX_PLAN_COUNT);
    }
  }
}
