package org.treeplan.node.hostapi;

import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.treeplan.core.calendar.DeliveryDay;
import org.treeplan.core.devices.EnergyTask;
import org.treeplan.node.config.AgentConfig;
import org.treeplan.node.devices.DayTasks;
import org.treeplan.node.devices.Device;
import org.treeplan.node.devices.DeviceStore;
import org.treeplan.node.devices.Dispatch;
import org.treeplan.node.devices.HomeDevices;
import org.treeplan.node.plans.FollowedPlan;
import org.treeplan.node.plans.Overlap;
import org.treeplan.node.plans.PlanVersion;
import org.treeplan.node.plans.StepSeries;
import org.treeplan.protocol.host.HostQueries;
import org.treeplan.protocol.host.KnownRound;
import org.treeplan.protocol.runtime.RefusedException;

/**
 * Submits a home's plans from its device descriptions. It keeps no state of its own: a date gets
 * plans if it has none, if its {@link DayTasks} have changed, or if the instruction does not
 * complete them. So a call after any crash, restore or clock correction repairs the plans. Dates
 * with explicit plans are left alone. Thread-safe. See journal/1622-device-plans.md.
 */
record DevicePlanner(
    PlanEditor editor,
    HomeSchedule schedule,
    DeviceStore devices,
    BaseLoadForecaster forecaster,
    UnconfirmedEvents unconfirmedEvents) {
  /** Lets a revision reach the disk before it starts. */
  private static final Duration REVISION_LEAD = Duration.ofSeconds(3);

  /** Candidates expire as time passes, and with fewer an amendment can hardly move the home. */
  private static final int MIN_OFFERED_COUNT = 4;

  DevicePlanner(
      PlanEditor editor,
      HomeSchedule schedule,
      DeviceStore devices,
      BaseLoadForecaster forecaster) {
    this(editor, schedule, devices, forecaster, new UnconfirmedEvents());
  }

  /** Returns the first whole minute that a revision can change. */
  Instant getRevisionStart() {
    return schedule.getNow().plus(REVISION_LEAD).truncatedTo(ChronoUnit.MINUTES).plusSeconds(60);
  }

  /**
   * Returns the date of {@code now} if it has explicit plans, or the day before if its plans still
   * run {@code device}.
   */
  Optional<LocalDate> findExplicitDate(AgentConfig agent, Device device, Instant now) {
    LocalDate date = LocalDate.ofInstant(now, schedule.cluster().timeZone());
    if (hasExplicitPlans(agent, date)) {
      return Optional.of(date);
    }
    return Optional.of(date.minusDays(1))
        .filter(previous -> hasExplicitPlans(agent, previous))
        .flatMap(previous -> schedule.findPlan(agent, schedule.createDay(previous)))
        .filter(
            plan ->
                Dispatch.listPeriods(
                        plan.curve().getSeries(device.findSetpointName().orElse("")),
                        plan.getDay().getStart())
                    .stream()
                    .anyMatch(run -> run.end().isAfter(now)))
        .map(plan -> plan.getDay().date());
  }

  /** Stores {@code changed}, and has it backed up. The caller holds the agent's lock. */
  void storeDevices(AgentConfig agent, HomeDevices changed) throws IOException {
    devices.storeDevices(agent.number(), changed, schedule.getNow().toEpochMilli());
    // The backups have the descriptions, also if a change leaves the plans as they are.
    LocalDate today = schedule.getToday();
    today
        .datesUntil(today.plusDays(2))
        .forEach(date -> schedule.host().notifyPlans(agent.number(), date.toString()));
  }

  /** Corrects the entries that a wrong clock has mistimed. The caller holds the agent's lock. */
  void confirmEventTimes(AgentConfig agent) throws IOException {
    HomeDevices home = devices.getDevices(agent.number());
    if (schedule.host().getLedgerTimeMillis().isPresent() && home.log().hasUnconfirmedTimes()) {
      storeDevices(
          agent,
          home.withLog(unconfirmedEvents.confirmTimes(agent, home.log(), getRevisionStart())));
    }
  }

  /** Returns whether the member has submitted the current plans of {@code date}. */
  private boolean hasExplicitPlans(AgentConfig agent, LocalDate date) {
    return schedule.store().hasSubmittedPlans(agent.number(), date.toString());
  }

  /**
   * Updates yesterday's night, today, tomorrow, {@code laterDate} and any later date that it has
   * planned before. Throws the first refusal once it has tried all.
   *
   * @param renewsCandidates whether today also gets new plans if few of its candidates are left
   */
  void updatePlans(AgentConfig agent, Optional<LocalDate> laterDate, boolean renewsCandidates)
      throws IOException {
    synchronized (schedule.store().getLock(agent.number())) {
      if (devices.findDevices(agent.number()).isEmpty()) {
        return;
      }
      confirmEventTimes(agent);
      Instant now = getRevisionStart();
      var reader = new DispatchReader(schedule, agent, devices);
      var drafts = new TreeMap<LocalDate, DeviceDraft>();
      for (LocalDate date : listDates(agent, laterDate)) {
        HomeDevices home = addForecast(agent, date);
        if (!hasExplicitPlans(agent, date)) {
          Optional.of(
                  DeviceDraft.create(schedule, agent, home, reader, schedule.createDay(date), now))
              .filter(draft -> isOutdated(draft) || (renewsCandidates && lacksCandidates(draft)))
              .ifPresent(draft -> drafts.put(date, draft));
        }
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

  /** Returns whether the date of {@code draft} needs new plans. */
  private boolean isOutdated(DeviceDraft draft) {
    AgentConfig agent = draft.agent();
    DayTasks tasks = draft.tasks();
    LocalDate date = tasks.day().date();
    if (draft.generator().nowMinute() == tasks.baseWatts().length) {
      return false;
    }
    Optional<PlanVersion> version = schedule.findVersion(agent, tasks.day());
    if (version.isEmpty()) {
      boolean needsFirstPlans =
          date.isBefore(schedule.getToday())
              ? tasks.tasks().stream()
                  .anyMatch(task -> task instanceof EnergyTask due && due.wattMinutes() > 0)
              : !draft.home().devices().isEmpty() || draft.home().forecasts().containsKey(date);
      return needsFirstPlans && !mayHaveUnreadBackup(agent, date);
    }
    boolean hasSameInputs =
        version.get().getTerms().source().taskDigest() == tasks.digest()
            || (isFromFormat6(version.get()) && devices.isFormat6(agent.number()));
    return version.get().isRestored() || !hasSameInputs || !draft.generator().areTasksCompleted();
  }

  /** The digests of plan store format 6 are negative, and cannot be computed again. */
  private static boolean isFromFormat6(PlanVersion version) {
    return version.getTerms().source().taskDigest() < 0;
  }

  /** New candidates would replace the one that an unfinished or unknown round may have selected. */
  private boolean lacksCandidates(DeviceDraft draft) {
    LocalDate date = draft.tasks().day().date();
    HostQueries host = schedule.host();
    return date.equals(schedule.getToday())
        && host.hasReadBackups()
        && host.findOpenRun(date.toString()).isEmpty()
        && schedule.rounds().getRounds(date.toString()).rounds().stream()
            .limit(1)
            .allMatch(KnownRound::isFinal)
        && draft
            .reader()
            .findPlan(date)
            .filter(plan -> !plan.getVersion().isOptedOut() && !isFromFormat6(plan.getVersion()))
            .map(draft::countOfferedCandidates)
            .filter(count -> count < MIN_OFFERED_COUNT && count < draft.countNewCandidates())
            .isPresent();
  }

  /**
   * Backups are restored newest first, and a disk error can interrupt that. Until an earlier date's
   * is read too, its first plans could repeat what has run.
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
  private boolean overlapsNextDate(AgentConfig agent, DeviceDraft draft) {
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

  private void submitDraft(AgentConfig agent, DeviceDraft draft) throws IOException {
    DeliveryDay day = draft.tasks().day();
    Optional<DayPlan> previous =
        schedule.findPreviousPlan(agent, day).filter(plan -> !plan.isPowerOnly());
    editor.submitPlans(
        agent,
        day,
        draft.createSubmission(previous),
        new PlanEditor.Options(
            true,
            Overlap.ADD,
            PlanEditor.IncludedNight.SERVED,
            0,
            draft.tasks().digest(),
            previous));
  }
}
