package org.treeplan.core.cost;

import java.math.BigInteger;
import java.util.Arrays;
import java.util.List;

/** The exact cost of a total: integer terms that are compared lexicographically. */
public record Cost(List<BigInteger> terms) implements Comparable<Cost> {
  public Cost {
    terms = List.copyOf(terms);
  }

  @Override
  public int compareTo(Cost other) {
    return Arrays.compare(terms.toArray(BigInteger[]::new), other.terms.toArray(BigInteger[]::new));
  }
}
