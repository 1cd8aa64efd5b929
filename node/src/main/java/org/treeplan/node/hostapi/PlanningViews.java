package org.treeplan.node.hostapi;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneId;
import java.time.temporal.ChronoUnit;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.treeplan.node.config.AgentConfig;
import org.treeplan.protocol.host.KnownRound;
import org.treeplan.protocol.host.OpenRun;
import org.treeplan.protocol.member.AgentIdentity;
import org.treeplan.protocol.run.RunRequest;

/** Describes the runs of a date for the household's page, with or without plans for it. */
record PlanningViews(HomeSchedule schedule, PrivacyFloors floors) {
  /**
   * The number of dates, back from tomorrow, that are searched for a run whose times may repeat.
   */
  private static final int RECENT_DATE_COUNT = 4;

  /**
   * @param isFinal whether the host knows a final run of the date
   * @param expectedRun the times of the most recent first run, moved to the date
   */
  record Planning(
      @JsonProperty("final") boolean isFinal,
      @Nullable RunTimes openRun,
      @Nullable RunTimes expectedRun) {}

  /**
   * @param startsEarly whether the run starts before {@code startAt} once all homes have plans
   * @param exclusion why the agent stays out of the run
   */
  record RunTimes(
      Instant startAt, Instant cutoff, boolean startsEarly, @Nullable String exclusion) {}

  Planning describePlanning(AgentConfig agent, String dateText) {
    LocalDate date = schedule.parseDay(dateText).date();
    return new Planning(
        schedule.rounds().getRounds(date.toString()).rounds().stream()
            .anyMatch(KnownRound::isFinal),
        schedule
            .host()
            .findOpenRun(date.toString())
            .map(run -> describeRun(run.request(), date, findExclusion(agent, run)))
            .orElse(null),
        findRecentRequest().map(request -> describeRun(request, date, null)).orElse(null));
  }

  private Optional<RunRequest> findRecentRequest() {
    LocalDate tomorrow =
        LocalDate.ofInstant(schedule.getNow(), schedule.cluster().timeZone()).plusDays(1);
    return IntStream.range(0, RECENT_DATE_COUNT)
        .mapToObj(offset -> schedule.rounds().getRounds(tomorrow.minusDays(offset).toString()))
        .flatMap(known -> known.rounds().stream())
        .map(KnownRound::request)
        .filter(request -> request.amendment().isEmpty())
        .findFirst();
  }

  /** Returns the wall-clock times of {@code request}, moved to a run for {@code date}. */
  private RunTimes describeRun(RunRequest request, LocalDate date, @Nullable String exclusion) {
    ZoneId zone = schedule.cluster().timeZone();
    long dayCount = ChronoUnit.DAYS.between(LocalDate.parse(request.date()), date);
    return new RunTimes(
        Instant.ofEpochMilli(request.startAtMillis()).atZone(zone).plusDays(dayCount).toInstant(),
        Instant.ofEpochMilli(request.cutoffMillis()).atZone(zone).plusDays(dayCount).toInstant(),
        !request.waitsForStart(),
        exclusion);
  }

  private @Nullable String findExclusion(AgentConfig agent, OpenRun run) {
    AgentIdentity identity = agent.withMinMoversFloor(floors.getFloor(agent)).toIdentity();
    if (run.policy().roster().findIndex(agent.number()) < 0) {
      return "enrolled_later";
    }
    if (!identity.accepts(run.spec(), run.policy())) {
      return identity.acceptsMinMovers(run.spec(), run.policy().roster())
          ? "too_few_homes"
          : "min_movers";
    }
    return schedule
            .store()
            .findCurrent(agent.number(), run.request().date())
            .filter(latest -> identity.withholdsPlans(latest.getPlans(), run.policy().roster()))
            .isPresent()
        ? "exposure"
        : null;
  }
}
