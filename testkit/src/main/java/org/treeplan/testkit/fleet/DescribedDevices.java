package org.treeplan.testkit.fleet;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.LocalDate;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.treeplan.core.plan.PlanSet;
import org.treeplan.node.devices.DeviceDescription;
import org.treeplan.node.process.HostRuntime;

/** Gives homes a car that charges overnight and a boiler, so that their hosts write the plans. */
public final class DescribedDevices {
  record Request(List<String> agentIds, LocalDate date) {}

  /** The plans that the host of {@code agentId} has written, with their lookahead. */
  public record GeneratedPlans(String agentId, int[][] watts, long[] localCosts, int defaultIndex) {
    static GeneratedPlans create(String agentId, PlanSet plans) {
      int count = plans.getPlanCount();
      return new GeneratedPlans(
          agentId,
          IntStream.range(0, count).mapToObj(plans::getWatts).toArray(int[][]::new),
          IntStream.range(0, count).mapToLong(plans::getLocalCost).toArray(),
          plans.getDefaultIndex());
    }

    public PlanSet toPlanSet() {
      return new PlanSet(watts, localCosts, defaultIndex);
    }
  }

  private DescribedDevices() {}

  static GeneratedPlans describeDevices(FleetHome home, LocalDate date) throws IOException {
    SplittableRandom random = new SplittableRandom(home.getAgentId().hashCode());
    putDevice(
        home.getHost(),
        "car",
        """
        {"type": "ev", "max_power_watts": 3700, "min_power_watts": 1400, "sessions": [
          {"weekdays": [1, 2, 3, 4, 5, 6, 7], "from": "%d:00", "until": "07:00", "energy_kwh": %d}]}"""
            .formatted(random.nextInt(16, 21), random.nextInt(4, 16)));
    putDevice(
        home.getHost(),
        "boiler",
        """
        {"type": "shiftable", "power_watts": 2000, "duration": "PT2H", "from": "%d:00", "until": "22:00"}"""
            .formatted(random.nextInt(10, 18)));
    return GeneratedPlans.create(home.getAgentId(), home.getLatestPlans(date));
  }

  private static void putDevice(HostRuntime host, String name, String json) throws IOException {
    host.getApi()
        .getDeviceControl()
        .putDevice(
            host.getConfig().agents().get(0),
            name,
            DeviceDescription.parse(json.getBytes(StandardCharsets.UTF_8)));
  }
}
