package org.treeplan.testkit.history;

import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.stream.Stream;
import org.treeplan.testkit.history.Operation.Kind;
import org.treeplan.testkit.history.Operation.RunState;
import org.treeplan.testkit.history.Verdict.Property;

/**
 * Checks the real-time order of the reads of one run. A run is a register whose version only grows,
 * so its reads are linearizable if and only if none returns a version below one that was returned
 * before it was invoked.
 */
final class OrderChecker {
  private static final int NO_RUN = -2;
  private static final int NO_ROUND = -1;

  private record Version(int round, boolean isFinal) {
    boolean isBefore(Version other) {
      return round < other.round || (round == other.round && !isFinal && other.isFinal);
    }
  }

  /** At some instant of {@code read}, the version was in the range {@code min} to {@code max}. */
  private record Observation(Operation read, Version min, Version max) {}

  private final RunState run;
  private final Verdict verdict;

  OrderChecker(RunState run, Verdict verdict) {
    this.run = run;
    this.verdict = verdict;
  }

  /** {@code reads} have status 200 or 404, and are in the order of their invocation. */
  void checkReads(List<Operation> reads, boolean mayBeLate) {
    List<Observation> observations = reads.stream().map(this::createObservation).toList();
    checkRealTimeOrder(observations);
    checkFinalRound(observations);
    if (!mayBeLate) {
      checkCutoff(observations);
    }
  }

  private Observation createObservation(Operation read) {
    Integer requestedRound = read.call().round();
    if (read.status() == 404) {
      return new Observation(
          read,
          new Version(NO_RUN, false),
          new Version(requestedRound == null ? NO_ROUND : requestedRound - 1, true));
    }
    Operation.Body body = read.body();
    Version version =
        Stream.of(
                body.runs().stream()
                    .filter(listed -> listed.id().equals(run.id()))
                    .map(
                        listed ->
                            new Version(
                                Objects.requireNonNullElse(listed.latestRound(), NO_ROUND),
                                listed.finalizedAt() != null)),
                body.rounds().stream().map(round -> new Version(round.round(), round.isFinal())),
                body.answers().stream()
                    .map(answer -> new Version(answer.round(), answer.isFinal())))
            .flatMap(versions -> versions)
            .reduce((first, second) -> second)
            .orElse(new Version(read.call().kind() == Kind.RUNS ? NO_RUN : NO_ROUND, false));
    if (requestedRound != null && requestedRound != version.round) {
      addViolation(
          Property.IMMUTABILITY, read + " returned " + version + " for round " + requestedRound);
    }
    return new Observation(
        read, version, requestedRound == null ? version : new Version(Integer.MAX_VALUE, true));
  }

  private void checkRealTimeOrder(List<Observation> observations) {
    Queue<Observation> byReturnTime =
        new PriorityQueue<>(
            Comparator.comparing((Observation observation) -> observation.read.returnedAt()));
    byReturnTime.addAll(observations);
    Observation newest = null;
    for (Observation current : observations) {
      while (byReturnTime.element().read.returnedAt().isBefore(current.read.invokedAt())) {
        Observation returned = byReturnTime.remove();
        if (newest == null || newest.min.isBefore(returned.min)) {
          newest = returned;
          verdict.addCount("version changes observed", 1);
        }
      }
      if (newest != null && current.max.isBefore(newest.min)) {
        boolean isMissing =
            current.read.status() == 404
                || current.read.call().kind() == Kind.ROUNDS
                || current.max.round == NO_RUN;
        addViolation(
            isMissing ? Property.DURABILITY : Property.LINEARIZABILITY,
            "%s saw at most %s after %s saw %s"
                .formatted(current.read, current.max, newest.read, newest.min));
      }
    }
  }

  private void checkFinalRound(List<Observation> observations) {
    int latestRound =
        observations.stream().mapToInt(observation -> observation.min.round).max().orElse(NO_RUN);
    for (Observation observation : observations) {
      if (observation.min.isFinal && observation.min.round < latestRound) {
        addViolation(
            Property.FINALITY,
            "round " + latestRound + " follows the final round " + observation.min.round);
      }
    }
  }

  private void checkCutoff(List<Observation> observations) {
    if (run.finalizedAt() != null && run.finalizedAt().isAfter(run.cutoff())) {
      addViolation(
          Property.FINALITY,
          "finalized_at " + run.finalizedAt() + " is after the cutoff " + run.cutoff());
    }
    observations.stream()
        .filter(
            observation ->
                observation.read.invokedAt().isAfter(run.cutoff())
                    && !observation.max.isFinal
                    && observation.max.round != NO_RUN)
        .findFirst()
        .ifPresent(
            observation ->
                addViolation(
                    Property.FINALITY,
                    observation.read + " saw no final round after the cutoff " + run.cutoff()));
  }

  private void addViolation(Property property, String description) {
    verdict.addViolation(property, "run " + run.id() + ": " + description);
  }
}
