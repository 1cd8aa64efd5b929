package org.treeplan.testkit.operator;

import java.io.IOException;
import java.time.LocalDate;
import java.util.Arrays;
import java.util.Map;
import org.treeplan.cli.local.ClusterClient;

/** Plans with one value per hour, from the start of a winter day of an {@link OperatorCluster}. */
final class HourlyPlans {
  private HourlyPlans() {}

  static int[] addLoad(int[] hourlyWatts, int hour, int watts) {
    int[] sum = hourlyWatts.clone();
    sum[hour] += watts;
    return sum;
  }

  /** The first of {@code candidates} is the default plan. */
  static void submitPlans(ClusterClient hosts, int agent, LocalDate date, int[]... candidates)
      throws IOException, InterruptedException {
    var plans =
        Arrays.stream(candidates)
            .map(
                watts ->
                    Map.of(
                        "unit",
                        "W",
                        "start",
                        date + "T00:00+01:00",
                        "duration",
                        "PT" + watts.length + "H",
                        "values",
                        watts))
            .toList();
    hosts
        .getClient(hosts.getManifest().findHost(Integer.toString(agent)))
        .sendRequest("PUT", "/v1/agents/" + agent + "/plans/" + date, Map.of("plans", plans));
  }
}
