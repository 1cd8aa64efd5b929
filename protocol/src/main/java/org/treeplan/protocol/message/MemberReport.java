package org.treeplan.protocol.message;

import org.treeplan.protocol.attendance.Deviation;
import org.treeplan.protocol.privacy.Change;

/** The components of a {@link Message.MemberAnswer} that a relay passes on in the clear. */
public record MemberReport(
    MemberStatus status, boolean hasLongPlans, Change update, int seenCount, Deviation deviation) {
  /** Stands for an answer about other tokens than those of the current poll. */
  public static final MemberReport STALE = createEmpty(MemberStatus.UNKNOWN);

  public static final MemberReport FAULTY = createEmpty(MemberStatus.FAULTY);

  private static MemberReport createEmpty(MemberStatus status) {
    return new MemberReport(status, false, Change.NONE, 0, Deviation.NONE);
  }
}
