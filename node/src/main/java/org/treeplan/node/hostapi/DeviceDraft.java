package org.treeplan.node.hostapi;

import java.time.Instant;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.treeplan.core.calendar.DeliveryDay;
import org.treeplan.core.devices.CandidateGenerator;
import org.treeplan.core.devices.EnergyTask;
import org.treeplan.core.devices.Task;
import org.treeplan.node.config.AgentConfig;
import org.treeplan.node.devices.DayTasks;
import org.treeplan.node.devices.HomeDevices;
import org.treeplan.node.devices.TimeRange;
import org.treeplan.node.plans.Eligibility;
import org.treeplan.node.plans.FollowedPlan;
import org.treeplan.node.plans.PlanCurve;
import org.treeplan.node.plans.PlanVersion;
import org.treeplan.node.plans.Setpoint;
import org.treeplan.node.plans.StepSeries;
import org.treeplan.node.plans.Submission;

/**
 * Writes the plans of one date from its devices' tasks.
 *
 * @param reader has the instructions from before any date was revised
 * @param now the whole minute from which plans can change
 */
record DeviceDraft(
    HomeSchedule schedule,
    AgentConfig agent,
    HomeDevices home,
    DispatchReader reader,
    Instant now,
    DayTasks tasks,
    CandidateGenerator generator) {

  static DeviceDraft create(
      HomeSchedule schedule,
      AgentConfig agent,
      HomeDevices home,
      DispatchReader reader,
      DeliveryDay day,
      Instant now) {
    DayTasks tasks =
        DayTasks.create(home, day, now, new DeviceDeliveries(schedule, agent, reader, day, now));
    var horizon =
        new TimeRange(day.getStart(), day.getStart().plusSeconds(60L * tasks.baseWatts().length));
    var generator =
        new CandidateGenerator(
            tasks.tasks(),
            tasks.baseWatts(),
            tasks.setpointNames().stream()
                .map(name -> tasks.toSchedule(reader.listDispatches(name, horizon)))
                .toArray(int[][]::new),
            tasks.toIndex(now));
    return new DeviceDraft(schedule, agent, home, reader, now, tasks, generator);
  }

  /** Returns among how many of the stored candidates a run that opens now could choose. */
  int countOfferedCandidates(DayPlan plan) {
    Eligibility eligibility = plan.eligibility();
    int[] eligible =
        eligibility.listEligible(
            eligibility.listExclusions(
                plan.planIndex(),
                60 * (generator.nowMinute() - 1 + CandidateGenerator.MIN_LEAD_MINUTES)));
    return isNightFrozen()
        ? eligibility.selectSharingNight(eligible, plan.curve()).length
        : eligible.length;
  }

  /** Returns how many candidates a new submission would offer, at least. */
  int countNewCandidates() {
    return generator.generateRevision(getSeed(), createFollowed(), getFrozenMinute()).size() - 1;
  }

  /** {@code previous} is the instruction of the day before, whose night the power includes. */
  Submission createSubmission(Optional<DayPlan> previous) {
    DeliveryDay day = tasks.day();
    Optional<DayPlan> current = schedule.findPlan(agent, day);
    List<int[][]> candidates;
    int keptIndex = -1;
    if (current.isEmpty() && !isNightFrozen()) {
      candidates = generator.generateCandidates(getSeed());
    } else {
      int[][] followed = createFollowed();
      candidates = generator.generateRevision(getSeed(), followed, getFrozenMinute());
      if (hasRound()) {
        keptIndex = Arrays.deepEquals(candidates.get(0), followed) ? 0 : 1;
      }
    }
    // The plans switch off a device that has been removed.
    List<String> names =
        Stream.concat(
                tasks.setpointNames().stream(),
                current.stream()
                    .flatMap(plan -> plan.curve().omitIdleLoads(Set.of()).setpoints().stream())
                    .map(Setpoint::name)
                    .filter(Setpoint::isDeferrable))
            .distinct()
            .toList();
    int[] unnamedWatts = computeUnnamedWatts(current);
    StepSeries nightWatts =
        previous
            .map(plan -> plan.getNight(Optional.empty()).curve().sumLoads())
            .orElse(StepSeries.EMPTY);
    return Submission.ofCurves(
        candidates.stream()
            .map(candidate -> createCurve(candidate, names, unnamedWatts, nightWatts))
            .toList(),
        current.isPresent() ? 60 * generator.nowMinute() : 0,
        60,
        day.slotSeconds(),
        keptIndex,
        new DefaultRecord(tasks, generator.nowMinute(), current, previous)
            .computeOffsets(candidates.get(0)));
  }

  /** Until a round has shaped the instruction, the home follows its default plan. */
  private int[][] createFollowed() {
    return hasRound() && !hasLostDefaultPlan()
        ? generator.createNearest(listCappedMinutes())
        : generator.createDefault();
  }

  /** Returns whether this date has no round and no backup, although the next date has a backup. */
  private boolean hasLostDefaultPlan() {
    return schedule.findRound(tasks.day()).isEmpty()
        && schedule.findVersion(agent, tasks.day()).isEmpty()
        && schedule.findVersion(agent, getNextDay()).filter(PlanVersion::isRestored).isPresent();
  }

  /** Returns the minutes in which this or the next date's result leaves no room for a device. */
  private BitSet listCappedMinutes() {
    int maxWatts =
        home.devices().stream()
            .mapToInt(device -> device.description().computeMaxWatts())
            .max()
            .orElse(0);
    var capped = new BitSet();
    for (DeliveryDay day : List.of(tasks.day(), getNextDay())) {
      schedule
          .findRound(day)
          .ifPresent(
              round -> {
                int slotSeconds = round.request().slotSeconds();
                for (int slot = 0; slot < round.totalWatts().length; slot++) {
                  Instant start = day.getStart().plusSeconds((long) slot * slotSeconds);
                  if (round.isCapped(slot, maxWatts)) {
                    capped.set(tasks.toIndex(start), tasks.toIndex(start.plusSeconds(slotSeconds)));
                  }
                }
              });
    }
    return capped;
  }

  /**
   * Returns the power that no setpoint of this date controls. After midnight it includes the next
   * date's sessions. That part stays while a result counts it, since the next date's own plans
   * supersede it.
   */
  private int[] computeUnnamedWatts(Optional<DayPlan> current) {
    int[] watts = tasks.baseWatts().clone();
    int midnight = getMidnightMinute();
    Optional<StepSeries> counted =
        current
            .filter(plan -> isNightFrozen() || !plan.instruction().isWaiting())
            .filter(plan -> plan.getVersion().isGenerated())
            .map(plan -> plan.curve().subtractLoads())
            .filter(series -> series.getEndSecond() >= 60 * watts.length);
    if (counted.isPresent()) {
      for (int minute = midnight; minute < watts.length; minute++) {
        watts[minute] = (int) Math.round(counted.get().getValue(60 * minute));
      }
    } else if (!schedule
        .store()
        .hasSubmittedPlans(agent.number(), getNextDay().date().toString())) {
      create(schedule, agent, home, reader, getNextDay(), now).addSessions(watts, midnight);
    }
    return watts;
  }

  /**
   * Adds this date's sessions to {@code watts} from {@code offset} on, as its first random
   * candidate places them. A run can realize that, whereas the default plans of many homes form a
   * peak that no run would leave. See journal/2262-next-date-in-the-lookahead.md.
   */
  private void addSessions(int[] watts, int offset) {
    List<int[][]> candidates = generator.generateCandidates(getSeed(), 2);
    int[][] placed = candidates.get(candidates.size() - 1);
    for (Task task : tasks.tasks()) {
      int end = task instanceof EnergyTask ? Math.min(task.endMinute(), watts.length - offset) : 0;
      for (int minute = task.startMinute(); minute < end; minute++) {
        watts[offset + minute] += placed[task.device()][minute];
      }
    }
  }

  /** Plans without a device end at midnight, since they have nothing to say about the night. */
  private PlanCurve createCurve(
      int[][] candidate, List<String> names, int[] unnamedWatts, StepSeries nightWatts) {
    int[] watts = unnamedWatts.clone();
    var setpoints = new ArrayList<Setpoint>();
    for (int device = 0; device < names.size(); device++) {
      int[] own = tasks.createUnplannedSchedule(device);
      if (device < candidate.length) {
        int first = Math.min(generator.nowMinute(), own.length);
        System.arraycopy(candidate[device], first, own, first, own.length - first);
        for (int minute = 0; minute < own.length; minute++) {
          watts[minute] += own[minute];
        }
      }
      setpoints.add(new Setpoint(names.get(device), StepSeries.ofSlots(own, 60)));
    }
    StepSeries power =
        StepSeries.ofSteps(
            0,
            60,
            names.isEmpty() ? getMidnightMinute() : watts.length,
            minute -> {
              double night = nightWatts.getValue(60 * minute);
              return Math.min(
                  agent.powerLimitWatts(), watts[minute] + (Double.isNaN(night) ? 0 : night));
            });
    return new PlanCurve(power, setpoints);
  }

  private boolean hasRound() {
    return isNightFrozen() || schedule.findRound(tasks.day()).isPresent();
  }

  private boolean isNightFrozen() {
    return schedule.findRound(getNextDay()).isPresent();
  }

  private int getFrozenMinute() {
    return isNightFrozen() ? getMidnightMinute() : tasks.baseWatts().length;
  }

  private int getMidnightMinute() {
    return FollowedPlan.getDaySeconds(tasks.day()) / 60;
  }

  private DeliveryDay getNextDay() {
    return schedule.createDay(getDate().plusDays(1));
  }

  private long getSeed() {
    return agent.toIdentity().deriveCandidateSeed(getDate().toString());
  }

  private LocalDate getDate() {
    return tasks.day().date();
  }
}
