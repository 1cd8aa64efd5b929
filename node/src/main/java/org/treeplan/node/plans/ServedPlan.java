package org.treeplan.node.plans;

import java.util.Optional;
import java.util.OptionalInt;

/**
 * The instruction that an agent was last given for a date.
 *
 * @param curve empty for imported plans, whose candidate has the same values
 * @param submittedMillis identifies the submission that {@code planIndex} refers to
 * @param planIndex in the whole submission, also if a backup has only this candidate; -1 if the
 *     curve is of no stored candidate
 * @param candidateChecksum of that candidate's curve, which changes with its carry-over
 * @param run the key of the run that was in force, or 0
 * @param elapsedSecond the host's time, which a slow clock must not lower
 * @param backupMillis numbers the latest backup that this disk has written or read
 * @param hasMoved whether an elapsed value has differed from the default plan of its time
 */
public record ServedPlan(
    int agent,
    Optional<PlanCurve> curve,
    long submittedMillis,
    long requestMillis,
    int planIndex,
    int candidateChecksum,
    long run,
    int round,
    int elapsedSecond,
    long backupMillis,
    boolean hasMoved) {
  /** Returns the record of an agent that has been given nothing. */
  public static ServedPlan createEmpty(int agent) {
    return new ServedPlan(agent, Optional.empty(), 0, 0, -1, 0, 0, 0, -1, 0, false);
  }

  /** Returns the index of the recorded candidate in {@code version}, if it is eligible there. */
  public OptionalInt findFollowedIndex(PlanVersion version) {
    int index = version.isRestored() ? Math.min(planIndex, 0) : planIndex;
    boolean isFollowed =
        index >= 0
            && index < version.getPlans().getPlanCount()
            && submittedMillis == version.getTerms().source().submittedMillis()
            && version.getTerms().continuation().exclusions().stream()
                .noneMatch(exclusion -> exclusion.planIndex() == index);
    return isFollowed ? OptionalInt.of(index) : OptionalInt.empty();
  }

  public ServedPlan withElapsedSecond(int second) {
    return new ServedPlan(
        agent,
        curve,
        submittedMillis,
        requestMillis,
        planIndex,
        candidateChecksum,
        run,
        round,
        second,
        backupMillis,
        hasMoved);
  }

  public ServedPlan withBackupMillis(long millis) {
    return new ServedPlan(
        agent,
        curve,
        submittedMillis,
        requestMillis,
        planIndex,
        candidateChecksum,
        run,
        round,
        elapsedSecond,
        millis,
        hasMoved);
  }

  /** Returns this record with a curve that the next instruction continues. */
  public ServedPlan withCurve(PlanCurve other, PlanVersion version, int index) {
    return new ServedPlan(
        agent,
        Optional.of(other),
        version.getTerms().source().submittedMillis(),
        requestMillis,
        index,
        0,
        run,
        round,
        elapsedSecond,
        backupMillis,
        hasMoved);
  }
}
