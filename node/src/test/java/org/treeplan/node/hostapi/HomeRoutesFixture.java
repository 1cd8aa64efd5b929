package org.treeplan.node.hostapi;

import static org.assertj.core.api.Assertions.assertThat;
import static org.treeplan.node.hostapi.PlanBuilder.BASE_WATTS;
import static org.treeplan.node.hostapi.PlanBuilder.DEVICE;
import static org.treeplan.protocol.message.Command.StoreBackups.DEVICES;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.ToIntFunction;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;
import org.treeplan.core.calendar.DeliveryDay;
import org.treeplan.node.config.AgentConfig;
import org.treeplan.node.config.ClusterConfig;
import org.treeplan.node.config.Endpoint;
import org.treeplan.node.config.HostConfig;
import org.treeplan.node.devices.DeviceStore;
import org.treeplan.node.http.Json;
import org.treeplan.node.http.TestServer;
import org.treeplan.node.plans.MeterStore;
import org.treeplan.node.plans.PlanStore;
import org.treeplan.node.plans.RoundFiles;
import org.treeplan.node.storage.DurableFiles;
import org.treeplan.protocol.host.RoundStore;

/**
 * One home's routes, with real stores and scripted rounds. Hours count from the start of {@link
 * #TODAY}, except in a plan, where they count from the start of its day.
 */
abstract class HomeRoutesFixture {
  static final ZoneId ZONE = ZoneId.of("Europe/Amsterdam");
  static final DeliveryDay TODAY = new DeliveryDay(LocalDate.parse("2027-02-02"), ZONE, 900);
  static final DeliveryDay TOMORROW = new DeliveryDay(TODAY.date().plusDays(1), ZONE, 900);
  static final AgentConfig AGENT =
      new AgentConfig("a", 0, new byte[32], "a-token", 100_000, 32, false);
  static final int CAR_WATTS = 4000;

  final HostApiTest.ScriptedHost host = new HostApiTest.ScriptedHost();
  private final NavigableMap<LocalDate, TestRounds> ledgers = new TreeMap<>();
  private final RestartableApi routes = new RestartableApi();
  final TestRounds ledger = getLedger(TODAY.date());
  final TestRounds nextLedger = getLedger(TOMORROW.date());
  private byte[] deviceBackup = {};
  @TempDir Path directory;
  AgentConfig hostedAgent = AGENT;
  Instant now;
  volatile Duration localClockError = Duration.ZERO;
  PlanStore store;
  RoundFiles rounds;
  HomePlans homePlans;
  TestServer server;
  HostApi api;

  @BeforeEach
  void startServer() throws IOException {
    setHour(-10);
    startHost();
    server = new TestServer(routes);
  }

  @AfterEach
  void stopServer() {
    server.close();
    rounds.close();
  }

  void restartHost() throws IOException {
    rounds.close();
    startHost();
  }

  private void startHost() throws IOException {
    Endpoint unused = Endpoint.createLoopback(1);
    var cluster =
        new ClusterConfig(List.of(new ClusterConfig.Replica(unused, unused, unused)), ZONE, 900);
    var config =
        new HostConfig(1, 0, "home", cluster, null, unused, "host-token", List.of(hostedAgent));
    store = new PlanStore(directory.resolve("plans"));
    rounds =
        new RoundFiles(
            directory.resolve("rounds"),
            () -> Instant.now().plus(host.ledgerClockOffset).plus(localClockError));
    homePlans =
        new HomePlans(
            config,
            store,
            rounds,
            new DeviceStore(directory.resolve("devices"), ZONE),
            new MeterStore(directory.resolve("meter"), store));
    api =
        new HostApi(
            config,
            host,
            homePlans,
            new SignInRoute("", directory),
            new PrivacyFloors(directory, (agent, floor) -> {}));
    routes.setApi(api);
  }

  final TestRounds getLedger(LocalDate date) {
    return ledgers.computeIfAbsent(
        date, unused -> new TestRounds(AGENT, new DeliveryDay(date, ZONE, 900), this));
  }

  /** Sets the clock to one minute after {@code hour}. */
  void setHour(double hour) {
    setTime(TODAY.getStart().plusSeconds(Math.round(3600 * hour) + 60));
  }

  void setTime(Instant time) {
    now = time;
    host.ledgerClockOffset = Duration.between(Instant.now(), now);
  }

  /** Completes a run for today that counts the candidate {@code planIndex}. */
  void commitPlan(int planIndex) {
    ledger.openRun().countPlan(planIndex).finishRun();
  }

  void commitNextPlan(int planIndex) {
    nextLedger.openRun().countPlan(planIndex).finishRun();
  }

  void storeBackups() {
    store.listDates().forEach(date -> getLedger(LocalDate.parse(date)));
    ledgers.values().forEach(TestRounds::storeBackup);
  }

  void storeDeviceBackup() {
    deviceBackup = rounds.exportHomeState(AGENT.number(), DEVICES, Optional.empty());
  }

  void restoreHomeStates(List<TestRounds> sources) {
    List<RoundStore.HomeState> states =
        Stream.concat(
                sources.stream().map(TestRounds::getHomeState),
                Stream.of(new RoundStore.HomeState(DEVICES, deviceBackup)))
            .filter(state -> state.content().length > 0)
            .toList();
    assertThat(rounds.restoreHomeStates(AGENT.number(), states).join()).isEmpty();
  }

  /** Does what a process does when it first reaches the ledger, for the newest date first. */
  void readBackups() {
    List<TestRounds> sources = List.copyOf(ledgers.descendingMap().values());
    sources.forEach(TestRounds::restoreCountedPlan);
    restoreHomeStates(sources);
    host.hasQuorum = true;
    storeBackups();
  }

  /** Starts a disconnected process on an empty disk. */
  void loseDisk() throws IOException {
    replaceDisk(Files.createTempDirectory(directory, "empty"));
  }

  Path copyDisk() throws IOException {
    rounds.close();
    Path copy = Files.createTempDirectory(directory, "copy");
    copyStores(directory, copy);
    return copy;
  }

  /** Starts a disconnected process on a copy of {@code disk}. */
  void replaceDisk(Path disk) throws IOException {
    rounds.close();
    DurableFiles.deleteRecursively(directory.resolve("plans"));
    DurableFiles.deleteRecursively(directory.resolve("rounds"));
    DurableFiles.deleteRecursively(directory.resolve("devices"));
    copyStores(disk, directory);
    host.hasQuorum = false;
    startHost();
  }

  private static void copyStores(Path source, Path target) throws IOException {
    for (String name : List.of("plans", "rounds", "devices")) {
      if (Files.exists(source.resolve(name))) {
        try (Stream<Path> files = Files.walk(source.resolve(name))) {
          for (Path file : files.toList()) {
            Files.copy(file, target.resolve(source.relativize(file).toString()));
          }
        }
      }
    }
  }

  static PlanBuilder planToday(double startHour, double endHour) {
    return new PlanBuilder(TODAY, startHour, endHour);
  }

  static PlanBuilder planTomorrow() {
    return new PlanBuilder(TOMORROW, 0, 24);
  }

  /** Returns a plan until the next noon that charges for an hour from each of {@code hours}. */
  static PlanBuilder planCharge(DeliveryDay day, double startHour, String name, double... hours) {
    var plan = new PlanBuilder(day, startHour, 36).addLoad(name, 0, 0, 0);
    Arrays.stream(hours).forEach(hour -> plan.addLoad(name, hour, hour + 1, CAR_WATTS));
    return plan;
  }

  /** Returns one whole plan per element of {@code chargingHours}. */
  static PlanBuilder[] planCharges(DeliveryDay day, String name, int... chargingHours) {
    return Arrays.stream(chargingHours)
        .mapToObj(hour -> planCharge(day, 0, name, hour))
        .toArray(PlanBuilder[]::new);
  }

  /** Submits {@link #planCharges}, each with the previous day's car in {@code fixedHour}. */
  JsonNode putPlans(DeliveryDay day, int fixedHour, int... chargingHours) throws IOException {
    return putPlans(day, "", fixedHour, chargingHours);
  }

  JsonNode putPlans(DeliveryDay day, String query, int fixedHour, int... chargingHours)
      throws IOException {
    PlanBuilder[] plans = planCharges(day, DEVICE, chargingHours);
    Arrays.stream(plans).forEach(plan -> plan.addPower(fixedHour, fixedHour + 1, CAR_WATTS));
    return submitPlans(200, day, query, plans);
  }

  /** Returns the receipt or the problem. */
  JsonNode submitPlans(int expectedStatus, DeliveryDay day, String query, PlanBuilder... plans)
      throws IOException {
    return HostApiTest.parseResponse(
        server.sendRequest(
            "PUT", "/v1/agents/a/plans/" + day.date() + query, "a-token", formatPlans(plans)),
        expectedStatus);
  }

  static String formatPlans(PlanBuilder... plans) {
    return Json.format(Map.of("plans", Arrays.stream(plans).map(PlanBuilder::toSchedule).toList()));
  }

  /** Expects 409, and returns its cause. */
  String submitRefused(DeliveryDay day, String query, PlanBuilder... plans) throws IOException {
    return submitPlans(409, day, query, plans).get("detail").asText();
  }

  void setOptOut(DeliveryDay day, boolean isOptedOut) throws IOException {
    sendRequest(isOptedOut ? "PUT" : "DELETE", "opt-out/" + day.date(), "");
  }

  int fetchStatus(String method, String route, String body) {
    return server.sendRequest(method, "/v1/agents/a/" + route, "a-token", body).statusCode();
  }

  JsonNode sendRequest(String method, String route, String body) throws IOException {
    return HostApiTest.parseResponse(
        server.sendRequest(method, "/v1/agents/a/" + route, "a-token", body), 200);
  }

  JsonNode getInstruction(DeliveryDay day) throws IOException {
    return sendRequest("GET", "instruction/" + day.date(), "");
  }

  String getSource(DeliveryDay day) throws IOException {
    return getInstruction(day).get("source").asText();
  }

  JsonNode fetchSlots(DeliveryDay day) throws IOException {
    return sendRequest("GET", "schedule?date=" + day.date(), "").get("slots");
  }

  /**
   * Checks that both days have the base load and, in just these hours, the car with its setpoint.
   */
  void assertChargingHours(Integer... expectedHours) throws IOException {
    assertPowerHours(expectedHours);
    assertHours(slot -> slot.at("/setpoints/" + DEVICE).asInt(), expectedHours);
  }

  /** Like {@link #assertChargingHours}, without the setpoint. */
  void assertPowerHours(Integer... expectedHours) throws IOException {
    assertHours(
        slot -> slot.get("watts").asInt() + slot.at("/setpoints/P_batt").asInt() - BASE_WATTS,
        expectedHours);
  }

  void assertHours(ToIntFunction<JsonNode> getCarWatts, Integer... expectedHours)
      throws IOException {
    var expected = new TreeMap<Double, Integer>();
    for (int slot = 0; slot < 4 * expectedHours.length; slot++) {
      expected.put(expectedHours[slot / 4] + slot % 4 / 4.0, CAR_WATTS);
    }
    var actual = new TreeMap<Double, Integer>();
    listSlots().stream()
        .filter(slot -> getCarWatts.applyAsInt(slot) != 0)
        .forEach(slot -> actual.put(getHour(slot, "start"), getCarWatts.applyAsInt(slot)));
    assertThat(actual).isEqualTo(expected);
  }

  /** Returns the schedule of both days. */
  List<JsonNode> listSlots() throws IOException {
    var slots = new ArrayList<JsonNode>();
    fetchSlots(TODAY).forEach(slots::add);
    fetchSlots(TOMORROW).forEach(slots::add);
    return slots;
  }

  /** Returns the hours in which the car is yet to charge. */
  List<Integer> listScheduledHours() throws IOException {
    return sendRequest("GET", "schedule", "")
        .get("slots")
        .valueStream()
        .filter(slot -> slot.get("watts").asInt() > CAR_WATTS)
        .map(slot -> (int) getHour(slot, "start"))
        .distinct()
        .toList();
  }

  static double getHour(JsonNode slot, String field) {
    return Duration.between(TODAY.getStart(), Instant.parse(slot.get(field).asText())).toSeconds()
        / 3600.0;
  }
}
