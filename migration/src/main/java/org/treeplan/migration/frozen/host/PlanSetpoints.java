package org.treeplan.migration.frozen.host;

/**
 * Compares the device setpoints of a plan set's candidates, which can differ where their power is
 * equal. The defaults describe plans without setpoints.
 */
public interface PlanSetpoints {
  PlanSetpoints NONE = new PlanSetpoints() {};

  /** Returns how many elapsed setpoints of {@code served} differ in candidate {@code index}. */
  default long countDifferences(int index, ServedPlan served) {
    return 0;
  }

  /** Compares the deferrable loads of candidate {@code index} with those of {@code served}. */
  default LoadChanges compareLoads(int index, ServedPlan served) {
    return LoadChanges.UNKNOWN;
  }
}
