package org.treeplan.testkit.history;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** The violations in a history, and counts of the evidence that was checked. */
public final class Verdict {
  private static final int PRINTED_VIOLATIONS_PER_PROPERTY = 5;

  /** What a history must satisfy. */
  public enum Property {
    /** A run or round that a client has seen is never missing later. */
    DURABILITY,
    /** All responses about one round agree. */
    IMMUTABILITY,
    /** A round's total and counts are the sums over the agents' own answers. */
    EXACT_TOTAL,
    /** Each agent answers once, with a plan from its file or its standard profile. */
    VALID_SELECTION,
    MONOTONIC_COST,
    /**
     * An amendment changes no frozen slot and no offline agent, and no agent or {@code min_movers}
     * agents.
     */
    AMENDMENT,
    /** A dry or discarded run has no round, and a conditional result meets its limits. */
    CONDITION,
    /** The runs of a date use the inputs that were acknowledged for it. */
    DAILY_INPUTS,
    LINEARIZABILITY,
    /** A run is final by its cutoff, and gets no round after the cutoff or the final round. */
    FINALITY,
    /** The final round counts every agent that had plans and a connection at one of its plans. */
    PARTICIPATION,
    /** A final run's statuses and counts of homes agree with the homes' own answers. */
    ATTENDANCE,
    ACCESS_CONTROL,
    /** Node totals and their differences cover at least 1,000 agents. */
    GROUP_SIZE,
    /** An authorized query gets status 200, 404 or 503, or no response. */
    VALID_STATUS,
    /** The history has a run, and all selections of the latest round of each final run. */
    COVERAGE,
    /** Reported by the fault driver: the run progresses during a fault, and recovers after it. */
    LIVENESS
  }

  private final Map<Property, Set<String>> violations = new TreeMap<>();
  private final Map<String, Long> counts = new LinkedHashMap<>();

  public Set<Property> getViolatedProperties() {
    return violations.keySet();
  }

  public boolean isPassed() {
    return violations.isEmpty();
  }

  public void addViolation(Property property, String description) {
    violations.computeIfAbsent(property, key -> new LinkedHashSet<>()).add(description);
  }

  void addCount(String name, long count) {
    counts.merge(name, count, Long::sum);
  }

  @Override
  public String toString() {
    List<String> lines = new ArrayList<>();
    counts.forEach((name, count) -> lines.add(name + ": " + count));
    violations.forEach(
        (property, descriptions) -> {
          lines.add(property + " violations: " + descriptions.size());
          descriptions.stream()
              .limit(PRINTED_VIOLATIONS_PER_PROPERTY)
              .forEach(description -> lines.add("  " + description));
        });
    lines.add("verdict: " + (isPassed() ? "PASS" : "FAIL " + violations.keySet()));
    return String.join("\n", lines);
  }
}
