package org.treeplan.migration.frozen.format7;

import org.treeplan.core.plan.Aggregate;
import org.treeplan.protocol.runtime.RefusedException;

/**
 * Decides who may hold masks and whose changes hide others'. The operator knows the secrets and
 * plans of stand-ins, so they protect no enrolled home.
 */
public record RosterPolicy(RosterIndex roster, TreeSettings settings) {
  private static final int MIN_HOST_COUNT = 3;
  private static final int MIN_ENROLLED_HOLDER_COUNT = 3;
  private static final int MAX_HOSTS_WITH_TWO_HOLDERS = 4;

  public int getHolderCount() {
    if (settings.holderCount() > 0) {
      return settings.holderCount();
    }
    return !includesEnrolledHomes() && countRoleHosts() <= MAX_HOSTS_WITH_TWO_HOLDERS
        ? 2
        : MIN_ENROLLED_HOLDER_COUNT;
  }

  /** Returns whether the agent at {@code index} counts toward the size of a sum. */
  public boolean countsTowardMinMovers(int index) {
    return index >= roster.getStandInCount() || !includesEnrolledHomes();
  }

  /** Throws {@link RefusedException} if no run can have this roster and these settings. */
  public void validate() {
    if (roster.getSize() > Aggregate.MAX_AGENT_COUNT) {
      throw new RefusedException(
          RefusedException.Reason.INVALID,
          "agent count is " + roster.getSize() + ", expected at most " + Aggregate.MAX_AGENT_COUNT);
    }
    Topology.computeCohortCount(roster.getSize(), settings);
    int requiredHostCount = Math.max(MIN_HOST_COUNT, getHolderCount());
    if (countRoleHosts() < requiredHostCount) {
      throw new RefusedException(
          RefusedException.Reason.INVALID,
          "masking needs at least %s enrolled homes, or stand-ins on at least %s hosts; there are %s enrolled homes and %s stand-in hosts"
              .formatted(
                  Math.max(requiredHostCount, 2L * settings.minMovers()),
                  requiredHostCount,
                  roster.getEnrolledCount(),
                  roster.getStandInHostCount()));
    }
    if (includesEnrolledHomes() && !suitsEnrolledHomes()) {
      throw new RefusedException(
          RefusedException.Reason.INVALID,
          "holder_count is %s and subtree_feedback is %s; enrolled homes require at least %s and false"
              .formatted(getHolderCount(), settings.subtreeFeedback(), MIN_ENROLLED_HOLDER_COUNT));
    }
  }

  /** Returns whether the enrolled homes are enough to hide each other. Otherwise they stay out. */
  public boolean includesEnrolledHomes() {
    return settings.minMovers() > 1 && roster.getEnrolledCount() >= 2L * settings.minMovers();
  }

  /** With subtree feedback, a collector instead of the root would set the members' prices. */
  private boolean suitsEnrolledHomes() {
    return getHolderCount() >= MIN_ENROLLED_HOLDER_COUNT && !settings.subtreeFeedback();
  }

  private int countRoleHosts() {
    return includesEnrolledHomes() ? roster.getEnrolledCount() : roster.getStandInHostCount();
  }
}
