package org.treeplan.core.optimize;

import org.treeplan.core.plan.PlanSet;

/** A strategy's implementation of {@link PlanChooser}. */
interface MemberChooser {
  /** Keeps plan sets out of the types that the root and the collectors use. */
  interface UnboundChooser {
    MemberChooser bindPlans(PlanSet plans);
  }

  int choosePlan(MemberSignal signal, int workingIndex, long privateRandomSeed, long[] statistics);
}
