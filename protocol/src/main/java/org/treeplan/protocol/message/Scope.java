package org.treeplan.protocol.message;

/**
 * The iteration and tree node that a message belongs to. Every role follows from it and the run's
 * seed, so no sender can pick a member's mask holders.
 *
 * @param iteration the epoch in the high 32 bits, and a sequence number in the low 32
 * @param layout the number of the cohort draw
 * @param root the root's roster index
 * @param team the index of the cohort's team
 */
public record Scope(
    long iteration, IterationKind kind, int layout, int root, int cohort, int team) {
  public Scope withCohort(int otherCohort, int otherTeam) {
    return new Scope(iteration, kind, layout, root, otherCohort, otherTeam);
  }
}
