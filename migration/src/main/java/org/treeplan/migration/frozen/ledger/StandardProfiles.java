package org.treeplan.migration.frozen.ledger;

import java.nio.IntBuffer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.treeplan.core.calendar.StandardProfile;
import org.treeplan.core.plan.Aggregate;
import org.treeplan.migration.frozen.run.RosterIndex;
import org.treeplan.migration.frozen.run.RunRequest;
import org.treeplan.migration.frozen.run.RunSpec;
import org.treeplan.migration.frozen.run.TokenTable;
import org.treeplan.protocol.runtime.LruCache;

/**
 * The standard profiles of one run, from its agents' declared energy or fallback curves. A list of
 * totals has one {@link Aggregate} per zone.
 */
final class StandardProfiles {
  private final IntFunction<AgentRecord> agentsByNumber;

  /** By the shape and the unanchored agents, which most rounds leave unchanged. */
  private final LruCache<List<?>, List<long[]>> unanchoredTotals = new LruCache<>(1);

  StandardProfiles(IntFunction<AgentRecord> agentsByNumber) {
    this.agentsByNumber = agentsByNumber;
  }

  private static long[] sumProfiles(RunRequest request, Stream<AgentRecord> agents) {
    long[] total = new long[Aggregate.getWidth(request.getSlotCount())];
    agents.forEach(
        agent -> {
          int[] watts = request.computeProfile(agent.dailyWattHours(), agent.fallbackWatts());
          for (int slot = 0; slot < watts.length; slot++) {
            total[slot] += watts[slot];
          }
        });
    return total;
  }

  /** Returns a copy of the totals of the agents whose anchor is their standard profile. */
  List<long[]> sumUnanchored(RunSpec spec, TokenTable tokens) {
    BitSet indexes = new BitSet();
    IntStream.range(0, tokens.getSize())
        .filter(index -> !tokens.get(index).isAnchored())
        .forEach(indexes::set);
    return unanchoredTotals
        .computeIfAbsent(
            List.of(IntBuffer.wrap(spec.request().profileShape()), indexes),
            unused -> sumByZone(spec, indexes))
        .stream()
        .map(long[]::clone)
        .toList();
  }

  private List<long[]> sumByZone(RunSpec spec, BitSet indexes) {
    RosterIndex roster = spec.createRosterIndex();
    List<IntStream.Builder> zones =
        Stream.generate(IntStream::builder).limit(spec.getGrid().getZoneCount()).toList();
    indexes.stream().forEach(index -> zones.get(spec.getZone(index)).accept(index));
    return zones.stream()
        .map(zone -> sumProfiles(spec.request(), streamAgents(roster, zone.build())))
        .toList();
  }

  /** Returns the {@code totals} of a round with {@code tokens}, without its standard profiles. */
  List<long[]> subtractProfiles(RunSpec spec, TokenTable tokens, List<long[]> totals) {
    List<long[]> differences = sumUnanchored(spec, tokens);
    for (int zone = 0; zone < totals.size(); zone++) {
      long[] total = totals.get(zone);
      long[] words = differences.get(zone);
      Arrays.setAll(words, index -> total[index] - words[index]);
    }
    return differences;
  }

  /** Returns the shape of the joined agents' total per declared watt-hour, if it is usable. */
  Optional<int[]> fitShape(RosterIndex roster, TokenTable tokens, long[] joinedTotal) {
    long[] energies =
        streamAgents(roster, IntStream.range(0, tokens.getSize()))
            .mapToLong(AgentRecord::dailyWattHours)
            .toArray();
    return StandardProfile.fitShape(
        Aggregate.getWatts(joinedTotal),
        IntStream.range(0, energies.length)
            .filter(tokens::isJoined)
            .mapToLong(index -> energies[index])
            .toArray(),
        Arrays.stream(energies).map(Math::abs).max().orElse(0));
  }

  private Stream<AgentRecord> streamAgents(RosterIndex roster, IntStream indexes) {
    return indexes.map(roster::getAgentNumber).mapToObj(agentsByNumber);
  }
}
