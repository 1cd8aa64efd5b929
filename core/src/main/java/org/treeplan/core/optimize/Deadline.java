package org.treeplan.core.optimize;

/**
 * How soon a search must have a total that can be committed.
 *
 * @param iterationCount the estimated number of iterations until the final entry
 * @param expectsJoins whether joins are waiting or arriving, which would undo the last refinements
 */
public record Deadline(int iterationCount, boolean expectsJoins) {
  static final Deadline NONE = new Deadline(Integer.MAX_VALUE, false);
}
