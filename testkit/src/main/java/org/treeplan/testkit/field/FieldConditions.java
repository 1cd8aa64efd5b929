package org.treeplan.testkit.field;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.treeplan.core.plan.PlanSet;
import org.treeplan.testkit.simulation.device.DeviceFault;
import org.treeplan.testkit.simulation.device.DeviceFault.Defect;
import org.treeplan.testkit.simulation.device.DeviceFault.Output;

/**
 * One seeded afternoon of real homes, as the package comment defines it. It is only a schedule, so
 * the simulator and the fleet can both follow it. Times are in seconds from the run's start.
 *
 * @param gatewayKillSeconds when a gateway is killed
 * @param revisesUntilCutoff whether some homes go on revising until the cutoff
 */
public record FieldConditions(
    List<Home> homes,
    Optional<Outage> outage,
    double gatewayKillSeconds,
    List<DeviceFault> deviceFaults,
    boolean revisesUntilCutoff) {
  public static final double LEAD_SECONDS = 60;
  public static final double WINDOW_SECONDS = 300;

  /** The default gate closure of a manual run. */
  static final double GATE_SECONDS = 120;

  static final int ROUND_TRIP_MILLIS = 40;
  static final int JITTER_MILLIS = 20;

  private static final double QUIET_SECONDS = 120;
  private static final double LARGEST_SITE_SHARE = 0.002;
  private static final int FAULTY_MEMBER_COUNT = 9;
  private static final double MAX_FAILURE_SECONDS = 8;

  /** An interval in which homes are down. */
  public record Outage(double startSeconds, double endSeconds) {
    boolean contains(double seconds) {
      return seconds >= startSeconds && seconds < endSeconds;
    }
  }

  /**
   * What happens to one home.
   *
   * @param delaySeconds 0 unless the home is always slow
   * @param declarationFactor its declared energy divided by that of its default plan
   * @param draftSeconds when it submits plans that it later revises, in ascending order
   * @param submitSeconds when it submits its final plans
   * @param offlineSeconds when it goes offline for good
   * @param failures the intervals in which a home that fails repeatedly is down
   */
  public record Home(
      double delaySeconds,
      double declarationFactor,
      List<Double> draftSeconds,
      double submitSeconds,
      OptionalDouble offlineSeconds,
      boolean isInOutage,
      List<Outage> failures) {
    public long declareWattHours(PlanSet plans) {
      return Math.round(
          declarationFactor * 24 * Arrays.stream(getDefaultWatts(plans)).average().orElseThrow());
    }

    /** Turns the final plans into a draft, which the home revises at {@code seconds}. */
    Home addRevision(double seconds) {
      List<Double> times =
          Stream.concat(draftSeconds.stream(), Stream.of(submitSeconds, seconds)).sorted().toList();
      return new Home(
          delaySeconds,
          declarationFactor,
          times.subList(0, times.size() - 1),
          times.get(times.size() - 1),
          offlineSeconds,
          isInOutage,
          failures);
    }

    private Home withFailures(List<Outage> intervals) {
      return new Home(
          delaySeconds,
          declarationFactor,
          draftSeconds,
          submitSeconds,
          offlineSeconds,
          isInOutage,
          intervals);
    }
  }

  public static FieldConditions draw(long seed, List<PlanSet> plans) {
    SplittableRandom random = new SplittableRandom(seed).split();
    double slowShare = random.nextDouble(0.05, 0.25);
    Set<Integer> slowSites = findLargestSites(plans, random.nextBoolean() ? LARGEST_SITE_SHARE : 0);
    double lateShare = 0.0002 * Math.pow(500, random.nextDouble());
    double lateSeconds = random.nextDouble(10, WINDOW_SECONDS - QUIET_SECONDS);
    double commonFactor = random.nextDouble(0.9, 1.1);
    double outageShare = random.nextBoolean() ? random.nextDouble(0.1, 1.05) : 0;
    double outageStart = random.nextDouble(-20, 20);
    Outage outage =
        new Outage(
            outageStart,
            random.nextDouble(Math.max(0, outageStart) + 3, WINDOW_SECONDS - QUIET_SECONDS));

    List<Home> homes = new ArrayList<>();
    for (int agent = 0; agent < plans.size(); agent++) {
      double first =
          random.nextDouble() < lateShare
              ? random.nextDouble(lateSeconds)
              : random.nextDouble(-LEAD_SECONDS, 0);
      double revisionDraw = first < 0 ? random.nextDouble() : 1;
      boolean revises = revisionDraw < 0.22;
      double offlineDraw = random.nextDouble();
      homes.add(
          new Home(
              slowSites.contains(agent) || random.nextDouble() < slowShare
                  ? random.nextDouble(0.5, 6)
                  : 0,
              commonFactor * random.nextDouble(0.8, 1.2),
              revises ? List.of(first) : List.of(),
              !revises
                  ? first
                  : revisionDraw < 0.02
                      ? random.nextDouble(lateSeconds)
                      : random.nextDouble(first, 0),
              offlineDraw >= 0.02
                  ? OptionalDouble.empty()
                  : OptionalDouble.of(
                      offlineDraw < 0.01 ? -LEAD_SECONDS : random.nextDouble(7, 15)),
              random.nextDouble() < outageShare,
              List.of()));
    }
    boolean revisesUntilCutoff = addLateRevisions(new SplittableRandom(~seed).split(), homes);
    return new FieldConditions(
        homes,
        outageShare > 0 ? Optional.of(outage) : Optional.empty(),
        random.nextDouble(7, 20),
        drawDeviceFaults(random),
        revisesUntilCutoff);
  }

  /** Adds homes that fail again and again, and a stream of revisions by the others. */
  FieldConditions withRepeatedFailures(long seed) {
    SplittableRandom random = new SplittableRandom(seed).split().split();
    double failingShare = random.nextDouble(0.05, 0.25);
    double revisingShare = random.nextDouble(0.02, 0.3);
    double maxUpSeconds = random.nextDouble(10, 60);
    double lastRevisionSeconds = random.nextDouble(GATE_SECONDS, WINDOW_SECONDS - 60);
    List<Home> changed = new ArrayList<>();
    for (Home home : homes) {
      double draw = random.nextDouble();
      if (draw < failingShare && home.offlineSeconds().isEmpty()) {
        changed.add(home.withFailures(drawFailures(random, maxUpSeconds)));
      } else if (draw < failingShare + revisingShare) {
        changed.add(home.addRevision(random.nextDouble(lastRevisionSeconds)));
      } else {
        changed.add(home);
      }
    }
    return new FieldConditions(
        changed, outage, gatewayKillSeconds, deviceFaults, revisesUntilCutoff);
  }

  /** Has nine homes in ten revise their plans between the start and gate closure. */
  FieldConditions withMassRevision(long seed) {
    SplittableRandom random = new SplittableRandom(~seed).split().split();
    List<Home> changed = new ArrayList<>();
    for (Home home : homes) {
      changed.add(
          random.nextDouble() < 0.9 ? home.addRevision(random.nextDouble(GATE_SECONDS)) : home);
    }
    return new FieldConditions(
        changed, outage, gatewayKillSeconds, deviceFaults, revisesUntilCutoff);
  }

  /** The last one ends before the final entry, so that the home has its instruction in time. */
  private static List<Outage> drawFailures(SplittableRandom random, double maxUpSeconds) {
    List<Outage> failures = new ArrayList<>();
    double startSeconds = random.nextDouble(-maxUpSeconds, 0);
    while (startSeconds < WINDOW_SECONDS - MAX_FAILURE_SECONDS) {
      double endSeconds = startSeconds + random.nextDouble(1, MAX_FAILURE_SECONDS);
      failures.add(new Outage(startSeconds, endSeconds));
      startSeconds = endSeconds + random.nextDouble(2, maxUpSeconds);
    }
    return failures;
  }

  /** In a third of the seeds, up to 2% of the homes revise 1 to 4 more times before the cutoff. */
  private static boolean addLateRevisions(SplittableRandom random, List<Home> homes) {
    if (random.nextInt(3) > 0) {
      return false;
    }
    double endSeconds = computeCutoffSeconds(0) - 1;
    for (int agent :
        random.ints(1 + random.nextInt(homes.size() / 50 + 1), 0, homes.size()).toArray()) {
      random
          .doubles(random.nextInt(1, 5), 0, endSeconds)
          .forEach(seconds -> homes.set(agent, homes.get(agent).addRevision(seconds)));
    }
    return true;
  }

  private static List<DeviceFault> drawDeviceFaults(SplittableRandom random) {
    List<DeviceFault> memberFaults =
        List.of(
            new DeviceFault(Defect.WRONG_SECRET, Output.MEMBER_ANY_FIELD),
            new DeviceFault(Defect.WRONG_RUN_KEY, Output.MEMBER_ANY_FIELD),
            new DeviceFault(Defect.FLIPPED_BIT, Output.JOIN),
            new DeviceFault(Defect.FLIPPED_BIT, Output.MOVE),
            new DeviceFault(Defect.WRONG_LENGTH, Output.JOIN),
            new DeviceFault(Defect.WRONG_LENGTH, Output.MOVE));
    DeviceFault roleFault =
        new DeviceFault(
            random.nextBoolean() ? Defect.FLIPPED_BIT : Defect.WRONG_LENGTH,
            random.nextBoolean() ? Output.COLLECTOR_REPORT : Output.ROOT_ROUND);
    return Stream.concat(
            random.ints(FAULTY_MEMBER_COUNT, 0, memberFaults.size()).mapToObj(memberFaults::get),
            Stream.of(roleFault))
        .toList();
  }

  /** Returns draft {@code draftIndex} of a home whose final plans are {@code plans}. */
  public static PlanSet createDraft(PlanSet plans, int agent, int draftIndex) {
    SplittableRandom random = new SplittableRandom((long) draftIndex << Integer.SIZE | agent);
    double factor = random.nextDouble(0.8, 1.2);
    int shift = random.nextInt(-4, 5);
    int[][] watts = new int[plans.getPlanCount()][plans.getSlotCount()];
    for (int index = 0; index < watts.length; index++) {
      int[] source = plans.getWatts(index);
      Arrays.setAll(
          watts[index],
          slot -> (int) (factor * source[Math.floorMod(slot + shift, source.length)]));
    }
    return new PlanSet(
        watts,
        IntStream.range(0, watts.length).mapToLong(plans::getLocalCost).toArray(),
        plans.getDefaultIndex());
  }

  /**
   * Returns the time of the last return, submission or gate closure, unless homes revise until the
   * cutoff.
   */
  OptionalDouble findLastArrivalSeconds(double gateSeconds) {
    return revisesUntilCutoff
        ? OptionalDouble.empty()
        : OptionalDouble.of(
            Math.max(
                Math.max(gateSeconds, outage.map(Outage::endSeconds).orElse(0.0)),
                homes.stream().mapToDouble(Home::submitSeconds).max().orElse(0)));
  }

  /** Returns the figures that tell one seed's conditions from another's. */
  public Map<String, Number> summarize() {
    Map<String, Number> figures = new LinkedHashMap<>();
    figures.put("slow", homes.stream().filter(home -> home.delaySeconds() > 0).count());
    figures.put(
        "late",
        homes.stream()
            .filter(
                home -> home.draftSeconds().stream().findFirst().orElse(home.submitSeconds()) > 0)
            .count());
    figures.put("failing", homes.stream().filter(home -> !home.failures().isEmpty()).count());
    figures.put("in_outage", homes.stream().filter(Home::isInOutage).count());
    outage.ifPresent(
        interval -> figures.put("outage_start_s", Math.round(interval.startSeconds())));
    outage.ifPresent(interval -> figures.put("outage_end_s", Math.round(interval.endSeconds())));
    figures.put(
        "revising",
        homes.stream()
            .filter(home -> !home.draftSeconds().isEmpty() && home.submitSeconds() > 0)
            .count());
    findLastArrivalSeconds(0)
        .ifPresent(seconds -> figures.put("last_arrival_s", Math.round(seconds)));
    return figures;
  }

  /** Returns the time from opening to cutoff. The ledger finalizes a tenth of it earlier. */
  static long computeCutoffSeconds(double leadSeconds) {
    return Math.round((leadSeconds + WINDOW_SECONDS) * 10 / 9);
  }

  static int[] getDefaultWatts(PlanSet plans) {
    return plans.getWatts(plans.getDefaultIndex());
  }

  private static Set<Integer> findLargestSites(List<PlanSet> plans, double share) {
    long[] energies =
        plans.stream()
            .mapToLong(home -> Arrays.stream(getDefaultWatts(home)).asLongStream().sum())
            .toArray();
    return IntStream.range(0, energies.length)
        .boxed()
        .sorted(Comparator.comparingLong(agent -> -energies[agent]))
        .limit((long) Math.ceil(share * energies.length))
        .collect(Collectors.toSet());
  }
}
