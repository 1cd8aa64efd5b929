package org.treeplan.migration.frozen.format7;

/**
 * Decides which sums of one zone may be opened. The coordinator plans by these rules, and each
 * holder enforces them by itself.
 */
public record OpeningPolicy(int minMovers) {

  public boolean isPrivate() {
    return minMovers > 1;
  }
}
