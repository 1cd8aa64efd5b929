package org.treeplan.protocol.member;

import java.nio.ByteBuffer;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.stream.LongStream;
import org.treeplan.core.calendar.DeliveryDay;
import org.treeplan.core.calendar.StandardProfile;
import org.treeplan.core.cost.Objective;
import org.treeplan.core.optimize.SearchSettings;
import org.treeplan.core.plan.PlanSet;
import org.treeplan.protocol.run.RunRequest;
import org.treeplan.protocol.run.TreeSettings;

/** Requests and plans for one day of 24 hourly slots. */
public final class TestPlans {
  public static final int DAY = 24;
  public static final int HORIZON = 36;
  public static final int BASE_WATTS = 300;
  public static final int LOAD_WATTS = 2000;

  private TestPlans() {}

  /** Returns a {@code peak} request for the delivery day. */
  public static RunRequest createRequest(int minMovers) {
    var day = new DeliveryDay(LocalDate.parse("2027-02-02"), ZoneOffset.UTC, 3600);
    return new RunRequest(
        1,
        day.date().toString(),
        "UTC",
        day.getStart().toEpochMilli(),
        day.slotSeconds(),
        StandardProfile.createShape(day),
        0,
        0,
        false,
        TreeSettings.create(4, 512, minMovers, 1),
        SearchSettings.create(Objective.of("peak")));
  }

  public static RunRequest createLookaheadRequest(boolean hasPrices) {
    Objective objective =
        hasPrices
            ? Objective.of("price", LongStream.range(0, DAY).toArray())
            : Objective.of("peak");
    return createRequest(32).withLookahead(HORIZON - DAY, objective).withLookaheadIncluded(true);
  }

  /** Returns a base load with {@link #LOAD_WATTS} more in each of {@code loadSlots}. */
  public static int[] createWatts(int slotCount, int baseWatts, int... loadSlots) {
    int[] watts = new int[slotCount];
    Arrays.fill(watts, baseWatts);
    Arrays.stream(loadSlots).forEach(slot -> watts[slot] += LOAD_WATTS);
    return watts;
  }

  /** Returns one candidate for each of {@code loadSlots}. The first is the default plan. */
  public static PlanSet createPlans(int slotCount, int baseWatts, int... loadSlots) {
    return new PlanSet(
        Arrays.stream(loadSlots)
            .mapToObj(slot -> createWatts(slotCount, baseWatts, slot))
            .toArray(int[][]::new),
        new long[loadSlots.length],
        0);
  }

  public static AgentIdentity createIdentity(int agent) {
    byte[] secret = ByteBuffer.allocate(AgentIdentity.SECRET_BYTES).putInt(agent).array();
    return new AgentIdentity(agent, secret, 1, 10_000, true);
  }
}
