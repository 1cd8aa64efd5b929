package org.treeplan.protocol.ledger;

import java.nio.IntBuffer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.treeplan.core.calendar.StandardProfile;
import org.treeplan.core.plan.Aggregate;
import org.treeplan.protocol.registry.Registry;
import org.treeplan.protocol.run.RunRequest;
import org.treeplan.protocol.run.RunSpec;
import org.treeplan.protocol.runtime.LruCache;
import org.treeplan.protocol.token.TokenTable;
import org.treeplan.protocol.topology.RosterIndex;

/**
 * The standard profiles of one run, from its agents' declared energy or fallback curves. A list of
 * totals has one {@link Aggregate} per zone.
 */
final class StandardProfiles {
  /** The agents that an amendment has added. The total lacks them in its frozen first slots. */
  record AddedAgents(int firstSlot, BitSet numbers) {}

  /** Compares {@code fallbackWatts} by identity, which the agents without a curve share. */
  private record Profile(long dailyWattHours, int[] fallbackWatts, int firstSlot) {}

  private final Registry registry;
  private final List<AddedAgents> addedAgents;

  /** By the shape and the agents at their profiles, which most rounds leave unchanged. */
  private final LruCache<List<?>, List<long[]>> unjoinedTotals = new LruCache<>(1);

  StandardProfiles(Registry registry, List<AddedAgents> addedAgents) {
    this.registry = registry;
    this.addedAgents = addedAgents;
  }

  StandardProfiles withAddedAgents(List<AddedAgents> other) {
    return new StandardProfiles(registry, other);
  }

  List<AddedAgents> getAddedAgents() {
    return addedAgents;
  }

  int getFirstCountedSlot(int agentNumber) {
    for (AddedAgents added : addedAgents) {
      if (added.numbers().get(agentNumber)) {
        return added.firstSlot();
      }
    }
    return 0;
  }

  /** Returns the {@link Aggregate} of the agents at the roster {@code indexes}. */
  long[] sumProfiles(RunSpec spec, IntStream indexes) {
    return sumProfiles(spec.request(), indexes.map(spec.createRosterIndex()::getAgentNumber));
  }

  /** Computes each distinct profile once. */
  long[] sumProfiles(RunRequest request, IntStream agentNumbers) {
    long[] total = new long[Aggregate.getWidth(request.getSlotCount())];
    Map<Profile, int[]> counts = new HashMap<>();
    agentNumbers.forEach(
        number ->
            counts
                .computeIfAbsent(
                    new Profile(
                        registry.getDailyWattHours(number, request.date()),
                        registry.getFallbackWatts(number),
                        getFirstCountedSlot(number)),
                    unused -> new int[1])[0]++);
    counts.forEach(
        (profile, count) -> {
          int[] watts = request.computeProfile(profile.dailyWattHours(), profile.fallbackWatts());
          for (int slot = profile.firstSlot(); slot < watts.length; slot++) {
            total[slot] += (long) count[0] * watts[slot];
          }
        });
    return total;
  }

  /** Returns a copy of the totals of the agents that are counted at their standard profile. */
  List<long[]> sumUnjoined(RunSpec spec, TokenTable tokens) {
    BitSet indexes = tokens.selectJoined();
    indexes.flip(0, tokens.getSize());
    return unjoinedTotals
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
        .map(zone -> sumProfiles(spec.request(), zone.build().map(roster::getAgentNumber)))
        .toList();
  }

  /** Returns the {@code totals} of a round with {@code tokens}, without its standard profiles. */
  List<long[]> subtractProfiles(RunSpec spec, TokenTable tokens, List<long[]> totals) {
    List<long[]> differences = sumUnjoined(spec, tokens);
    for (int zone = 0; zone < totals.size(); zone++) {
      long[] total = totals.get(zone);
      long[] words = differences.get(zone);
      Arrays.setAll(words, index -> total[index] - words[index]);
    }
    return differences;
  }

  /** Returns the shape of the joined agents' total per declared watt-hour, if it is usable. */
  Optional<int[]> fitShape(RunSpec spec, TokenTable tokens, long[] joinedTotal) {
    long[] energies =
        IntStream.range(0, tokens.getSize())
            .map(spec.createRosterIndex()::getAgentNumber)
            .mapToLong(number -> registry.getDailyWattHours(number, spec.request().date()))
            .toArray();
    return StandardProfile.fitShape(
        Aggregate.getWatts(joinedTotal),
        IntStream.range(0, energies.length)
            .filter(tokens::isJoined)
            .mapToLong(index -> energies[index])
            .toArray(),
        Arrays.stream(energies).map(Math::abs).max().orElse(0));
  }
}
