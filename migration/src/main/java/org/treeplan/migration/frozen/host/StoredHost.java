package org.treeplan.migration.frozen.host;

import java.nio.file.Path;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneId;
import java.util.BitSet;
import java.util.Optional;
import java.util.stream.IntStream;
import org.treeplan.core.calendar.DeliveryDay;
import org.treeplan.core.plan.PlanSet;

/** Reads a host's data directory of an earlier release, and changes nothing. Not thread-safe. */
public final class StoredHost {
  private final HomeSchedule schedule;

  /** A slow clock may put {@code now} before the time that the release has stored. */
  public StoredHost(Path dataDirectory, ZoneId timeZone, int slotSeconds, Instant now) {
    var rounds = new RoundFiles(dataDirectory.resolve("rounds"));
    schedule =
        new HomeSchedule(
            timeZone,
            slotSeconds,
            rounds.findStoredMillis().map(Instant::ofEpochMilli).filter(now::isBefore).orElse(now),
            new PlanStore(dataDirectory.resolve("plans")),
            rounds);
  }

  public KnownRounds getRounds(LocalDate date) {
    return schedule.rounds().getRounds(date.toString());
  }

  public boolean hasOptOutFile(int agent, LocalDate date) {
    return schedule.store().hasOptOutFile(agent, date.toString());
  }

  /** Empty if the release had no instruction. */
  public Optional<StoredHome> findHome(AgentIdentity agent, LocalDate date) {
    DeliveryDay day = schedule.createDay(date);
    return schedule.findPlan(agent, day).map(plan -> describeHome(agent, plan));
  }

  private StoredHome describeHome(AgentIdentity agent, DayPlan plan) {
    String date = plan.day().date().toString();
    int number = agent.getNumber();
    Optional<PlanVersion> reserved =
        schedule
            .store()
            .findLatest(number, date)
            .filter(latest -> latest.getReservedAfterMillis() > 0)
            .filter(latest -> !plan.version().equals(Optional.of(latest)));
    Optional<DayPlan> previous = schedule.findPreviousPlan(agent, plan.day());
    Optional<PlanVersion> current =
        plan.version().map(version -> previous.map(day -> day.carryInto(version)).orElse(version));
    int planIndex = plan.instruction().plan().planIndex();
    return new StoredHome(
        schedule.store().listVersions(number, date).stream()
            .map(StoredHost::describeCountedVersion)
            .toList(),
        current.map(StoredHost::describeVersion),
        reserved.map(StoredHost::describeVersion),
        new StoredHome.Served(
            plan.watts(),
            plan.setpoints().seriesByName(),
            plan.getSlotSeconds(),
            current.map(version -> version.toSubmittedIndex(planIndex)).orElse(planIndex),
            plan.round().map(KnownRound::run).orElse(0L),
            plan.round().flatMap(round -> round.findRoundNumber(number)).orElse(0),
            schedule.getServedPlan(agent, plan.day()).elapsedSlotCount()));
  }

  /** An opt-out has removed candidates from the plan set that a token names. */
  private static StoredHome.Version describeCountedVersion(PlanVersion version) {
    PlanSet plans = version.getPlans();
    return new StoredHome.Version(
        plans,
        plans,
        IntStream.range(
                0, version.getSubmitted().annotations().isEmpty() ? 0 : plans.getPlanCount())
            .mapToObj(version::getAnnotation)
            .toList(),
        version.getAdjustments().requestMillis(),
        0,
        PlanVersion.OptOut.NONE,
        0,
        new BitSet(),
        Optional.empty(),
        Optional.empty());
  }

  private static StoredHome.Version describeVersion(PlanVersion version) {
    Adjustments adjustments = version.getAdjustments();
    PlanSet submitted = version.getSubmitted().plans();
    BitSet excluded = new BitSet();
    if (!adjustments.alignedPlans().isEmpty()) {
      excluded.set(0, submitted.getPlanCount());
      excluded.andNot(adjustments.alignedPlans());
    }
    if (version.isOptedOut() && adjustments.keptIndex() != submitted.getDefaultIndex()) {
      excluded.set(submitted.getDefaultIndex());
    }
    return new StoredHome.Version(
        submitted,
        adjustments.applyTo(submitted),
        version.getSubmitted().annotations(),
        adjustments.requestMillis(),
        version.getReservedAfterMillis(),
        version.getOptOut(),
        adjustments.alignedPlans().isEmpty() ? 0 : version.getAlignedSlotCount(),
        excluded,
        version
            .findCarryOver()
            .flatMap(CarryOver::includedLoads)
            .map(loads -> Setpoints.parseSeries(Optional.of(loads)).seriesByName()),
        version.getFixedLoad().nextDaySlot());
  }
}
