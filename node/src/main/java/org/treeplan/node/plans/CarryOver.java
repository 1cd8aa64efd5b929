package org.treeplan.node.plans;

import java.util.Arrays;

/**
 * The change of the previous day's instruction after midnight since a day's plans were submitted.
 * Both arrays start with the first slot of that day.
 *
 * @param includedWatts the previous day's instruction at the submission, which the plans include
 * @param addedWatts what each plan lacks; empty while that instruction is unchanged
 */
public record CarryOver(int[] includedWatts, int[] addedWatts, int powerLimitWatts) {
  /**
   * Returns the change to {@code instructedWatts}. Where no instruction existed at the submission,
   * the plans are taken to include {@code defaultWatts}. Later slots keep their last change.
   */
  public CarryOver withInstruction(int[] instructedWatts, int[] defaultWatts) {
    int[] added = Arrays.copyOf(addedWatts, Math.max(addedWatts.length, instructedWatts.length));
    for (int slot = 0; slot < instructedWatts.length; slot++) {
      added[slot] =
          instructedWatts[slot]
              - (slot < includedWatts.length ? includedWatts : defaultWatts)[slot];
    }
    int length = added.length;
    while (length > 0 && added[length - 1] == 0) {
      length--;
    }
    return Arrays.equals(addedWatts, 0, addedWatts.length, added, 0, length)
        ? this
        : new CarryOver(includedWatts, Arrays.copyOf(added, length), powerLimitWatts);
  }

  /** Adds the change to {@code plan} within the power limit, and returns {@code plan}. */
  int[] addTo(int[] plan) {
    for (int slot = 0; slot < Math.min(plan.length, addedWatts.length); slot++) {
      long watts = (long) plan[slot] + addedWatts[slot];
      plan[slot] = (int) Math.max(-powerLimitWatts, Math.min(powerLimitWatts, watts));
    }
    return plan;
  }
}
