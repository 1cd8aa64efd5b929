package org.treeplan.core.optimize;

/**
 * How soon a search must have a total that can be committed.
 *
 * @param iterationCount the estimated number of iterations until the final entry
 * @param hasWaitingJoins whether joins are opened as soon as the search has converged
 */
public record Deadline(int iterationCount, boolean hasWaitingJoins) {
  static final Deadline NONE = new Deadline(Integer.MAX_VALUE, false);
}
