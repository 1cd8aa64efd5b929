package org.treeplan.node.hostapi;

import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.treeplan.core.calendar.DeliveryDay;
import org.treeplan.core.devices.CandidateGenerator;
import org.treeplan.node.config.AgentConfig;
import org.treeplan.node.devices.DayTasks;
import org.treeplan.node.devices.Device;
import org.treeplan.node.devices.DeviceStore;
import org.treeplan.node.devices.Dispatch;
import org.treeplan.node.devices.HomeDevices;
import org.treeplan.node.plans.FollowedPlan;
import org.treeplan.node.plans.Overlap;
import org.treeplan.node.plans.PlanCurve;
import org.treeplan.node.plans.PlanVersion;
import org.treeplan.node.plans.Setpoint;
import org.treeplan.node.plans.StepSeries;
import org.treeplan.node.plans.Submission;
import org.treeplan.protocol.runtime.RefusedException;

/**
 * Submits a home's plans from its device descriptions. It keeps no state of its own: a date gets
 * plans if it has none, if its {@link DayTasks} have changed, or if the instruction does not
 * complete them. So a call after any crash, restore or clock correction repairs the plans. Dates
 * with explicit plans are left alone. Thread-safe. See journal/1622-device-plans.md.
 */
record DevicePlanner(
    PlanEditor editor, HomeSchedule schedule, DeviceStore devices, BaseLoadForecaster forecaster) {
  /** Lets a revision reach the disk before it starts. */
  private static final Duration REVISION_LEAD = Duration.ofSeconds(3);

  /** A date's tasks, and what its devices were told before any date was revised. */
  private record Draft(DayTasks tasks, CandidateGenerator generator) {}

  /** Returns the first whole minute that a revision can change. */
  Instant getRevisionStart() {
    return schedule.getNow().plus(REVISION_LEAD).truncatedTo(ChronoUnit.MINUTES).plusSeconds(60);
  }

  /** Returns today if it has explicit plans, or yesterday if its plans still run {@code device}. */
  Optional<LocalDate> findExplicitDate(AgentConfig agent, Device device) {
    LocalDate today = schedule.getToday();
    if (hasExplicitPlans(agent, today)) {
      return Optional.of(today);
    }
    Instant now = getRevisionStart();
    return Optional.of(today.minusDays(1))
        .filter(yesterday -> hasExplicitPlans(agent, yesterday))
        .flatMap(yesterday -> schedule.findPlan(agent, schedule.createDay(yesterday)))
        .filter(
            plan ->
                listDispatches(plan.streamSlots().toList(), device.findSetpointName().orElse(""))
                    .stream()
                    .anyMatch(run -> run.end().isAfter(now)))
        .map(plan -> plan.getDay().date());
  }

  /** Returns whether the member has submitted the current plans of {@code date}. */
  private boolean hasExplicitPlans(AgentConfig agent, LocalDate date) {
    return schedule.store().hasSubmittedPlans(agent.number(), date.toString());
  }

  /**
   * Updates yesterday's night, today, tomorrow, {@code laterDate} and any later date that it has
   * planned before. Throws the first refusal once it has tried all.
   */
  void updatePlans(AgentConfig agent, Optional<LocalDate> laterDate) throws IOException {
    synchronized (schedule.store().getLock(agent.number())) {
      if (devices.findDevices(agent.number()).isEmpty()) {
        return;
      }
      Instant now = getRevisionStart();
      var drafts = new TreeMap<LocalDate, Draft>();
      for (LocalDate date : listDates(agent, laterDate)) {
        findDraft(agent, addForecast(agent, date), schedule.createDay(date), now)
            .ifPresent(draft -> drafts.put(date, draft));
      }
      var refusals = new ArrayList<RefusedException>();
      while (!drafts.isEmpty()) {
        // A run that moves to the earlier date must first leave the later one.
        LocalDate date = drafts.firstKey();
        boolean isBlocked =
            drafts.containsKey(date.plusDays(1))
                && overlapsNextDate(agent, drafts.firstEntry().getValue());
        try {
          submitDraft(
              agent, Objects.requireNonNull(drafts.remove(isBlocked ? date.plusDays(1) : date)));
        } catch (RefusedException e) {
          refusals.add(e);
        }
      }
      if (!refusals.isEmpty()) {
        throw refusals.get(0);
      }
    }
  }

  /**
   * Returns the periods of {@code slots} in which the setpoint {@code name} is constant and not 0.
   */
  static List<Dispatch> listDispatches(Collection<Slot> slots, String name) {
    var dispatches = new ArrayList<Dispatch>();
    for (Slot slot : slots) {
      int watts = slot.setpoints().getOrDefault(name, 0).intValue();
      Instant start = slot.start();
      int last = dispatches.size() - 1;
      if (last >= 0
          && dispatches.get(last).end().equals(start)
          && dispatches.get(last).watts() == watts) {
        start = dispatches.remove(last).start();
      }
      if (watts != 0) {
        dispatches.add(new Dispatch(start, slot.end(), watts));
      }
    }
    return dispatches;
  }

  private TreeSet<LocalDate> listDates(AgentConfig agent, Optional<LocalDate> laterDate) {
    LocalDate today = schedule.getToday();
    var dates = new TreeSet<>(List.of(today.minusDays(1), today, today.plusDays(1)));
    laterDate.filter(today::isBefore).ifPresent(dates::add);
    schedule.store().listDates().stream()
        .map(LocalDate::parse)
        .filter(
            date ->
                date.isAfter(today)
                    && schedule.findVersion(agent, schedule.createDay(date)).isPresent())
        .forEach(dates::add);
    return dates;
  }

  /**
   * Returns the home's descriptions. A date that is about to get its first plans gets a forecast
   * from the readings. That is stored, so that later readings revise no plan which a run counts.
   */
  private HomeDevices addForecast(AgentConfig agent, LocalDate date) throws IOException {
    HomeDevices home = devices.findDevices(agent.number()).orElseThrow();
    LocalDate today = schedule.getToday();
    if (date.isBefore(today)
        || home.devices().isEmpty()
        || home.forecasts().containsKey(date)
        || !schedule.store().listLatest(agent.number(), date.toString()).isEmpty()) {
      return home;
    }
    DeliveryDay day = schedule.createDay(date);
    Optional<int[]> watts = forecaster.computeForecast(agent, day, home.computeBaseWatts(day));
    if (watts.isEmpty()) {
      return home;
    }
    HomeDevices changed = home.withForecast(date, watts, today.minusDays(1));
    devices.storeDerivedChange(agent.number(), changed);
    return changed;
  }

  /** Empty if the date needs no new plans. */
  private Optional<Draft> findDraft(
      AgentConfig agent, HomeDevices home, DeliveryDay day, Instant now) {
    LocalDate date = day.date();
    DayTasks tasks =
        DayTasks.create(home, day, now, new DeviceDeliveries(schedule, agent, day, now));
    int nowMinute = tasks.toIndex(now);
    if (nowMinute == tasks.baseWatts().length || hasExplicitPlans(agent, date)) {
      return Optional.empty();
    }
    Optional<PlanVersion> version = schedule.findVersion(agent, day);
    boolean needsFirstPlans =
        date.isBefore(schedule.getToday())
            ? tasks.tasks().stream().anyMatch(task -> task.endMinute() > nowMinute)
            : !home.devices().isEmpty() || home.forecasts().containsKey(date);
    if (version.isEmpty() && (!needsFirstPlans || mayHaveUnreadBackup(agent, date))) {
      return Optional.empty();
    }
    Collection<Slot> slots = schedule.listSlots(agent, date, date.plusDays(1));
    var generator =
        new CandidateGenerator(
            tasks.tasks(),
            tasks.baseWatts(),
            tasks.setpointNames().stream()
                .map(name -> tasks.toSchedule(listDispatches(slots, name)))
                .toArray(int[][]::new),
            nowMinute);

    boolean isCurrent =
        version
                .filter(stored -> !stored.isRestored())
                .filter(stored -> stored.getTerms().source().taskDigest() == tasks.computeDigest())
                .isPresent()
            && generator.areTasksCompleted();
    return isCurrent ? Optional.empty() : Optional.of(new Draft(tasks, generator));
  }

  /**
   * Backups arrive newest first, and each brings the devices. Until an earlier date's is read too,
   * its first plans could repeat what has run.
   */
  private boolean mayHaveUnreadBackup(AgentConfig agent, LocalDate date) {
    LocalDate today = schedule.getToday();
    return !date.isAfter(today)
        && !schedule.host().hasReadBackups()
        && date.plusDays(1)
            .datesUntil(today.plusDays(2))
            .anyMatch(
                later ->
                    schedule.getServedPlan(agent, schedule.createDay(later)).backupMillis() > 0);
  }

  /**
   * Returns whether the next date's instruction has a run of its own in a window of {@code draft}.
   */
  private boolean overlapsNextDate(AgentConfig agent, Draft draft) {
    DayTasks tasks = draft.tasks();
    int midnight = FollowedPlan.getDaySeconds(tasks.day());
    return schedule
        .findPlan(agent, schedule.createDay(tasks.day().date().plusDays(1)))
        .map(next -> next.getVersion().getSubmitted().getStatedSetpoints(next.planIndex()))
        .filter(
            own ->
                tasks.tasks().stream()
                    .anyMatch(
                        task -> {
                          StepSeries series =
                              own.getSeries(tasks.setpointNames().get(task.device()));
                          return IntStream.range(task.startMinute(), task.endMinute())
                              .anyMatch(minute -> series.getValue(60 * minute - midnight) > 0);
                        }))
        .isPresent();
  }

  private void submitDraft(AgentConfig agent, Draft draft) throws IOException {
    DeliveryDay day = draft.tasks().day();
    int nowMinute = draft.generator().nowMinute();
    Optional<DayPlan> current = schedule.findPlan(agent, day);
    Optional<DayPlan> previousPlan =
        schedule.findPreviousPlan(agent, day).filter(plan -> !plan.isPowerOnly());
    StepSeries nightWatts =
        previousPlan
            .map(previous -> previous.getNight(Optional.empty()).curve().sumLoads())
            .orElse(StepSeries.EMPTY);
    // The plans switch off a device that has been removed.
    List<String> names =
        Stream.concat(
                draft.tasks().setpointNames().stream(),
                current.stream()
                    .flatMap(plan -> plan.curve().omitIdleLoads(Set.of()).setpoints().stream())
                    .map(Setpoint::name)
                    .filter(Setpoint::isDeferrable))
            .distinct()
            .toList();
    boolean keepsSchedules = nowMinute > 0 || schedule.findRound(day).isPresent();
    List<PlanCurve> curves =
        draft
            .generator()
            .generateCandidates(
                agent.toIdentity().deriveCandidateSeed(day.date().toString()), keepsSchedules)
            .stream()
            .map(
                candidate ->
                    createCurve(draft, candidate, names, nightWatts, agent.powerLimitWatts()))
            .toList();
    editor.submitPlans(
        agent,
        day,
        Submission.ofCurves(
            curves, current.isPresent() ? 60 * nowMinute : 0, 60, day.slotSeconds()),
        new PlanEditor.Options(
            true,
            Overlap.ADD,
            PlanEditor.IncludedNight.SERVED,
            0,
            draft.tasks().computeDigest(),
            previousPlan));
  }

  /** Plans without a device end at midnight, since they have nothing to say about the night. */
  private static PlanCurve createCurve(
      Draft draft, int[][] candidate, List<String> names, StepSeries nightWatts, int limitWatts) {
    int nowMinute = draft.generator().nowMinute();
    int[] watts = draft.tasks().baseWatts().clone();
    var setpoints = new ArrayList<Setpoint>();
    for (int device = 0; device < names.size(); device++) {
      int[] own = new int[draft.tasks().getSetpointEnd(device)];
      for (int minute = 0; device < candidate.length && minute < own.length; minute++) {
        own[minute] =
            minute < nowMinute
                ? draft.tasks().getUnplannedWatts(device, minute)
                : candidate[device][minute];
        watts[minute] += own[minute];
      }
      setpoints.add(new Setpoint(names.get(device), StepSeries.ofSlots(own, 60)));
    }
    StepSeries power =
        StepSeries.ofSteps(
            0,
            60,
            names.isEmpty() ? FollowedPlan.getDaySeconds(draft.tasks().day()) / 60 : watts.length,
            minute -> {
              double night = nightWatts.getValue(60 * minute);
              return Math.min(limitWatts, watts[minute] + (Double.isNaN(night) ? 0 : night));
            });
    return new PlanCurve(power, setpoints);
  }
}
