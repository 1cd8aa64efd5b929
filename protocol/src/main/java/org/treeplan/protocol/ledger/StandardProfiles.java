package org.treeplan.protocol.ledger;

import java.util.Optional;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.treeplan.core.calendar.StandardProfile;
import org.treeplan.core.plan.Aggregate;
import org.treeplan.protocol.token.TokenTable;
import org.treeplan.protocol.topology.RosterIndex;

/** The standard profiles of a roster, from its agents' declared energy. */
record StandardProfiles(RosterIndex roster, IntToLongFunction dailyWattHoursByNumber) {
  /** Returns the {@link Aggregate} of the agents at the roster {@code indexes}. */
  long[] sumProfiles(int[] shape, IntStream indexes) {
    long[] total = new long[Aggregate.getWidth(shape.length)];
    streamEnergies(indexes)
        .forEach(
            wattHours -> {
              int[] watts = StandardProfile.computeWatts(shape, wattHours);
              for (int slot = 0; slot < watts.length; slot++) {
                total[slot] += watts[slot];
              }
            });
    return total;
  }

  long[] sumUnjoined(int[] shape, TokenTable tokens) {
    return sumProfiles(
        shape, IntStream.range(0, tokens.getSize()).filter(index -> !tokens.isJoined(index)));
  }

  /** Returns the shape of the joined agents' total per declared watt-hour, if it is usable. */
  Optional<int[]> fitShape(long[] joinedTotal, TokenTable tokens) {
    return StandardProfile.fitShape(
        Aggregate.getWatts(joinedTotal),
        streamEnergies(IntStream.range(0, tokens.getSize()).filter(tokens::isJoined)).toArray(),
        streamEnergies(IntStream.range(0, tokens.getSize())).map(Math::abs).max().orElse(0));
  }

  private LongStream streamEnergies(IntStream indexes) {
    return indexes.map(roster::getAgentNumber).mapToLong(dailyWattHoursByNumber);
  }
}
