package org.treeplan.node.plans;

/**
 * A date's instruction from its midnight until its horizon, in seconds of the next date.
 *
 * @param submissionDigest of the submission that has the plan
 * @param continuesPower see {@link VersionTerms.Source}
 * @param isLater whether that submission has followed the next date's
 * @param coverage where that submission has stated setpoints; see {@link PlanCurve#toCoverage}
 */
public record Night(
    PlanCurve curve,
    long submissionDigest,
    boolean continuesPower,
    boolean isLater,
    Overlap overlap,
    PlanCurve coverage) {
  /** Creates the night of a submission that precedes the next date's. */
  public Night(PlanCurve curve, VersionTerms.Source source) {
    this(curve, source.digest(), source.continuesPower(), false, source.overlap(), PlanCurve.EMPTY);
  }

  Night asEarlier() {
    return new Night(curve, submissionDigest, continuesPower, false, overlap, coverage);
  }
}
