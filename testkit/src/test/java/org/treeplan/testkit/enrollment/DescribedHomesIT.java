package org.treeplan.testkit.enrollment;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.ZonedDateTime;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.treeplan.cli.client.RunClient;
import org.treeplan.cli.local.ConcurrentCalls;
import org.treeplan.node.config.AgentConfig;
import org.treeplan.node.devices.Appliance;
import org.treeplan.node.devices.Car;
import org.treeplan.node.devices.Dispatch;
import org.treeplan.node.hostapi.DeviceControl;
import org.treeplan.node.hostapi.InstructionReader.InstructionView;
import org.treeplan.node.ledgerapi.OpenRunBody;
import org.treeplan.node.process.HostRuntime;
import org.treeplan.node.transport.EventLoopScheduler;

/**
 * Enrolled homes that are described once take part on consecutive days, across the next clock
 * change. They run in this process and follow the clock of a replica process, which restarts a day
 * later for each run, as do a third of the homes. {@code -Dtreeplan.homeCount=200
 * -Dtreeplan.dayCount=7} is the full size.
 */
@Timeout(1800)
class DescribedHomesIT {
  private static final ZoneId ZONE = ZoneId.of("Europe/Amsterdam");
  private static final int HOME_COUNT = Integer.getInteger("treeplan.homeCount", 64);
  private static final int DAY_COUNT = Integer.getInteger("treeplan.dayCount", 2);
  private static final int MIN_WATTS = 1400;

  private interface HomeAction {
    void applyTo(int home) throws IOException, InterruptedException;
  }

  private final EventLoopScheduler thread = new EventLoopScheduler();
  private final Map<Integer, HostRuntime> hosts = new ConcurrentHashMap<>();
  @TempDir private Path root;
  private TestDeployment deployment;

  @AfterEach
  void stopProcesses() throws IOException {
    hosts.values().forEach(HostRuntime::stop);
    thread.close();
    deployment.close();
  }

  @Test
  void everyCarGetsItsEnergyAndEveryTotalIsExact() throws Exception {
    Instant transition =
        ZONE.getRules()
            .nextTransition(ZonedDateTime.now(ZONE).plusDays(DAY_COUNT + 2L).toInstant())
            .getInstant();
    LocalDate first = LocalDate.ofInstant(transition, ZONE).minusDays(DAY_COUNT / 2);
    List<LocalDate> dates = first.datesUntil(first.plusDays(DAY_COUNT)).toList();
    deployment = new TestDeployment(root);
    deployment.setWallClock(getRunTime(first).toInstant());
    var runs = new RunClient(deployment.startSingleReplica(ZONE));
    forEachHome(this::enrollHome);

    for (LocalDate date : dates) {
      if (date.isAfter(first)) {
        restartAt(getRunTime(date).toInstant(), date.getDayOfYear() % 3);
      }
      completeRun(runs, date);
    }

    restartAt(getRunTime(first.plusDays(DAY_COUNT + 2L)).toInstant(), -1);
    forEachHome(home -> checkDevices(home, dates));
  }

  private void enrollHome(int home) throws IOException, InterruptedException {
    String token = deployment.runAsOperator("enroll invite home-%s --daily-kwh 20".formatted(home));
    deployment.runCommand(
        0,
        "enroll join --config ~/home-%s/config --token %s --power-limit-watts 17250"
            .formatted(home, token));
    startHost(home);
    deployment.waitUntil(() -> hosts.get(home).getQueries().hasReadBackups());
    DeviceControl devices = hosts.get(home).getApi().getDeviceControl();
    devices.putDevice(getAgent(home), "car", createCar(home));
    devices.putDevice(
        getAgent(home),
        "boiler",
        new Appliance(2000, Duration.ofHours(2), LocalTime.of(10, 0), LocalTime.of(22, 0), null));
  }

  private void startHost(int home) throws IOException {
    Path directory = root.resolve("home-" + home);
    hosts.put(
        home,
        HostRuntime.start(
            directory.resolve("config"),
            directory.resolve("data"),
            thread.shareThread(),
            (agents, store) -> {}));
  }

  /** Restarts the replica, and the homes whose index leaves {@code remainder} modulo 3. */
  private void restartAt(Instant now, int remainder) throws IOException {
    deployment.killProcess("ledger-0");
    deployment.setWallClock(now.plusSeconds(2));
    deployment.startProcess("ledger", "ledger-0");
    forEachHome(
        home -> {
          if (home % 3 == remainder) {
            hosts.get(home).stop();
            startHost(home);
          }
        });
    forEachHome(
        home -> {
          HostRuntime host = hosts.get(home);
          deployment.waitUntil(
              () ->
                  host.getQueries().hasReadBackups()
                      && host.getQueries().getLedgerTimeMillis().orElse(0) >= now.toEpochMilli());
          // A host process does this every second.
          host.getApi().checkTime();
        });
  }

  private void completeRun(RunClient runs, LocalDate date) throws Exception {
    var request = new OpenRunBody();
    request.date = date;
    request.startAt = getRunTime(date).plusHours(1).toOffsetDateTime();
    request.cutoff = request.startAt.plusMinutes(10);
    request.finalize = OpenRunBody.Finalization.CONVERGED;
    request.maxIterations = 10;
    String id = runs.openRun(request);
    deployment.waitUntil(() -> runs.getRun(id).isFinal());
    long[] totalWatts = runs.getLatestRound(id).totalWatts();

    long[] sums = new long[totalWatts.length];
    for (int home = 0; home < HOME_COUNT; home++) {
      int index = home;
      deployment.waitUntil(() -> readInstruction(index, date).isFinal());
      InstructionView instruction = readInstruction(home, date);
      assertThat(instruction.source()).as("home %s on %s", home, date).isEqualTo("selection");
      Arrays.setAll(sums, slot -> sums[slot] + instruction.plan().values()[slot]);
    }
    assertThat(sums).as("the instructions of %s", date).isEqualTo(totalWatts);
    assertThat(runs.getLatestRound(id).peakWatts()).isLessThan(runs.getRound(id, 0).peakWatts());
  }

  /** Reads the record of the elapsed days. */
  private void checkDevices(int home, List<LocalDate> dates) {
    Car car = createCar(home);
    Car.WeeklySession session = car.sessions().get(0);
    for (LocalDate date : dates) {
      List<Dispatch> charges = listDispatches(home, date, "P_deferrable0");
      long expected = Math.round(session.energyKwh() * 60_000);
      Instant arrival = date.atTime(session.from()).atZone(ZONE).toInstant();
      Instant departure = date.plusDays(1).atTime(session.until()).atZone(ZONE).toInstant();
      assertThat(Dispatch.sumWattMinutes(charges, arrival, departure))
          .as("the car of home %s on %s", home, date)
          .isBetween(expected, expected + car.maxPowerWatts())
          .isEqualTo(
              Dispatch.sumWattMinutes(
                  charges,
                  getRunTime(date.plusDays(1)).toInstant(),
                  getRunTime(date.plusDays(2)).toInstant()));
      assertThat(charges)
          .allMatch(charge -> charge.watts() >= MIN_WATTS && charge.watts() <= car.maxPowerWatts());
      List<Dispatch> heating = listDispatches(home, date, "P_deferrable1");
      assertThat(heating).allMatch(run -> run.watts() == 2000);
      assertThat(
              Dispatch.sumWattMinutes(
                  heating,
                  date.atTime(10, 0).atZone(ZONE).toInstant(),
                  date.atTime(22, 0).atZone(ZONE).toInstant()))
          .isEqualTo(2000 * 120);
    }
  }

  private List<Dispatch> listDispatches(int home, LocalDate date, String name) {
    return hosts
        .get(home)
        .getApi()
        .getInstructions()
        .listSlots(getAgent(home), date.atStartOfDay(ZONE))
        .stream()
        .map(
            slot ->
                new Dispatch(
                    slot.start(), slot.end(), slot.setpoints().getOrDefault(name, 0).intValue()))
        .filter(dispatch -> dispatch.watts() != 0)
        .toList();
  }

  private InstructionView readInstruction(int home, LocalDate date) {
    return hosts
        .get(home)
        .getApi()
        .getInstructions()
        .findInstruction(getAgent(home), date)
        .orElseThrow();
  }

  private AgentConfig getAgent(int home) {
    return hosts.get(home).getConfig().agents().get(0);
  }

  private static Car createCar(int home) {
    var random = new SplittableRandom(home);
    var session =
        new Car.WeeklySession(
            null,
            LocalTime.of(17, 0).plusMinutes(random.nextInt(180)),
            LocalTime.of(6, 0).plusMinutes(random.nextInt(150)),
            (double) random.nextInt(5, 30));
    return new Car(List.of(3700, 7400, 11_000).get(home % 3), MIN_WATTS, List.of(session));
  }

  private static ZonedDateTime getRunTime(LocalDate date) {
    return date.minusDays(1).atTime(14, 0).atZone(ZONE);
  }

  private static void forEachHome(HomeAction action) {
    ConcurrentCalls.mapItems(
        IntStream.range(0, HOME_COUNT).boxed().toList(),
        4,
        home -> {
          action.applyTo(home);
          return home;
        });
  }
}
