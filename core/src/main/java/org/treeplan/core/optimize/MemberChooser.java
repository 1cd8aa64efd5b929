package org.treeplan.core.optimize;

/** The implementation of {@link PlanChooser} for one {@link SearchSettings.Method}. */
interface MemberChooser {
  int choosePlan(
      MemberSignal signal,
      int workingIndex,
      int inheritedIndex,
      long privateRandomSeed,
      long[] statistics);
}
