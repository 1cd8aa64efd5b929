package org.treeplan.protocol.topology;

import java.util.Arrays;
import java.util.BitSet;
import java.util.stream.IntStream;

/** A balanced tree of cohorts, numbered in preorder so that each subtree is a range. Immutable. */
public final class CohortTree {
  private final int[] parents;
  private final int[] subtreeSizes;
  private final int[] heights;
  private final int[] depths;
  private final int fanout;
  private final int poolsPerNode;

  public CohortTree(int cohortCount, int fanout) {
    this(cohortCount, fanout, fanout);
  }

  CohortTree(int cohortCount, int fanout, int poolsPerNode) {
    this.poolsPerNode = poolsPerNode;
    parents = new int[cohortCount];
    subtreeSizes = new int[cohortCount];
    heights = new int[cohortCount];
    depths = new int[cohortCount];
    this.fanout = fanout;
    buildSubtree(0, -1, cohortCount);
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

  /** Returns 0 for the root. */
  public int getDepth(int cohort) {
    return depths[cohort];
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

  private void buildSubtree(int cohort, int parent, int size) {
    parents[cohort] = parent;
    depths[cohort] = parent < 0 ? 0 : depths[parent] + 1;
    subtreeSizes[cohort] = size;
    int child = cohort + 1;
    for (int remaining = Math.min(fanout, size - 1); remaining > 0; remaining--) {
      int childSize = (cohort + size - child) / remaining;
      buildSubtree(child, cohort, childSize);
      heights[cohort] = Math.max(heights[cohort], heights[child] + 1);
      child += childSize;
    }
  }

  /**
   * Returns the node that opens each of {@code poolCount} pools. Each level costs a round trip, so
   * they are spread evenly over the highest one whose nodes get at most {@code poolsPerNode} pools
   * each.
   */
  public int[] assignPools(int poolCount) {
    return assignPools(poolCount, new int[] {0});
  }

  /** Like {@link #assignPools(int)}, but from the level {@code highestNodes} downwards. */
  public int[] assignPools(int poolCount, int[] highestNodes) {
    int[] nodes = highestNodes;
    while ((long) nodes.length * poolsPerNode < poolCount) {
      int[] children = Arrays.stream(nodes).flatMap(node -> getChildren(node).stream()).toArray();
      if (children.length <= nodes.length) {
        break;
      }
      nodes = children;
    }
    int[] level = nodes;
    return IntStream.range(0, poolCount)
        .map(pool -> level[(int) ((long) pool * level.length / poolCount)])
        .toArray();
  }
}
