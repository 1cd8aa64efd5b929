package org.treeplan.protocol.ledger;

import java.util.List;
import java.util.Optional;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.treeplan.core.calendar.StandardProfile;
import org.treeplan.core.plan.Aggregate;
import org.treeplan.protocol.registry.AgentRecord;
import org.treeplan.protocol.run.RunGrid;
import org.treeplan.protocol.run.RunRequest;
import org.treeplan.protocol.token.TokenTable;
import org.treeplan.protocol.topology.RosterIndex;

/** The standard profiles of a roster, from its agents' declared energy or fallback curves. */
record StandardProfiles(RosterIndex roster, IntFunction<AgentRecord> agentsByNumber) {
  /** Returns the {@link Aggregate} of the agents at the roster {@code indexes}. */
  long[] sumProfiles(RunRequest request, IntStream indexes) {
    long[] total = new long[Aggregate.getWidth(request.getSlotCount())];
    streamAgents(indexes)
        .forEach(
            agent -> {
              int[] watts = request.computeProfile(agent.dailyWattHours(), agent.fallbackWatts());
              for (int slot = 0; slot < watts.length; slot++) {
                total[slot] += watts[slot];
              }
            });
    return total;
  }

  /** Returns each zone's total of the agents whose anchor is their standard profile. */
  List<long[]> sumUnjoined(RunRequest request, RunGrid grid, TokenTable tokens) {
    List<IntStream.Builder> zones =
        Stream.generate(IntStream::builder).limit(grid.grid().getZoneCount()).toList();
    IntStream.range(0, tokens.getSize())
        .filter(index -> !tokens.get(index).isAnchored())
        .forEach(index -> zones.get(grid.getZone(index)).accept(index));
    return zones.stream().map(indexes -> sumProfiles(request, indexes.build())).toList();
  }

  /** Returns the shape of the joined agents' total per declared watt-hour, if it is usable. */
  Optional<int[]> fitShape(long[] joinedTotal, TokenTable tokens) {
    return StandardProfile.fitShape(
        Aggregate.getWatts(joinedTotal),
        streamEnergies(IntStream.range(0, tokens.getSize()).filter(tokens::isJoined)).toArray(),
        streamEnergies(IntStream.range(0, tokens.getSize())).map(Math::abs).max().orElse(0));
  }

  private LongStream streamEnergies(IntStream indexes) {
    return streamAgents(indexes).mapToLong(AgentRecord::dailyWattHours);
  }

  private Stream<AgentRecord> streamAgents(IntStream indexes) {
    return indexes.map(roster::getAgentNumber).mapToObj(agentsByNumber);
  }
}
