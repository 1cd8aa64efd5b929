package org.treeplan.protocol.root;

import org.treeplan.core.optimize.Certificate;
import org.treeplan.core.search.LimitProof;
import org.treeplan.core.search.StopReport;
import org.treeplan.protocol.privacy.RosterPolicy;

/**
 * Rounds the published bounds and proved shortfalls down, so they stay true. An offline or waiting
 * home is fixed in them, and two exact ones would differ by the load that it can shift.
 */
public record ClaimRounding(long stepWatts) {
  static final ClaimRounding EXACT = new ClaimRounding(1);

  /** Above the power of most single devices. */
  private static final ClaimRounding COARSE = new ClaimRounding(5_000);

  /** The operator knows the plans of stand-ins anyway. */
  public static ClaimRounding select(RosterPolicy policy) {
    return policy.includesEnrolledHomes() ? COARSE : EXACT;
  }

  Certificate roundBound(Certificate bound) {
    return new Certificate(
        roundDown(bound.lowerBoundWatts()), bound.coveredAgentCount(), bound.waitingCount());
  }

  /** A shortfall below the step becomes 1 W, which any proof implies. */
  StopReport roundProofs(StopReport report) {
    return new StopReport(
        report.reason(),
        report.proofs().stream()
            .map(
                proof ->
                    new LimitProof(
                        proof.nodeIndex(),
                        Math.max(1, roundDown(proof.minShortfallWatts())),
                        proof.coveredAgentCount(),
                        proof.waitingCount()))
            .toList());
  }

  private long roundDown(long watts) {
    return watts < Long.MIN_VALUE + stepWatts ? watts : watts - Math.floorMod(watts, stepWatts);
  }
}
