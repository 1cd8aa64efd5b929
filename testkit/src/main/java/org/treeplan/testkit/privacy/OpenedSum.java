package org.treeplan.testkit.privacy;

import java.util.List;

/**
 * A sum that {@code party} can open and cannot split further.
 *
 * @param party a host, or -1 for the operator
 * @param movers the replies with a nonzero delta
 */
public record OpenedSum(int party, List<ReplyTruth> movers) {
  /** Returns whether the sum is an update, such as round 0. */
  public boolean isUpdate() {
    return movers.stream().anyMatch(ReplyTruth::isUpdate);
  }
}
