package org.treeplan.testkit.benchmark;

import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.treeplan.cli.client.ApiClient;
import org.treeplan.cli.client.DeliveryClient;
import org.treeplan.cli.local.ConcurrentCalls;
import org.treeplan.node.hostapi.HostSelections.AgentEntry;
import org.treeplan.node.ledgerapi.DeliveryView;
import org.treeplan.protocol.member.MeterReadings;
import org.treeplan.testkit.fleet.FleetCluster;

/**
 * Times the delivery runs of one past day, and checks each against the plan files and the readings.
 * A tenth of the homes ignore their instructions, a twentieth report nothing, and a tenth have
 * gaps. The first run has the standard faults. Before the second, the offline homes return, and
 * others send their readings late, again or corrected.
 */
final class DeliveryMeasurement {
  private static final int THREAD_COUNT = 32;
  private static final int MAX_NOISE_WATTS = 150;

  private final FleetCluster cluster;
  private final DeliveryClient ledger;
  private final Workload workload;
  private final LocalDate date;
  private final Random random;
  private final Map<String, int[]> countedWattsById;
  private final Map<String, MeterReadings> readingsById = new HashMap<>();
  private Optional<Instant> rolesKnownAt = Optional.empty();

  /** {@code selections} are those of the result, and agree with {@code workload}. */
  DeliveryMeasurement(
      FleetCluster cluster,
      Workload workload,
      LocalDate date,
      List<AgentEntry> selections,
      long seed) {
    this.cluster = cluster;
    this.workload = workload;
    this.date = date;
    ledger = new DeliveryClient(cluster.getLedgerClient());
    random = new Random(seed);
    countedWattsById =
        selections.stream().collect(Collectors.toMap(AgentEntry::agentId, AgentEntry::watts));
  }

  Map<String, Double> measureRuns(StandardFaults faults) throws IOException, InterruptedException {
    List<String> ids = new ArrayList<>(workload.listAgentIds());
    Collections.shuffle(ids, random);
    int share = ids.size() / 20;
    Set<String> ignoringIds = Set.copyOf(ids.subList(ids.size() - 2 * share, ids.size()));
    Function<String, MeterReadings> draw = id -> drawReadings(id, ignoringIds.contains(id));
    Map<String, Double> figures = new LinkedHashMap<>();
    Instant start = Instant.now();
    submitReadings(ids.subList(share, ids.size()), draw);
    figures.put("submit_s", Duration.between(start, Instant.now()).toMillis() / 1e3);

    faults.injectInitialFaults();
    start = Instant.now();
    ledger.collectReadings(date, run -> injectFaults(faults, run.leadingAgentIds()));
    figures.putAll(FleetScenarios.describeInterval(cluster, start, "delivery_s"));
    faults.clearFaults();
    verifySum(faults.getOfflineAgentIds(), "", figures);

    submitReadings(ids.subList(0, share / 2), draw);
    submitReadings(
        ids.subList(share, 2 * share), id -> Objects.requireNonNull(readingsById.get(id)));
    submitReadings(ids.subList(2 * share, 3 * share), draw);
    start = Instant.now();
    ledger.collectReadings(date, run -> {});
    figures.put("second_delivery_s", Duration.between(start, Instant.now()).toMillis() / 1e3);
    verifySum(Set.of(), "second_", figures);
    return figures;
  }

  private void injectFaults(StandardFaults faults, List<String> leadingIds) {
    if (leadingIds.size() > 1) {
      rolesKnownAt = rolesKnownAt.or(() -> Optional.of(Instant.now()));
      faults.injectDueFaults(
          leadingIds.get(0), leadingIds.subList(1, leadingIds.size()), rolesKnownAt.orElseThrow());
    }
  }

  private MeterReadings drawReadings(String id, boolean ignoresInstruction) {
    int[] watts = (ignoresInstruction ? workload.getWatts(id)[0] : getCountedWatts(id)).clone();
    Arrays.setAll(
        watts, slot -> watts[slot] + random.nextInt(-MAX_NOISE_WATTS, MAX_NOISE_WATTS + 1));
    if (random.nextInt(10) == 0) {
      int firstSlot = random.nextInt(watts.length);
      Arrays.fill(
          watts,
          firstSlot,
          Math.min(watts.length, firstSlot + random.nextInt(1, 25)),
          MeterReadings.GAP);
    }
    return new MeterReadings(watts);
  }

  private void submitReadings(List<String> ids, Function<String, MeterReadings> createReadings) {
    ids.forEach(id -> readingsById.put(id, createReadings.apply(id)));
    ConcurrentCalls.mapItems(
        ids,
        THREAD_COUNT,
        id ->
            cluster
                .getHomeClient(id)
                .sendRequest(
                    "PUT",
                    "/v1/agents/" + ApiClient.encodeSegment(id) + "/meter/" + date,
                    Map.of(
                        "start",
                        date + "T00:00:00Z",
                        "duration",
                        "P1D",
                        "unit",
                        "W",
                        "values",
                        Objects.requireNonNull(readingsById.get(id)).listValues())));
  }

  /** Throws unless the ledger has the exact sum of the homes that it names as metered. */
  private void verifySum(Set<String> offlineIds, String prefix, Map<String, Double> figures)
      throws IOException, InterruptedException {
    DeliveryView day = ledger.listDays(date, date, null).get(0);
    Set<String> unmeteredIds = Set.copyOf(ledger.listUnmeteredHomes(date));
    long[] expected = new long[day.slots().size()];
    long gapCount = 0;
    for (String id : workload.listAgentIds()) {
      MeterReadings readings =
          unmeteredIds.contains(id)
              ? MeterReadings.createEmpty(expected.length)
              : Objects.requireNonNull(readingsById.get(id), id + " is metered without readings");
      int[] watts = readings.fillGaps(getCountedWatts(id));
      Arrays.setAll(expected, slot -> expected[slot] + watts[slot]);
      gapCount += readings.isEmpty() ? 0 : readings.countGaps();
    }
    long[] actual =
        day.slots().stream()
            .mapToLong(slot -> Objects.requireNonNullElse(slot.actualWatts(), 0L))
            .toArray();
    int meteredCount = day.homeCount() - unmeteredIds.size();
    if (!Arrays.equals(actual, expected)
        || day.gapSlotCount() != gapCount
        || day.meteredHomeCount() != meteredCount) {
      throw new IllegalStateException(
          "run %s has %s homes, %s gaps and the load %s, expected %s, %s and %s"
              .formatted(
                  day.deliveryRun(),
                  day.meteredHomeCount(),
                  day.gapSlotCount(),
                  Arrays.toString(actual),
                  meteredCount,
                  gapCount,
                  Arrays.toString(expected)));
    }
    figures.put(prefix + "metered_homes", (double) meteredCount);
    figures.put(
        prefix + "missed_online_homes",
        (double)
            unmeteredIds.stream()
                .filter(id -> readingsById.containsKey(id) && !offlineIds.contains(id))
                .count());
  }

  private int[] getCountedWatts(String id) {
    return Objects.requireNonNull(countedWattsById.get(id));
  }
}
