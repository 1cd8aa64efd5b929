package org.treeplan.testkit.fault;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.LocalDate;
import java.time.OffsetDateTime;
import java.util.Arrays;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import org.treeplan.cli.local.LocalCluster;

/**
 * Submits evening loads for one date over HTTP, and writes them where the history checker reads
 * them.
 */
record DatedPlans(LocalCluster cluster, LocalDate date) {
  static final int DAY_SLOT_COUNT = 96;
  private static final int FIRST_START_SLOT = 72;
  private static final int PLAN_COUNT = 12;

  void submitPlans() {
    cluster.callHosts(
        (host, client) -> {
          for (String agentId : Objects.requireNonNull(host.agentIds())) {
            sendPlans(agentId, writePlans(agentId, "", 0), 0);
          }
          return host;
        });
  }

  /** Returns the plans with less load. The checker needs them before the date's first run. */
  int[][] writeRevision(String agentId) throws IOException {
    return writePlans(agentId, "-revised", 100);
  }

  /** Submits {@code plans} without the slots before {@code firstSlot}. */
  void sendPlans(String agentId, int[][] plans, int firstSlot)
      throws IOException, InterruptedException {
    OffsetDateTime start =
        date.atStartOfDay(cluster.getSpec().day().timeZone())
            .plusMinutes(15L * firstSlot)
            .toOffsetDateTime();
    var schedules =
        Arrays.stream(plans)
            .map(
                watts ->
                    Map.of(
                        "unit",
                        "W",
                        "start",
                        start,
                        "duration",
                        Duration.ofMinutes(15L * (watts.length - firstSlot)),
                        "values",
                        Arrays.copyOfRange(watts, firstSlot, watts.length)))
            .toList();
    // The elapsed slots have served the imported plans, which differ.
    cluster
        .getClient(cluster.getManifest().findHost(agentId))
        .sendRequest(
            "PUT",
            "/v1/agents/" + agentId + "/plans/" + date + "?elapsed=ignore",
            Map.of("plans", schedules));
  }

  /** About half of the homes can move their load past midnight. The others' plans end there. */
  private int[][] writePlans(String agentId, String suffix, int reductionWatts) throws IOException {
    SplittableRandom random = new SplittableRandom(agentId.hashCode());
    int[][] plans = new int[PLAN_COUNT][DAY_SLOT_COUNT + (random.nextBoolean() ? 48 : 0)];
    int loadWatts = random.nextInt(1500, 4000) - reductionWatts;
    int loadSlotCount = random.nextInt(2, 7);
    for (int index = 0; index < PLAN_COUNT; index++) {
      int start =
          random.nextInt(FIRST_START_SLOT, index == 0 ? 80 : plans[0].length - loadSlotCount + 1);
      Arrays.fill(plans[index], 300);
      Arrays.fill(plans[index], start, start + loadSlotCount, loadWatts);
    }
    Path directory =
        Files.createDirectories(cluster.getSpec().plans().path().resolve(date + suffix));
    Files.write(
        directory.resolve("agent_" + agentId + ".plans"),
        Arrays.stream(plans)
            .map(
                watts ->
                    Arrays.stream(watts)
                        .mapToObj(value -> Double.toString(value / 1000.0))
                        .collect(Collectors.joining(",", "0:", "")))
            .toList());
    return plans;
  }
}
