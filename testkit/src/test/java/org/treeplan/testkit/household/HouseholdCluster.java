package org.treeplan.testkit.household;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Path;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.OffsetDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.treeplan.cli.client.RunClient;
import org.treeplan.cli.local.ClusterManifest;
import org.treeplan.cli.local.ClusterManifest.ProcessEntry;
import org.treeplan.cli.local.ClusterSpec;
import org.treeplan.cli.local.ExitCleanup;
import org.treeplan.cli.local.LocalCluster;
import org.treeplan.core.calendar.DeliveryDay;
import org.treeplan.node.config.AgentConfig;
import org.treeplan.node.config.HostConfig;
import org.treeplan.node.http.Json;
import org.treeplan.node.ledgerapi.OpenRunBody;
import org.treeplan.node.storage.DurableFiles;
import org.treeplan.protocol.run.TreeSettings;
import org.treeplan.testkit.fault.Polling;
import org.treeplan.testkit.fault.ProcessFaults;
import org.treeplan.testkit.local.TestClusters;
import org.treeplan.testkit.operator.OperatorCluster;

/** A local cluster with plans from two days ago until tomorrow, seen from one of its homes. */
final class HouseholdCluster {
  /**
   * A zone in which it is about 10:00: the date does not change during a test, and yesterday's
   * night lasts.
   */
  final ZoneId timeZone =
      ZoneId.of(
          String.format(
              Locale.ROOT,
              "Etc/GMT%+d",
              Math.floorMod(LocalTime.now(ZoneOffset.UTC).getHour() + 4, 24) - 14));

  final LocalDate today = LocalDate.now(timeZone);
  final LocalDate tomorrow = today.plusDays(1);
  final ProcessFaults faults;
  final List<ProcessEntry> replicas;
  final ProcessEntry host;
  final Path configDirectory;
  final AgentConfig agent;
  private final LocalCluster cluster;

  HouseholdCluster(Path directory, ExitCleanup cleanup) throws Exception {
    cluster =
        LocalCluster.start(
            directory.resolve("cluster"),
            new ClusterSpec(
                TestClusters.writeHomes(directory, 150),
                new DeliveryDay(today.minusDays(2), timeZone, 900),
                4,
                3,
                1,
                TreeSettings.DEFAULT_MIN_MOVERS,
                false,
                List.of()),
            cleanup);
    faults = cleanup.addResource(new ProcessFaults(cluster));
    replicas = cluster.getManifest().listProcesses(ClusterManifest.Role.LEDGER);
    host = cluster.getManifest().listProcesses(ClusterManifest.Role.HOST).get(0);
    configDirectory = Path.of(host.dataDirectory()).resolveSibling("config");
    agent = HostConfig.read(configDirectory).agents().get(0);
  }

  /** Sends a request to {@code route} below the home's path. */
  JsonNode sendRequest(String method, String route, @Nullable Object body)
      throws IOException, InterruptedException {
    return sendRequest(agent, method, route, body);
  }

  JsonNode sendRequest(AgentConfig sender, String method, String route, @Nullable Object body)
      throws IOException, InterruptedException {
    return cluster
        .getClient(host)
        .sendJson(method, "/v1/agents/" + sender.id() + "/" + route, body, JsonNode.class);
  }

  ClusterManifest getManifest() {
    return cluster.getManifest();
  }

  /** Runs the CLI with the operator's credentials and the space-separated {@code arguments}. */
  OperatorCluster.CommandResult runCommand(String arguments) {
    return OperatorCluster.runCommand(getManifest(), arguments);
  }

  /**
   * Submits one plan per id. They charge a car from 18:00, which is the default, 02:00, 19:00 and
   * 21:00.
   */
  void submitPlans(LocalDate date, int baseWatts, String... ids) throws Exception {
    sendRequest("PUT", "plans/" + date, createSubmission(date, baseWatts, ids));
  }

  /** Gives those plans to every agent of the host, which are enough to move as a group. */
  void submitPlansForHost(LocalDate date, int baseWatts, String... ids) throws Exception {
    submitForHost(date, createSubmission(date, baseWatts, ids));
  }

  /**
   * Gives every agent of the host a default plan "evening", and "night", which charges after
   * midnight.
   */
  void submitOvernightPlansForHost(LocalDate date) throws Exception {
    submitForHost(date, createSubmission(date, 400, 36, new int[] {18, 26}, "evening", "night"));
  }

  /** Like {@link #submitPlansForHost} for today, without the plan whose charge has elapsed. */
  void submitEveningPlansForHost() throws Exception {
    submitForHost(
        today, createSubmission(today, 400, 24, new int[] {18, 19, 21}, "evening", "late", "last"));
  }

  /** Submits two plans for the whole of today, of which one charges at 02:00. */
  void submitElapsedPlan() throws Exception {
    JsonNode submission =
        Json.MAPPER.valueToTree(createSubmission(tomorrow, 400, "evening", "night"));
    submission
        .get("plans")
        .forEach(
            plan ->
                ((ObjectNode) plan)
                    .put("start", today.atStartOfDay(timeZone).toInstant().toString()));
    sendRequest("PUT", "plans/" + today, submission);
  }

  private void submitForHost(LocalDate date, Map<String, Object> submission) throws Exception {
    for (AgentConfig other : HostConfig.read(configDirectory).agents()) {
      cluster
          .getClient(host)
          .sendRequest("PUT", "/v1/agents/" + other.id() + "/plans/" + date, submission);
    }
  }

  private Map<String, Object> createSubmission(LocalDate date, int baseWatts, String... ids) {
    return createSubmission(date, baseWatts, 24, new int[] {18, 2, 19, 21}, ids);
  }

  private Map<String, Object> createSubmission(
      LocalDate date, int baseWatts, int hourCount, int[] startHours, String... ids) {
    // Plans for today omit the slots in which the imported ones have been followed.
    // Only a single plan replaces the current slot, which may end while a whole host submits.
    int firstSlot =
        date.equals(today)
            ? LocalTime.now(timeZone).toSecondOfDay() / 900 + (ids.length > 1 ? 1 : 0)
            : 0;
    int stepsPerHour = date.equals(today) ? 4 : 1;
    int minuteCount = 60 * hourCount - 15 * firstSlot;
    var plans = new ArrayList<Map<String, Object>>();
    for (int index = 0; index < ids.length; index++) {
      int[] watts = new int[stepsPerHour * hourCount];
      Arrays.fill(watts, baseWatts);
      Arrays.fill(
          watts,
          stepsPerHour * startHours[index],
          stepsPerHour * (startHours[index] + 3),
          baseWatts + 7400);
      plans.add(
          Map.of(
              "id",
              ids[index],
              "cost",
              0.25 * index,
              "start",
              date.atStartOfDay(timeZone).plusMinutes(15L * firstSlot).toOffsetDateTime(),
              "duration",
              minuteCount == 24 * 60 ? "P1D" : "PT" + minuteCount + "M",
              "unit",
              "W",
              "values",
              Arrays.copyOfRange(watts, firstSlot, watts.length),
              "payload",
              hourCount > 24
                  ? Map.of(
                      "P_deferrable0",
                      Arrays.stream(watts)
                          .skip(firstSlot)
                          .map(value -> value - baseWatts)
                          .toArray())
                  : Map.of()));
    }
    return Map.of("plans", plans);
  }

  /** Rest days are random, so the home may have any plan after this run. */
  void runUntilFinal(LocalDate date) throws Exception {
    var request = new OpenRunBody();
    request.burdenWeight = 0.1;
    waitUntilFinal(openRun(date, request));
  }

  /**
   * Completes a price run in which only the three hours from {@code startHour} cost nothing, and
   * returns its id. It has no rest days, which an amendment would otherwise inherit.
   */
  String runWithFreeHours(LocalDate date, int startHour) throws Exception {
    double[] prices = new double[96];
    Arrays.fill(prices, 1);
    Arrays.fill(prices, 4 * startHour, 4 * (startHour + 3), 0);
    String id =
        openRun(
            date,
            Json.MAPPER.convertValue(
                Map.of("cost", "price", "prices", prices, "burden_weight", 0), OpenRunBody.class));
    waitUntilFinal(id);
    return id;
  }

  /** Submits one plan of quarter-hour {@code watts}, all of which belong to one device. */
  void submitDevicePlan(LocalDate date, int[] watts) throws Exception {
    submitDevicePlan(date, "", watts);
  }

  void submitDevicePlan(LocalDate date, String query, int[] watts) throws Exception {
    sendRequest(
        "PUT",
        "plans/" + date + query,
        Map.of(
            "start",
            date.atStartOfDay(timeZone).toOffsetDateTime(),
            "duration",
            "PT" + watts.length / 4 + "H",
            "unit",
            "W",
            "values",
            watts,
            "payload",
            Map.of("P_deferrable0", watts)));
  }

  /** Restarts the host with an empty data directory and without its plan files. */
  void replaceHostDisk() throws Exception {
    faults.killProcesses(List.of(host));
    DurableFiles.deleteRecursively(Path.of(host.dataDirectory()));
    faults.restartWithoutPlans(host);
  }

  /** Opens a run with the options in {@code request}, and returns its id. */
  String openRun(LocalDate date, OpenRunBody request) throws Exception {
    request.date = date;
    request.startAt = OffsetDateTime.now(timeZone).plusMinutes(2);
    request.cutoff = request.startAt.plusMinutes(2);
    request.finalize = OpenRunBody.Finalization.CONVERGED;
    request.maxIterations = 20;
    return new RunClient(cluster.getLedgerClient()).openRun(request);
  }

  void waitUntilFinal(String id) throws Exception {
    var runs = new RunClient(cluster.getLedgerClient());
    Polling.waitUntil("run " + id + " is final", () -> runs.getRun(id).isFinal());
  }
}
