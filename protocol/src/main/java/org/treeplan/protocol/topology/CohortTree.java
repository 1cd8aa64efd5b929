package org.treeplan.protocol.topology;

import java.util.BitSet;

/** A balanced tree of cohorts, numbered in preorder so that each subtree is a range. Immutable. */
public final class CohortTree {
  private final int[] parents;
  private final int[] subtreeSizes;
  private final int[] heights;

  public CohortTree(int cohortCount, int fanout) {
    parents = new int[cohortCount];
    subtreeSizes = new int[cohortCount];
    heights = new int[cohortCount];
    buildSubtree(0, -1, cohortCount, fanout);
  }

  public int getCohortCount() {
    return parents.length;
  }

  public int getParent(int cohort) {
    return parents[cohort];
  }

  public int getSubtreeSize(int cohort) {
    return subtreeSizes[cohort];
  }

  /** Returns 0 for a leaf. */
  public int getHeight(int cohort) {
    return heights[cohort];
  }

  public BitSet getChildren(int cohort) {
    BitSet children = new BitSet();
    for (int child = cohort + 1;
        child < cohort + subtreeSizes[cohort];
        child += subtreeSizes[child]) {
      children.set(child);
    }
    return children;
  }

  private void buildSubtree(int cohort, int parent, int size, int fanout) {
    parents[cohort] = parent;
    subtreeSizes[cohort] = size;
    int child = cohort + 1;
    for (int remaining = Math.min(fanout, size - 1); remaining > 0; remaining--) {
      int childSize = (cohort + size - child) / remaining;
      buildSubtree(child, cohort, childSize, fanout);
      heights[cohort] = Math.max(heights[cohort], heights[child] + 1);
      child += childSize;
    }
  }

  /** Returns the node that opens a cohort's sum. A leaf's parent does, unless that is the root. */
  public int getOpeningNode(int cohort) {
    return heights[cohort] == 0 && parents[cohort] > 0 ? parents[cohort] : cohort;
  }
}
