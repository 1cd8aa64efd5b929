package org.treeplan.protocol.ledger;

import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.treeplan.core.calendar.StandardProfile;
import org.treeplan.core.plan.Aggregate;
import org.treeplan.protocol.grid.GridPlanner;
import org.treeplan.protocol.registry.Registry;
import org.treeplan.protocol.run.RunRequest;

/** The registry's homes. Without a {@code request}, their profiles have no slots. */
record RegisteredHomes(Registry registry, Optional<RunRequest> request)
    implements GridPlanner.Homes {
  @Override
  public String getId(int number) {
    return registry.getAgentId(number);
  }

  @Override
  public int getFloor(int number) {
    return registry.getMinMoversFloor(number);
  }

  @Override
  public boolean hasFallback(int number) {
    return registry.getFallbackWatts(number).length > 0;
  }

  @Override
  public long[] sumProfiles(IntStream numbers) {
    var profiles = new StandardProfiles(registry, List.of());
    return request
        .map(run -> profiles.sumProfiles(withPublicShape(run), numbers))
        .map(Aggregate::getWatts)
        .orElse(new long[0]);
  }

  /**
   * An amendment has the shape of round 0, which has the peaks that the homes have since moved away
   * from. With it, a node's other load would also differ between the runs of a date.
   */
  private static RunRequest withPublicShape(RunRequest request) {
    RunRequest day = request.withLookaheadIncluded(false);
    return day.withProfileShape(
            day.lookahead().isPresent()
                ? StandardProfile.createShape(day.getHorizon().day())
                : StandardProfile.createShape(day.getSlotCount()))
        .withLookaheadIncluded(true);
  }
}
