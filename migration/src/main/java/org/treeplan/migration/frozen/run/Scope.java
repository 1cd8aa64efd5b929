package org.treeplan.migration.frozen.run;

/**
 * The iteration and tree node that a role's task belongs to.
 *
 * @param iteration the epoch in the high 32 bits, and a sequence number in the low 32
 * @param layout the number of the cohort draw
 */
public record Scope(long iteration, int layout, int cohort) {
  public static int getEpoch(long iteration) {
    return (int) (iteration >> Integer.SIZE);
  }
}
