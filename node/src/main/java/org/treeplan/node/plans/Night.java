package org.treeplan.node.plans;

/**
 * A date's instruction from its midnight until its horizon, in seconds of the next date.
 *
 * @param submissionDigest of the submission that has the plan
 * @param continuesPower see {@link VersionTerms.Source}
 * @param isLater whether that submission has followed the next date's
 */
public record Night(
    PlanCurve curve,
    long submissionDigest,
    boolean continuesPower,
    boolean isLater,
    Overlap overlap) {
  Night asEarlier() {
    return new Night(curve, submissionDigest, continuesPower, false, overlap);
  }

  boolean replacesNextDate() {
    return isLater && overlap == Overlap.REPLACE;
  }
}
