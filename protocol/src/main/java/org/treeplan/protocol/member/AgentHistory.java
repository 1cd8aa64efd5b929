package org.treeplan.protocol.member;

import java.util.Arrays;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.stream.Stream;

/**
 * What resolves the tokens of one agent and date, besides its plan sets.
 *
 * @param agent the agent number
 * @param splices newest first
 * @param backups ciphertexts from the ledger, of plans that the host had lost; newest first
 * @param meteredLoads those that the agent has offered in delivery runs; newest first
 */
public record AgentHistory(
    int agent, List<Splice> splices, List<byte[]> backups, List<CountedPlan> meteredLoads) {
  public AgentHistory(int agent, List<Splice> splices, List<byte[]> backups) {
    this(agent, splices, backups, List.of());
  }

  public static AgentHistory createEmpty(int agent) {
    return new AgentHistory(agent, List.of(), List.of());
  }

  /** Returns this history with the entries of {@code newer} that it lacks. */
  public AgentHistory merge(AgentHistory newer) {
    return new AgentHistory(
        agent,
        prependMissing(newer.splices, splices, Splice::hasSameContent),
        prependMissing(newer.backups, backups, Arrays::equals),
        prependMissing(
            newer.meteredLoads,
            meteredLoads,
            (load, other) -> Arrays.equals(load.toAggregate(), other.toAggregate())));
  }

  boolean hasSplice(Splice splice) {
    return splices.stream().anyMatch(splice::hasSameContent);
  }

  private static <T> List<T> prependMissing(
      List<T> added, List<T> known, BiPredicate<T, T> isSame) {
    return Stream.concat(
            added.stream().filter(item -> known.stream().noneMatch(old -> isSame.test(item, old))),
            known.stream())
        .toList();
  }
}
