package org.treeplan.testkit.simulation.check;

import static org.treeplan.testkit.simulation.Violation.require;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.treeplan.core.plan.Aggregate;
import org.treeplan.core.plan.PlanSet;
import org.treeplan.protocol.ledger.LedgerState;
import org.treeplan.protocol.member.MeterReadings;
import org.treeplan.protocol.message.Command;
import org.treeplan.protocol.message.Message;
import org.treeplan.protocol.message.Reply;
import org.treeplan.protocol.privacy.RosterPolicy;
import org.treeplan.protocol.run.Round;
import org.treeplan.protocol.run.RunPhase;
import org.treeplan.protocol.run.RunStatus;
import org.treeplan.protocol.runtime.AgentFaults;
import org.treeplan.testkit.simulation.Observer;
import org.treeplan.testkit.simulation.Simulation;
import org.treeplan.testkit.simulation.Violation;
import org.treeplan.testkit.simulation.Violation.Invariant;

/**
 * Checks the delivery runs. Each reply must lead to readings that its home has submitted, with the
 * result's plan in their gaps. Each round must count every home once, at such readings or at that
 * plan, and state how many homes and gaps those are.
 */
public final class DeliveryChecker {
  private record Key(int agent, String date) {}

  /** How a home's readings differ from its counted load. Only equal kinds complete a split. */
  private enum Difference {
    ENERGY,
    /** Some slots differ, and their sum does not. */
    LOAD,
    /** No slot differs, so {@code min_movers} such homes need no split. */
    COVERAGE
  }

  private record Group(int zone, Difference difference) {}

  private final Simulation simulation;
  private final LedgerState state;
  private final RoundChecker rounds;
  private final TokenMap tokens;
  private final List<RunTruth> runs = new ArrayList<>();
  private final Map<Key, List<MeterReadings>> submissions = new HashMap<>();
  private final Map<CountedPlan, MeterReadings> readingsByLoad = new HashMap<>();

  /** Per agent, the {@code minRepeaterCount} of its latest answer. */
  private final Map<Integer, Integer> minRepeaterCounts = new HashMap<>();

  DeliveryChecker(Simulation simulation, RoundChecker rounds, TokenMap tokens) {
    this.simulation = simulation;
    this.rounds = rounds;
    this.tokens = tokens;
    state = simulation.getLog().getCommittedState();
    simulation.addObserver(
        new Observer() {
          @Override
          public void onSend(int from, int to, Message message, byte[] bytes) {
            if (message instanceof Message.MemberAnswer answer && answer.member().agent() >= 0) {
              minRepeaterCounts.put(answer.member().agent(), answer.update().minRepeaterCount());
            }
          }
        });
  }

  /** Returns the delivery runs that no restore has lost, in the order of opening. */
  public List<RunTruth> getRuns() {
    return runs;
  }

  /** Replaces the readings on the host of {@code agent}. */
  public void submitReadings(int agent, String date, MeterReadings readings) {
    submissions.computeIfAbsent(new Key(agent, date), unused -> new ArrayList<>()).add(readings);
    simulation.getHost(agent).submitReadings(agent, date, readings);
  }

  /** Returns the readings at which the latest round of {@code run} counts {@code agent}. */
  public Optional<MeterReadings> findCountedReadings(RunTruth run, int agent) {
    return Optional.ofNullable(readingsByLoad.get(run.getCountedPlan(agent)));
  }

  /** Returns what the ledger states about {@code run}. */
  public RunStatus getStatus(RunTruth run) {
    return listStatuses(run.getRequest().date()).stream()
        .filter(status -> status.number() == run.getNumber())
        .findAny()
        .orElseThrow();
  }

  /**
   * Requires that the fault-free, final {@code run} reports each healthy home whose readings it
   * lacks, and that no zone has enough such homes of one {@link Difference}, and within their
   * budgets, for another update.
   */
  public void checkCoverage(RunTruth run) {
    Map<Group, Integer> counts = new LinkedHashMap<>();
    int[] uncountedAgents =
        IntStream.range(0, run.getAgentCount())
            .filter(agent -> isHealthy(run, agent) && findDifference(run, agent).isPresent())
            .toArray();
    Arrays.stream(uncountedAgents)
        .filter(agent -> !exceedsBudget(run, agent, uncountedAgents))
        .forEach(
            agent ->
                findDifference(run, agent)
                    .map(difference -> new Group(run.getGrid().getZone(agent), difference))
                    .ifPresent(group -> counts.merge(group, 1, Integer::sum)));
    counts.forEach(
        (group, count) -> {
          int minMovers = run.getSpec().getMinMovers(group.zone());
          require(
              count
                  < (group.difference() == Difference.COVERAGE
                      ? minMovers
                      : 2 * Math.max(minMovers, WaitingChecker.MIN_SPLIT_SIZE)),
              Invariant.LIVE,
              () ->
                  "run %s lacks the readings of %s healthy homes of %s"
                      .formatted(run.getId(), count, group));
        });
    int uncountedCount = uncountedAgents.length;
    int waitingCount = getStatus(run).waitingCount();
    require(
        waitingCount >= uncountedCount,
        Invariant.REPORTED,
        () ->
            "run %s reports %s waiting homes, but lacks the readings of %s"
                .formatted(run.getId(), waitingCount, uncountedCount));
  }

  /** Returns whether the zone's repeaters suffice for {@code agent}, even after a split. */
  private boolean hasEnoughRepeaters(RunTruth run, int agent, int[] uncountedAgents) {
    int zone = run.getGrid().getZone(agent);
    int splitSize = Math.max(run.getSpec().getMinMovers(zone), WaitingChecker.MIN_SPLIT_SIZE);
    int[] requiredCounts =
        Arrays.stream(uncountedAgents)
            .filter(other -> run.getGrid().getZone(other) == zone)
            .map(other -> minRepeaterCounts.getOrDefault(other, 0))
            .filter(count -> count > 0)
            .sorted()
            .toArray();
    return IntStream.range(0, requiredCounts.length)
        .anyMatch(
            index ->
                requiredCounts[index] >= minRepeaterCounts.getOrDefault(agent, 0)
                    && requiredCounts[index] <= index + 1 - splitSize);
  }

  /** The home's own statement counts only if the seen totals make it possible. */
  private boolean exceedsBudget(RunTruth run, int agent, int[] uncountedAgents) {
    List<TotalTruth> totals = WaitingChecker.listSeenTotals(rounds, run, agent);
    boolean areFirstReadings =
        totals.stream().noneMatch(total -> readingsByLoad.containsKey(total.plans()[agent]));
    List<int[]> loads =
        simulation.getHost(agent).getDisk().findReadings(agent, run.getRequest().date()).stream()
            .map(readings -> readings.fillGaps(getResult(run).getCountedPlan(agent).getWatts()))
            .toList();
    return minRepeaterCounts.getOrDefault(agent, 0) > 0
        && !hasEnoughRepeaters(run, agent, uncountedAgents)
        && !WaitingChecker.hasBudget(simulation, totals, run, agent, loads, areFirstReadings);
  }

  private boolean isHealthy(RunTruth run, int agent) {
    int minMovers = run.getSpec().getMinMovers(run.getGrid().getZone(agent));
    var policy =
        new RosterPolicy(state.createRosterIndex(run.getSpec().roster()), run.getRequest().tree());
    return policy.protectsAgent(agent)
        && policy.countsTowardMinMovers(agent)
        && simulation.getHost(agent).isRunning()
        && !simulation.getHost(agent).getDisk().isDamaged()
        && !simulation.getDeviceFaults().isFaulty(agent)
        && !simulation.getPopulation().mayRefuse(agent, minMovers)
        && simulation.getAgentFaults().getDelayNanos(agent) != AgentFaults.OFFLINE;
  }

  /** Empty if the latest readings of {@code agent} are counted, or are its standard profile. */
  private Optional<Difference> findDifference(RunTruth run, int agent) {
    Optional<MeterReadings> latest =
        simulation.getHost(agent).getDisk().findReadings(agent, run.getRequest().date());
    if (latest.isEmpty()) {
      return Optional.empty();
    }
    CountedPlan counted = run.getCountedPlan(agent);
    int[] watts = latest.get().fillGaps(getResult(run).getCountedPlan(agent).getWatts());
    if (Arrays.equals(watts, counted.getWatts())) {
      return Optional.of(Difference.COVERAGE)
          .filter(
              unused ->
                  counted.isJoined()
                      && !Arrays.equals(toAggregate(watts, latest), toAggregate(counted)));
    }
    // Leaving the standard profile discloses the energy, even if that stays the same.
    boolean keepsEnergy =
        counted.isJoined() && IntStream.of(watts).sum() == IntStream.of(counted.getWatts()).sum();
    return Optional.of(keepsEnergy ? Difference.LOAD : Difference.ENERGY);
  }

  void recordRestore() {
    for (RunTruth run : runs) {
      if (listStatuses(run.getRequest().date()).stream()
          .noneMatch(
              status -> status.number() == run.getNumber() && status.phase() == RunPhase.FINAL)) {
        run.markLost();
      }
    }
    runs.removeIf(RunTruth::isLost);
  }

  void recordCommit(Command command, Reply reply) {
    if (command instanceof Command.OpenDelivery open && reply instanceof Reply.Opened) {
      listStatuses(open.date()).stream()
          .filter(status -> status.request().nonce() == open.nonce() && status.phase().isActive())
          .filter(status -> runs.stream().noneMatch(run -> run.getNumber() == status.number()))
          .forEach(this::addRun);
    }
    for (RunTruth run : runs.stream().filter(other -> !other.isFinal()).toList()) {
      if (command instanceof Command.CommitRound commit
          && reply instanceof Reply.Done
          && rounds.getRun(commit.run()).equals(run)) {
        run.commitTokens(commit.id());
      }
      RunStatus status = getStatus(run);
      status.latestRound().ifPresent(round -> checkRound(run, round));
      if (status.phase() == RunPhase.FINAL) {
        run.markFinal();
      }
    }
  }

  /** Returns the load that a reply with the {@link Aggregate} {@code delta} leads to. */
  CountedPlan applyDelta(RunTruth run, int agent, CountedPlan previous, long[] delta) {
    long[] sum = delta.clone();
    if (previous.isJoined()) {
      Aggregate.add(sum, toAggregate(previous));
    }
    int[] planned = getResult(run).getCountedPlan(agent).getWatts();
    for (MeterReadings readings :
        submissions.getOrDefault(new Key(agent, run.getRequest().date()), List.of())) {
      int[] watts = readings.fillGaps(planned);
      if (Arrays.equals(sum, toAggregate(watts, Optional.of(readings)))) {
        var candidate =
            new CountedPlan.Candidate(new PlanSet(new int[][] {watts}, new long[1], 0), 0);
        CountedPlan next =
            previous.createSuccessor(watts, new long[0], candidate, /* isUpdated= */ true);
        readingsByLoad.put(next, readings);
        return next;
      }
    }
    throw new Violation(
        Invariant.EXACT,
        "agent %s replies in run %s with readings that it never submitted: %s"
            .formatted(agent, run.getId(), Arrays.toString(sum)),
        null);
  }

  private void addRun(RunStatus status) {
    RunTruth result =
        rounds.getRuns().stream()
            .filter(run -> run.isFinal() && run.getRequest().date().equals(status.request().date()))
            .reduce((older, newer) -> newer)
            .orElseThrow();
    RunTruth base =
        runs.stream()
            .filter(run -> getResult(run).equals(result))
            .reduce(result, (older, newer) -> newer);
    runs.add(new RunTruth(simulation, tokens, status, Optional.of(base)));
  }

  private void checkRound(RunTruth run, Round round) {
    long[][] sums = new long[run.getGrid().grid().getZoneCount()][round.total().length];
    for (int agent = 0; agent < run.getAgentCount(); agent++) {
      Aggregate.add(sums[run.getGrid().getZone(agent)], toAggregate(run.getCountedPlan(agent)));
    }
    require(
        Arrays.deepEquals(sums, round.listZoneTotals().toArray()),
        Invariant.EXACT,
        () ->
            "run %s has the total %s, but its homes' loads sum to %s"
                .formatted(run.getId(), Arrays.toString(round.total()), Arrays.deepToString(sums)));
  }

  private long[] toAggregate(CountedPlan load) {
    return toAggregate(load.getWatts(), Optional.ofNullable(readingsByLoad.get(load)));
  }

  private static long[] toAggregate(int[] watts, Optional<MeterReadings> readings) {
    Optional<MeterReadings> counted = readings.filter(latest -> !latest.isEmpty());
    long[] aggregate = new long[Aggregate.getWidth(watts.length)];
    Aggregate.addPlan(
        aggregate, watts, counted.map(MeterReadings::countGaps).orElse(0), counted.isPresent(), 1);
    return aggregate;
  }

  private static RunTruth getResult(RunTruth run) {
    return run.getRequest().getKind().countsReadings()
        ? getResult(run.findBase().orElseThrow())
        : run;
  }

  private List<RunStatus> listStatuses(String date) {
    return state.listDeliveryRuns(date);
  }
}
