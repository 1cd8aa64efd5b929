package org.treeplan.node.ledgerapi;

import java.time.Instant;
import java.time.ZoneId;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import org.treeplan.core.cost.Limits;
import org.treeplan.protocol.attendance.AgentCondition;
import org.treeplan.protocol.attendance.AgentStatus;
import org.treeplan.protocol.attendance.RunAttendance;
import org.treeplan.protocol.run.Assessment;
import org.treeplan.protocol.run.RunPhase;
import org.treeplan.protocol.run.RunStatus;
import org.treeplan.protocol.run.RunTerms;

/** Finds what is wrong with a run, and the operator's next step. The most severe comes first. */
final class RunWarnings {
  static final String CANCELLED_CODE = "cancelled";
  static final String FROZEN_LIMITS_CODE = "frozen_limits_not_met";
  static final String WAIT_STEP = "Wait: the search is still running.";
  private static final DateTimeFormatter TIME_FORMAT =
      DateTimeFormatter.ofPattern("HH:mm 'on' yyyy-MM-dd", Locale.ROOT);

  private final List<Warning> warnings = new ArrayList<>();
  private final RunStatus run;
  private final RunAttendance attendance;
  private final String repeatStep;

  private RunWarnings(RunStatus run, RunAttendance attendance) {
    this.run = run;
    this.attendance = attendance;
    repeatStep = "repeat the day with " + Warning.formatRepeatCommand(run.request().date()) + ".";
  }

  static List<Warning> listWarnings(
      RunStatus run,
      RunAttendance attendance,
      Optional<String> replacement,
      List<Warning> resultWarnings,
      List<NodeView> nodes,
      int offsetCount,
      int omittedHomeCount,
      NodeAccess access) {
    if (replacement.isPresent()) {
      return List.of(
          new Warning(
              "replaced",
              "Run " + replacement.get() + " has replaced this run.",
              "Use that run: the homes follow it.",
              null));
    }
    RunWarnings finder = new RunWarnings(run, attendance);
    finder.checkResult();
    finder.warnings.addAll(GridWarnings.listWarnings(run, nodes));
    List<Limits.Violation> violations = run.listTotalViolations(/* isFrozen= */ false);
    finder.checkLimits(
        violations.stream().filter(slot -> slot.totalWatts() > slot.limitWatts()).toList(),
        "above the upper");
    finder.checkLimits(
        violations.stream().filter(slot -> slot.totalWatts() < slot.limitWatts()).toList(),
        "below the lower");
    finder.checkFrozenLimits(run.listTotalViolations(/* isFrozen= */ true));
    finder.warnings.addAll(resultWarnings);
    finder.warnings.addAll(UncheckedLimits.listWarnings(run, access));
    finder.checkRoster(omittedHomeCount);
    finder.checkDevices();
    finder.checkParticipation(offsetCount);
    return finder.warnings;
  }

  static List<Warning> listCancellations(
      RunStatus run, Optional<Assessment> assessment, Optional<RunStatus> base) {
    RunTerms terms = run.request().terms();
    if (!terms.isConditional()) {
      return List.of(createCancellation(run));
    }
    if (assessment.filter(figures -> terms.isDryRun() || !figures.meetsLimits()).isEmpty()) {
      return List.of(
          new Warning(
              "no_assessment",
              "This run ended before its search did, and has changed nothing.",
              "Check that the homes are online with plans, and repeat it with a later cutoff.",
              null));
    }
    List<Warning> warnings = new ArrayList<>();
    if (!terms.isDryRun()) {
      warnings.add(createUnmetCondition(base));
    }
    int waitingCount = assessment.orElseThrow().waitingCount();
    if (waitingCount > 0) {
      warnings.add(
          new Warning(
              "homes_not_counted",
              "The verdict takes %s at their earlier plans, which they do not follow."
                  .formatted(formatCount(waitingCount, "waiting home")),
              "Count them with 'treeplan run --date %s --rolling', and ask again."
                  .formatted(run.request().date()),
              null));
    }
    return warnings;
  }

  private static Warning createUnmetCondition(Optional<RunStatus> base) {
    return new Warning(
        "condition_not_met",
        "This run did not meet every limit, and has changed nothing.",
        base.filter(result -> !result.listShortfalls().isEmpty())
            .map(
                result ->
                    "Run %s already misses a limit, which 'treeplan status' names. Meet or lift that, or omit --only-if-met."
                        .formatted(result.id()))
            .orElse("Ask for less, or omit --only-if-met to get as near as possible."),
        null);
  }

  private static Warning createCancellation(RunStatus run) {
    return new Warning(
        CANCELLED_CODE,
        "This fresh run was cancelled before its first round, by a run for the next day or because no plans were counted by its cutoff.",
        "The homes keep the earlier result. To change it, amend the day with "
            + Warning.formatRepeatCommand(run.request().date())
            + ".",
        null);
  }

  static boolean isSearching(RunStatus run) {
    return run.phase().isActive() && !run.health().converged();
  }

  private void checkRoster(int omittedHomeCount) {
    if (omittedHomeCount > 0) {
      warnings.add(
          new Warning(
              "homes_not_in_roster",
              "Homes that enrolled after this date's first result and cannot take part in it: "
                  + omittedHomeCount
                  + ". One with a new device is counted as before; one with a new fallback curve is not counted.",
              "Nothing: they take part from the next date.",
              null));
    }
  }

  private void checkResult() {
    if (run.phase() == RunPhase.ABANDONED) {
      warnings.add(
          new Warning(
              "abandoned",
              "A restore of the ledger abandoned this run.",
              "To get a result, " + repeatStep,
              null));
    } else if (run.latestRound().isPresent() && run.joinedCount() == 0) {
      warnings.add(
          new Warning(
              "no_homes",
              "No home has joined: the total consists of standard profiles, and no home has a plan.",
              "Once at least %s homes are online with plans, %s"
                  .formatted(run.request().tree().minMovers(), repeatStep),
              null));
    }
  }

  private void checkLimits(List<Limits.Violation> violations, String side) {
    if (!violations.isEmpty()) {
      warnings.add(
          new Warning(
              "limits_not_met",
              "The limits are not met in " + describeViolations(violations, side + " limit"),
              isSearching(run)
                  ? WAIT_STEP
                  : "Tell the grid operator, or get more flexible plans or wider limits and "
                      + repeatStep,
              null));
    }
  }

  private void checkFrozenLimits(List<Limits.Violation> violations) {
    if (!violations.isEmpty()) {
      warnings.add(
          new Warning(
              FROZEN_LIMITS_CODE,
              "The run cannot change its frozen slots, and does not judge them. The total misses a limit in "
                  + describeViolations(violations, "outside the limit"),
              "Tell the grid operator.",
              null));
    }
  }

  private String describeViolations(List<Limits.Violation> violations, String side) {
    BitSet slots = new BitSet();
    violations.forEach(violation -> slots.set(violation.slot()));
    return String.format(
        Locale.ROOT,
        "%s, by up to %,d W %s: %s.",
        formatCount(violations.size(), "slot"),
        violations.stream().mapToLong(Limits.Violation::computeDistanceWatts).max().orElseThrow(),
        side,
        SlotRanges.describeSlots(
            slots, (start, end) -> SlotRanges.describePeriod(run.request(), start, end)));
  }

  private void checkDevices() {
    addHomes(
        "faulty",
        AgentStatus.FAULTY,
        attendance.countAgents(AgentStatus.FAULTY),
        "with a faulty device, excluded from the search",
        "Have the household restart its host. If the fault returns, enroll the device again with 'treeplan enroll replace ID'.");
    addHomes(
        "wrong_wire_version",
        AgentStatus.INCOMPATIBLE,
        attendance.countAgents(AgentCondition.WRONG_WIRE_VERSION),
        "with incompatible software",
        "Have the household install the release that the replicas run.");
    addHomes(
        "privacy_floors",
        AgentStatus.INCOMPATIBLE,
        attendance.countAgents(AgentCondition.REFUSING),
        "with privacy floors above this run's settings",
        "A site above 25 kW RMS must accept exposure. Otherwise use the default privacy settings or stricter ones, and "
            + repeatStep);
  }

  private void checkParticipation(int waitingCount) {
    int minMovers = run.request().tree().minMovers();
    addHomes(
        "too_few_enrolled",
        AgentStatus.WAITING,
        attendance.countAgents(AgentCondition.TOO_FEW_ENROLLED),
        "enrolled but left out, to keep plans private from the operator",
        minMovers > 1
            ? "Enroll at least %s homes, twice min_movers. Stand-ins do not count."
                .formatted(2L * minMovers)
            : "Set min_movers above 1, and " + repeatStep);
    addHomes(
        "offline",
        AgentStatus.OFFLINE,
        attendance.countAgents(AgentCondition.UNREPORTED) < attendance.getSize()
                || run.latestRound().isPresent()
            ? attendance.countAgents(AgentStatus.OFFLINE)
            : 0,
        "offline",
        "Check that their hosts are running and can reach a gateway.");
    // Until round 0, homes are expected to be without plans or to wait.
    if (run.latestRound().isPresent()) {
      addHomes(
          "no_plans",
          AgentStatus.NO_PLANS,
          attendance.countAgents(AgentStatus.NO_PLANS),
          "online without plans",
          "Have the household check that its energy manager submits plans before the start.");
      checkWaitingHomes(awaitsGateClosure() ? 0 : waitingCount);
    }
  }

  /** Until the gate's update, the reserve waits by design, and no home is late. */
  private boolean awaitsGateClosure() {
    return run.phase().isActive()
        && run.gateClosureMillis() > run.startedAtMillis()
        && run.health().iterationCount() == 0
        && run.latestRound().filter(round -> round.number() == 0).isPresent();
  }

  private void checkWaitingHomes(int waitingCount) {
    String amendment = "amend the day with " + Warning.formatRepeatCommand(run.request().date());
    addHomes(
        "rise_not_counted",
        AgentStatus.WAITING,
        Math.min(waitingCount, run.health().revertedCount()),
        "whose plans came after gate closure, or were reserved for its update, and would raise the cost, so the total leaves out their changes",
        "To count them even at a higher cost, %s%s. For later days, set a later --gate-closure."
            .formatted(amendment, run.phase().isActive() ? " once this run is final" : ""));
    addHomes(
        "waiting",
        AgentStatus.WAITING,
        waitingCount,
        "waiting with late or revised plans, which the total, the limits and the bound leave out",
        "These homes follow their own plans, and no run counts a change in frozen slots. An update needs at least %s with new plans in a zone%s. If that many %s, %s."
            .formatted(
                formatCount(run.request().tree().minMovers(), "waiting home"),
                Arrays.stream(run.runGrid().zoneMinMovers()).min().stream()
                    .mapToObj(count -> ", or " + count + " in a small one")
                    .findAny()
                    .orElse(""),
                run.phase().isActive() ? "still wait at the cutoff" : "are waiting",
                amendment));
  }

  /** A final run's statuses are no longer updated, so its warnings name their time. */
  private void addHomes(
      String code, AgentStatus status, int count, String description, String nextStep) {
    if (count > 0) {
      String homes = formatCount(count, "home") + " " + description;
      warnings.add(
          new Warning(
              code,
              run.phase() == RunPhase.FINAL
                  ? "When the run ended at %s, it had %s.".formatted(formatFinalizedAt(), homes)
                  : homes + ".",
              nextStep,
              status.getName()));
    }
  }

  private String formatFinalizedAt() {
    return Instant.ofEpochMilli(run.finalizedAtMillis())
        .atZone(ZoneId.of(run.request().timeZone()))
        .format(TIME_FORMAT);
  }

  private static String formatCount(int count, String noun) {
    return String.format(Locale.ROOT, "%,d %s%s", count, noun, count == 1 ? "" : "s");
  }
}
