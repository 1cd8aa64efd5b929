package org.treeplan.testkit.privacy;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Finds every sum of deltas that is a linear combination of some readings, whether or not the
 * protocol computes it.
 *
 * <p>This is Gaussian elimination over GF(2), which the low bit of arithmetic modulo 2^64 obeys. A
 * row is the ascending indexes of its unknowns. Masks have lower indexes than deltas, so a row
 * whose pivot is a delta contains no mask.
 */
final class OpenableSums {
  private OpenableSums() {}

  /** Returns the reduced basis of the openable sums, each as ascending reply indexes. */
  static List<int[]> computeBasis(List<int[]> readings) {
    NavigableMap<Integer, int[]> rowsByPivot = new TreeMap<>();
    for (int[] reading : readings) {
      int[] row = reading;
      while (row.length > 0) {
        int[] pivotRow = rowsByPivot.putIfAbsent(row[0], row);
        if (pivotRow == null) {
          break;
        }
        row = addRows(row, pivotRow);
      }
    }
    int firstDelta = Terms.getDeltaTerm(0);
    List<int[]> basis = new ArrayList<>();
    for (int[] row : rowsByPivot.tailMap(firstDelta, true).descendingMap().values()) {
      int[] replies = Arrays.stream(row).map(unknown -> unknown - firstDelta).toArray();
      for (int[] reduced : basis) {
        if (Arrays.binarySearch(replies, reduced[0]) >= 0) {
          replies = addRows(replies, reduced);
        }
      }
      basis.add(replies);
    }
    return basis;
  }

  private static int[] addRows(int[] left, int[] right) {
    int[] sum = new int[left.length + right.length];
    int length = 0;
    for (int i = 0, j = 0; i < left.length || j < right.length; ) {
      if (j == right.length || (i < left.length && left[i] < right[j])) {
        sum[length++] = left[i++];
      } else if (i == left.length || right[j] < left[i]) {
        sum[length++] = right[j++];
      } else {
        i++;
        j++;
      }
    }
    return Arrays.copyOf(sum, length);
  }
}
