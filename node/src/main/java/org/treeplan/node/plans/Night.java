package org.treeplan.node.plans;

/**
 * A date's instruction from its midnight until its horizon, in seconds of the next date.
 *
 * @param submissionDigest of the submission that has the plan
 * @param fixedSecond before it, the curve is that of an earlier submission
 * @param continuesPower see {@link VersionTerms.Source}
 * @param isLater whether that submission has followed the next date's
 * @param coverage where that submission has stated setpoints; see {@link PlanCurve#toCoverage}
 */
public record Night(
    PlanCurve curve,
    long submissionDigest,
    int fixedSecond,
    boolean continuesPower,
    boolean isLater,
    Overlap overlap,
    PlanCurve coverage) {
  /** Creates the night of a submission that precedes the next date's. */
  public Night(PlanCurve curve, VersionTerms.Source source) {
    this(
        curve,
        source.digest(),
        0,
        source.continuesPower(),
        false,
        source.overlap(),
        PlanCurve.EMPTY);
  }

  Night asEarlier() {
    return new Night(
        curve, submissionDigest, fixedSecond, continuesPower, false, overlap, coverage);
  }
}
