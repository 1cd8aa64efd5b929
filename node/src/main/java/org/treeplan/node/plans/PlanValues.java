package org.treeplan.node.plans;

import org.treeplan.core.plan.Aggregate;
import org.treeplan.core.plan.PlanSet;
import org.treeplan.node.series.InputErrors;
import org.treeplan.node.series.InputText;

/** Parses, range-checks and rounds the numbers of a plan. Every input format uses these rules. */
final class PlanValues {
  private PlanValues() {}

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

  /** Returns {@code watts} unrounded, after the range check of {@link #roundWatts}. */
  static double checkWatts(double watts, long maxWatts) {
    roundWatts(watts, maxWatts);
    return watts;
  }

  /** Returns false for a blank, and for a placeholder such as null or NaN. */
  static boolean hasDigit(String cell) {
    return cell.chars().anyMatch(Character::isDigit);
  }

  /** Parses a local cost into millionths. */
  static long parseLocalCost(String text) {
    return InputErrors.parseAt("local cost", () -> scaleLocalCost(InputText.parseNumber(text)));
  }

  static double parseBeta(String text) {
    double beta = InputErrors.parseAt("beta", () -> InputText.parseNumber(text));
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
