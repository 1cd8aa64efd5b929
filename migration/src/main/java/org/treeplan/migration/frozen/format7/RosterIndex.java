package org.treeplan.migration.frozen.format7;

import java.util.Arrays;
import java.util.List;
import java.util.Objects;

/** Lookups in a {@link Roster}, in memory that grows only with its ranges. Immutable. */
public final class RosterIndex {
  private final List<Roster.Range> ranges;

  /** Per range, the roster index of its first agent; then the roster's size. */
  private final int[] firstIndexes;

  /** Per range, the number of distinct hosts before it; then the number of all hosts. */
  private final int[] firstHostRanks;

  private final int[] firstAgents;
  private final int standInCount;
  private final int standInHostCount;

  /** Creates an index in which hosts from number {@code firstEnrolledHost} are enrolled homes. */
  public RosterIndex(Roster roster, int firstEnrolledHost) {
    ranges = roster.ranges();
    firstAgents = ranges.stream().mapToInt(Roster.Range::firstAgent).toArray();
    firstIndexes = new int[ranges.size() + 1];
    firstHostRanks = new int[ranges.size() + 1];
    int enrolledCount = 0;
    int previousEndHost = 0;
    for (int index = 0; index < ranges.size(); index++) {
      Roster.Range range = ranges.get(index);
      int endHost = range.getHost(range.agentCount());
      firstIndexes[index + 1] = firstIndexes[index] + range.agentCount();
      // The removal of an agent splits its host over two ranges.
      firstHostRanks[index + 1] =
          firstHostRanks[index] + endHost - Math.max(range.firstHost(), previousEndHost);
      enrolledCount += Math.max(0, endHost - Math.max(range.firstHost(), firstEnrolledHost));
      previousEndHost = endHost;
    }
    standInCount = getSize() - enrolledCount;
    standInHostCount = getHostCount() - enrolledCount;
  }

  public int getSize() {
    return firstIndexes[ranges.size()];
  }

  public int getHostCount() {
    return firstHostRanks[ranges.size()];
  }

  /**
   * Returns the number of agents whose secrets the operator wrote. They precede the enrolled homes,
   * each of which has its own host.
   */
  public int getStandInCount() {
    return standInCount;
  }

  public int getStandInHostCount() {
    return standInHostCount;
  }

  public int getEnrolledCount() {
    return getSize() - standInCount;
  }

  public int getAgentNumber(int index) {
    int range = findRange(firstIndexes, Objects.checkIndex(index, getSize()));
    return firstAgents[range] + index - firstIndexes[range];
  }

  /** Returns the roster index of an agent number, or -1 if it is not on the roster. */
  public int findIndex(int agentNumber) {
    int range = findRange(firstAgents, agentNumber);
    return range < 0 || agentNumber - firstAgents[range] >= ranges.get(range).agentCount()
        ? -1
        : firstIndexes[range] + agentNumber - firstAgents[range];
  }

  /**
   * Returns the last index at which the ascending {@code starts} is at most {@code value}, or -1.
   */
  private static int findRange(int[] starts, int value) {
    int index = Arrays.binarySearch(starts, value);
    while (index >= 0 && index + 1 < starts.length && starts[index + 1] == value) {
      index++;
    }
    return index >= 0 ? index : -index - 2;
  }
}
