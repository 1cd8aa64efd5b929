package org.treeplan.protocol.host;

import java.time.LocalDate;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.treeplan.core.plan.Burden;
import org.treeplan.protocol.member.AgentIdentity;
import org.treeplan.protocol.run.RunSpec;

/**
 * Decides which of a host's agents rest in a run. Burdens follow from the stored instructions of
 * the previous days, so they need no state of their own.
 */
final class RestDays {
  private final HostEnvironment environment;
  private final List<AgentIdentity> identities;
  private final RunSpec spec;
  private final LocalDate deliveryDate;
  private final double[] recentBurdens;

  private RestDays(HostEnvironment environment, List<AgentIdentity> identities, RunSpec spec) {
    this.environment = environment;
    this.identities = identities;
    this.spec = spec;
    deliveryDate = LocalDate.parse(spec.request().date());
    recentBurdens = new double[identities.size()];
  }

  /**
   * Returns agent numbers. The result is already complete, or completes on the host's scheduler.
   */
  static CompletableFuture<Set<Integer>> findRestingAgents(
      HostEnvironment environment, List<AgentIdentity> identities, RunSpec spec) {
    if (spec.request().search().burdenWeight() == 0) {
      return CompletableFuture.completedFuture(Set.of());
    }
    var days = new RestDays(environment, identities, spec);
    CompletableFuture<?> scans = CompletableFuture.completedFuture(days);
    for (int age = 1; age <= Burden.RECENT_DAY_COUNT; age++) {
      String date = days.deliveryDate.minusDays(age).toString();
      scans =
          scans.thenCompose(
              unused ->
                  environment
                      .plans()
                      .scanDateAsync(date, () -> days.addBurdens(date), environment.scheduler())
                      // An unreadable past date must not keep the host out of the run.
                      .handle((scanned, failure) -> date));
    }
    return scans.thenApply(unused -> days.selectAgents());
  }

  private void addBurdens(String date) {
    KnownRounds rounds = environment.rounds().getRounds(date);
    Optional<RoundReader> reader =
        rounds
            .findInForce(spec.openedAtMillis())
            .map(round -> new RoundReader(round, rounds, environment.plans()));
    for (int index = 0; reader.isPresent() && index < identities.size(); index++) {
      recentBurdens[index] +=
          reader
                  .get()
                  .findInstruction(identities.get(index))
                  .flatMap(instruction -> instruction.plan().computeBurden())
                  .orElse(0.0)
              / Burden.RECENT_DAY_COUNT;
    }
  }

  private Set<Integer> selectAgents() {
    return IntStream.range(0, identities.size())
        .filter(
            index ->
                Burden.isRestDay(
                    spec.request().search().burdenWeight(),
                    recentBurdens[index],
                    identities.get(index).deriveRestPhase(),
                    deliveryDate.toEpochDay()))
        .mapToObj(index -> identities.get(index).getNumber())
        .collect(Collectors.toSet());
  }
}
