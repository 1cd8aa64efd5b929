package org.treeplan.node.upgrade;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.treeplan.core.calendar.DeliveryDay;
import org.treeplan.core.plan.PlanSet;
import org.treeplan.migration.frozen.host.StoredHome;
import org.treeplan.node.plans.CarryOver;
import org.treeplan.node.plans.FollowedPlan;
import org.treeplan.node.plans.Night;
import org.treeplan.node.plans.Overlap;
import org.treeplan.node.plans.Payloads;
import org.treeplan.node.plans.PlanCurve;
import org.treeplan.node.plans.PlanVersion;
import org.treeplan.node.plans.ServedPlan;
import org.treeplan.node.plans.Setpoint;
import org.treeplan.node.plans.StepSeries;
import org.treeplan.node.plans.Submission;
import org.treeplan.node.plans.VersionTerms;

/**
 * Converts one agent's data of one date. Each candidate keeps the power that the earlier release
 * derived for it, and the served record keeps the instruction with its setpoints.
 */
final class HomeConverter {
  /**
   * The part of an instruction that the next date's plans include, and the time of its submission.
   */
  record StoredNight(Night night, long submittedMillis) {}

  private final StoredHome home;
  private final DeliveryDay day;
  private final Optional<Night> previousNight;
  private final long minRequestMillis;
  private final int powerLimitWatts;
  private final int slotSeconds;
  private final PlanCurve instruction;
  private final PlanVersion current;

  HomeConverter(
      StoredHome home, DeliveryDay day, Optional<StoredNight> previous, int powerLimitWatts) {
    this.home = home;
    this.day = day;
    previousNight = previous.map(StoredNight::night);
    // The stored plans have already taken that night into account, so they count as the later ones.
    minRequestMillis = 1 + previous.map(StoredNight::submittedMillis).orElse(0L);
    this.powerLimitWatts = powerLimitWatts;
    StoredHome.Served served = home.served();
    slotSeconds = served.slotSeconds();
    instruction =
        new PlanCurve(
            StepSeries.ofSlots(served.watts(), slotSeconds), convertSetpoints(served.setpoints()));
    current =
        home.current()
            .map(this::convertCurrent)
            .orElseGet(
                () -> PlanVersion.ofInstruction(instruction, slotSeconds, served.planIndex()));
  }

  /** Returns the versions that tokens may name, then the current one and any reserved one. */
  List<PlanVersion> listVersions() {
    List<PlanVersion> versions = new ArrayList<>();
    home.versions().stream()
        .filter(version -> !current.hasPlans(version.plans()))
        .forEach(version -> versions.add(createVersion(version, version.plans(), Overlap.ADD)));
    versions.add(current);
    home.reserved()
        .map(version -> convertVersion(version, version.plans().getDefaultIndex(), Overlap.ADD))
        .map(version -> reserveVersion(version, home.reserved().get().reservedAfterMillis()))
        .ifPresent(versions::add);
    return versions;
  }

  /**
   * Empty for imported plans that were neither served in their day nor revised, of which a host may
   * have thousands. After a revision, this release may choose another candidate.
   */
  Optional<ServedPlan> findServedPlan(int agent) {
    StoredHome.Served served = home.served();
    int planIndex = current.isRestored() ? 0 : served.planIndex();
    boolean isRevised =
        !home.versions().stream().map(StoredHome.Version::plans).allMatch(current::hasPlans);
    return current.isImported() && served.elapsedSlotCount() == 0 && !isRevised
        ? Optional.empty()
        : Optional.of(
            new ServedPlan(
                agent,
                Optional.of(instruction).filter(unused -> !current.isImported()),
                current.getTerms().source().submittedMillis(),
                current.getTerms().requestMillis(),
                planIndex,
                current.computeChecksum(planIndex, slotSeconds),
                served.run(),
                served.round(),
                served.elapsedSlotCount() == 0 ? -1 : served.elapsedSlotCount() * slotSeconds,
                0,
                false));
  }

  /** Empty for imported plans. */
  Optional<StoredNight> findNight(int nightSeconds) {
    int midnight = FollowedPlan.getDaySeconds(day);
    VersionTerms.Source source = current.getTerms().source();
    return Optional.of(
            new StoredNight(
                new Night(instruction.extractPeriod(midnight, midnight + nightSeconds), source),
                source.submittedMillis()))
        .filter(unused -> !current.isImported());
  }

  /** The earlier release has inferred from the power whether a plan replaces a night's load. */
  private PlanVersion convertCurrent(StoredHome.Version stored) {
    int index = home.served().planIndex();
    PlanVersion adding = convertVersion(stored, index, Overlap.ADD);
    if (adding.isImported() || hasInstructedSetpoints(adding)) {
      return adding;
    }
    PlanVersion replacing = convertVersion(stored, index, Overlap.REPLACE);
    return hasInstructedSetpoints(replacing) ? replacing : adding;
  }

  private boolean hasInstructedSetpoints(PlanVersion version) {
    PlanCurve curve = version.getCurve(home.served().planIndex(), slotSeconds);
    return Stream.concat(curve.setpoints().stream(), instruction.setpoints().stream())
        .map(Setpoint::name)
        .filter(this::isInstructed)
        .allMatch(
            name ->
                Arrays.equals(
                    readRemainingValues(curve, name), readRemainingValues(instruction, name)));
  }

  /** The earlier release has switched a missing deferrable load off, but no other device. */
  private boolean isInstructed(String name) {
    return Setpoint.isDeferrable(name) || !instruction.getSeries(name).isEmpty();
  }

  /** Returns a setpoint in each slot that has not elapsed, with 0 in its gaps. */
  private double[] readRemainingValues(PlanCurve curve, String name) {
    return IntStream.range(home.served().elapsedSlotCount(), home.served().watts().length)
        .mapToDouble(slot -> curve.getSeries(name).getValue(slot * slotSeconds))
        .map(value -> Double.isNaN(value) ? 0 : value)
        .toArray();
  }

  /**
   * The change of the candidate {@code index} during the previous night becomes the carry-over.
   * What else the earlier release has changed in a candidate becomes part of the submission.
   */
  private PlanVersion convertVersion(StoredHome.Version stored, int index, Overlap overlap) {
    if (stored.annotations().isEmpty()) {
      return createVersion(stored, stored.plans(), overlap);
    }
    PlanSet submitted =
        stored
            .submitted()
            .withWatts(plan -> fitLength(stored.submitted().getWatts(plan), stored.plans(), plan));
    PlanSet uncarried = addCarryOver(stored, submitted, overlap, new int[0]).getPlans();
    int[] added = subtractWatts(stored.plans(), uncarried, index, stored.alignedSlotCount());
    int nightSlotCount =
        previousNight.map(night -> night.curve().getEndSecond()).orElse(0) / slotSeconds;
    int[] addedAtNight = Arrays.copyOf(added, Math.min(added.length, nightSlotCount));
    PlanSet carried = addCarryOver(stored, submitted, overlap, addedAtNight).getPlans();
    PlanSet corrected =
        submitted.withWatts(
            plan -> {
              int[] watts = subtractWatts(stored.plans(), carried, plan, stored.alignedSlotCount());
              Arrays.setAll(watts, slot -> watts[slot] + submitted.getWatts(plan)[slot]);
              return watts;
            });
    return addCarryOver(stored, corrected, overlap, addedAtNight);
  }

  private PlanVersion addCarryOver(
      StoredHome.Version stored, PlanSet submitted, Overlap overlap, int[] addedWatts) {
    CarryOver unchanged = CarryOver.create(previousNight, powerLimitWatts);
    var carryOver =
        new CarryOver(
            stored
                .includedLoads()
                .filter(unused -> previousNight.isPresent())
                .map(loads -> new PlanCurve(StepSeries.EMPTY, convertSetpoints(loads)))
                .orElse(unchanged.included()),
            unchanged.night(),
            StepSeries.ofSlots(addedWatts, slotSeconds),
            powerLimitWatts);
    return createVersion(stored, submitted, overlap)
        .withTerms(terms -> terms.withCarryOver(carryOver));
  }

  private PlanVersion createVersion(StoredHome.Version stored, PlanSet plans, Overlap overlap) {
    VersionTerms.OptOut optOut = VersionTerms.OptOut.valueOf(stored.optOut().name());
    var submission =
        new Submission(
            plans,
            IntStream.range(0, stored.annotations().size())
                .mapToObj(index -> convertAnnotation(stored, index, plans.getSlotCount()))
                .map(own -> overlap == Overlap.REPLACE ? addNightDevices(own) : own)
                .toList());
    if (stored.annotations().isEmpty()) {
      return new PlanVersion(
          submission, VersionTerms.NONE.withRequest(stored.requestMillis(), optOut));
    }
    long requestMillis = Math.max(minRequestMillis, stored.requestMillis());
    var source =
        new VersionTerms.Source(
            requestMillis,
            submission.computeDigest(day.slotSeconds()),
            day.slotSeconds(),
            overlap,
            false,
            Optional.empty(),
            0,
            false,
            0);
    return new PlanVersion(
        submission,
        new VersionTerms(
            source,
            createContinuation(stored),
            requestMillis,
            requestMillis,
            0,
            optOut,
            Optional.empty()));
  }

  /** The earlier release has served a frozen night in place of the one that a revision stated. */
  private Submission.Annotation convertAnnotation(
      StoredHome.Version stored, int index, int slotCount) {
    var old = stored.annotations().get(index);
    Submission.Annotation own = Payloads.parseAnnotation(old.id(), old.payload(), day, slotCount);
    int[] watts = stored.plans().getWatts(index);
    int[] served = home.served().watts();
    return stored
        .frozenNightSlot()
        .filter(slot -> slot <= Math.min(watts.length, served.length))
        .filter(slot -> Arrays.equals(watts, slot, watts.length, served, slot, served.length))
        .map(
            slot ->
                new PlanCurve(StepSeries.EMPTY, own.setpoints())
                    .splice(slot * slotSeconds, instruction))
        .map(curve -> new Submission.Annotation(own.id(), own.payload(), curve.setpoints()))
        .orElse(own);
  }

  /** A plan replaces only the night's devices that it names. */
  private Submission.Annotation addNightDevices(Submission.Annotation own) {
    var zeros = StepSeries.ofSlots(new int[home.served().watts().length], slotSeconds);
    Map<String, Setpoint> setpoints = new TreeMap<>();
    previousNight.stream()
        .flatMap(night -> night.curve().setpoints().stream())
        .map(Setpoint::name)
        .filter(this::isInstructed)
        .forEach(
            name ->
                setpoints.put(
                    name,
                    new Setpoint(
                        name,
                        instruction.getSeries(name).isEmpty()
                            ? zeros
                            : instruction.getSeries(name))));
    own.setpoints().forEach(setpoint -> setpoints.put(setpoint.name(), setpoint));
    return new Submission.Annotation(own.id(), own.payload(), List.copyOf(setpoints.values()));
  }

  private VersionTerms.Continuation createContinuation(StoredHome.Version stored) {
    return new VersionTerms.Continuation(
        0,
        stored.alignedSlotCount() * slotSeconds,
        Optional.of(instruction)
            .filter(
                unused -> stored.alignedSlotCount() > 0 || stored.frozenNightSlot().isPresent()),
        stored.excludedPlans().stream()
            .mapToObj(
                index -> new VersionTerms.Exclusion(index, "it does not continue the instruction"))
            .toList());
  }

  private static PlanVersion reserveVersion(PlanVersion version, long afterMillis) {
    return version.withTerms(terms -> terms.withReservation(afterMillis));
  }

  /** Returns {@code watts} with the length and any further values of candidate {@code index}. */
  private static int[] fitLength(int[] watts, PlanSet plans, int index) {
    int[] fitted = plans.getWatts(index).clone();
    System.arraycopy(watts, 0, fitted, 0, Math.min(watts.length, fitted.length));
    return fitted;
  }

  /** Returns the difference of the candidates at {@code index}, from {@code firstSlot} on. */
  private static int[] subtractWatts(PlanSet plans, PlanSet other, int index, int firstSlot) {
    int[] difference = new int[plans.getSlotCount()];
    for (int slot = firstSlot; slot < difference.length; slot++) {
      difference[slot] = plans.getWatts(index)[slot] - other.getWatts(index)[slot];
    }
    return difference;
  }

  private List<Setpoint> convertSetpoints(Map<String, List<Number>> seriesByName) {
    return seriesByName.entrySet().stream()
        .map(
            series ->
                new Setpoint(
                    series.getKey(),
                    StepSeries.ofSteps(
                        0,
                        slotSeconds,
                        series.getValue().size(),
                        slot -> series.getValue().get(slot).doubleValue())))
        .toList();
  }
}
