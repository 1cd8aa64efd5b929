package org.treeplan.testkit.simulation.check;

import static org.treeplan.testkit.simulation.Violation.require;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.treeplan.core.cost.Cost;
import org.treeplan.core.plan.Aggregate;
import org.treeplan.core.plan.Freeze;
import org.treeplan.protocol.ledger.LedgerState;
import org.treeplan.protocol.message.Command;
import org.treeplan.protocol.message.Message;
import org.treeplan.protocol.message.Poll;
import org.treeplan.protocol.message.Reply;
import org.treeplan.protocol.privacy.RosterPolicy;
import org.treeplan.protocol.run.Round;
import org.treeplan.protocol.run.RunPhase;
import org.treeplan.protocol.run.RunSpec;
import org.treeplan.protocol.run.RunStatus;
import org.treeplan.protocol.topology.Topology;
import org.treeplan.testkit.simulation.LedgerTraffic;
import org.treeplan.testkit.simulation.Observer;
import org.treeplan.testkit.simulation.Simulation;
import org.treeplan.testkit.simulation.Violation.Invariant;

/**
 * Builds each run's {@link RunTruth} from the log, and checks that every round is exact and no
 * worse than the last.
 */
public final class RoundChecker implements Observer {
  private final Simulation simulation;
  private final LedgerState state;
  private final TokenMap tokens;
  private final ReplyDecoder replies;
  private final DeliveryChecker deliveries;
  private final List<RunTruth> runs = new ArrayList<>();
  private final List<RunTruth> abandonedRuns = new ArrayList<>();
  private final List<RunTruth> unfinishedRuns = new ArrayList<>();

  /** A host gets neither the whole roster nor all zones. */
  private final Map<Long, RunSpec> openedSpecs = new HashMap<>();

  private final Map<Long, RunTruth> runsByKey = new HashMap<>();
  private final List<TotalTruth> recordedTotals = new ArrayList<>();

  public RoundChecker(Simulation simulation) {
    this.simulation = simulation;
    state = simulation.getLog().getCommittedState();
    tokens = new TokenMap(simulation.getShape().agentCount());
    replies = new ReplyDecoder(simulation, this, tokens);
    deliveries = new DeliveryChecker(simulation, this, tokens);
  }

  /** Returns the runs that are neither lost nor abandoned, in the order of opening. */
  public List<RunTruth> getRuns() {
    return runs;
  }

  /**
   * Returns the runs since the last restore that have ended without a round, and left an earlier
   * result in force.
   */
  public List<RunTruth> getAbandonedRuns() {
    return abandonedRuns;
  }

  public RunTruth getRun(long key) {
    return Objects.requireNonNull(runsByKey.get(key));
  }

  public boolean hasUnfinishedRuns() {
    return !unfinishedRuns.isEmpty();
  }

  public DeliveryChecker getDeliveries() {
    return deliveries;
  }

  public ReplyDecoder getReplies() {
    return replies;
  }

  /** Returns each total whose tokens the ledger has ever recorded, committed or lost, in order. */
  public List<TotalTruth> getRecordedTotals() {
    return recordedTotals;
  }

  /** Returns the layout that {@code poll} belongs to. */
  public Topology getTopology(Poll poll) {
    RunSpec spec = getRun(poll.getRun()).getSpec();
    RosterPolicy policy =
        new RosterPolicy(state.createRosterIndex(spec.roster()), spec.request().tree());
    return new Topology(
        poll.grant().grant().createPlacement(policy),
        spec.createZoneIndex(),
        policy.settings(),
        poll.layout());
  }

  @Override
  public void onDeliver(int from, int to, Message message) {
    replies.onDeliver(from, to, message);
  }

  @Override
  public void onSend(int from, int to, Message message, byte[] bytes) {
    replies.onSend(from, to, message, bytes);
    if (LedgerTraffic.findReply(message).orElse(null) instanceof Reply.Spec reply
        && !runsByKey.containsKey(reply.spec().key())) {
      findRun(reply.spec().number())
          .ifPresent(
              run -> {
                RunSpec opened = Objects.requireNonNull(openedSpecs.get(reply.spec().key()));
                run.setSpec(reply.spec().withAgents(opened.roster(), opened.runGrid()));
                runsByKey.put(reply.spec().key(), run);
              });
    }
  }

  @Override
  public void onRestore() {
    Set<Integer> finalNumbers =
        state.listRuns().stream()
            .filter(status -> status.phase() == RunPhase.FINAL)
            .map(RunStatus::number)
            .collect(Collectors.toSet());
    runs.stream()
        .filter(run -> !finalNumbers.contains(run.getNumber()))
        .forEach(RunTruth::markLost);
    runs.removeIf(RunTruth::isLost);
    deliveries.recordRestore();
    unfinishedRuns.clear();
    abandonedRuns.clear();
  }

  @Override
  public void onCommit(Command command, Reply reply, byte[] entry) {
    state.listUnfinishedSpecs().forEach(spec -> openedSpecs.putIfAbsent(spec.key(), spec));
    deliveries.recordCommit(command, reply);
    if (reply instanceof Reply.Opened opened && !(command instanceof Command.OpenDelivery)) {
      addRun(state.getRun(opened.id()));
    } else if (command instanceof Command.SetHorizon horizon && reply instanceof Reply.Done) {
      Optional.ofNullable(runsByKey.get(horizon.run()))
          .ifPresent(run -> run.setLookaheadZones(horizon.lookaheadZones()));
    }
    for (RunTruth run : unfinishedRuns) {
      RunStatus status = state.getRun(run.getId());
      run.setRequest(status.request());
      status.latestRound().ifPresent(round -> checkLatestRound(run, round, command));
      if (status.phase() == RunPhase.ABANDONED) {
        run.markLost();
        runs.remove(run);
        abandonedRuns.add(run);
      }
    }
    unfinishedRuns.removeIf(run -> run.isFinal() || run.isLost());
    if (command instanceof Command.RecordTokens record && reply instanceof Reply.Done) {
      RunTruth run = getRun(record.run());
      run.recordTokens(record)
          .map(table -> run.createTotal("the total " + Long.toHexString(record.id()), table))
          .ifPresent(recordedTotals::add);
    }
  }

  private Optional<RunTruth> findRun(int number) {
    return Stream.concat(runs.stream(), deliveries.getRuns().stream())
        .filter(run -> run.getNumber() == number)
        .findFirst();
  }

  private void addRun(RunStatus status) {
    if (findRun(status.number()).isPresent() || status.phase() == RunPhase.ABANDONED) {
      return;
    }
    Optional<RunTruth> base =
        runs.stream()
            .filter(earlier -> status.request().findBase().isPresent() && earlier.isFinal())
            .filter(earlier -> earlier.getRequest().date().equals(status.request().date()))
            .reduce((older, newer) -> newer);
    RunTruth run = new RunTruth(simulation, tokens, status, base);
    runs.add(run);
    unfinishedRuns.add(run);
  }

  private void checkLatestRound(RunTruth run, Round round, Command command) {
    if (round.number() == 1 && run.getRounds().isEmpty() && run.findBase().isPresent()) {
      // The inherited result becomes round 0 together with the first improvement.
      addRound(run, state.getRounds(run.getId()).get(0));
    }
    if (round.number() != run.getRounds().size() - 1) {
      require(
          round.number() == run.getRounds().size(),
          Invariant.DURABLE,
          () -> describeRound(run, round) + " follows " + run.getRounds().size() + " rounds");
      TotalTruth before = run.createTotal("the previous round", run.getTokens());
      if (command instanceof Command.CommitJoins commit && !round.isFinal()) {
        run.commitTokens(commit.id());
      } else if (command instanceof Command.CommitRound commit && !round.isFinal()) {
        run.commitTokens(commit.id());
      }
      addRound(run, round);
      checkCost(run, round, before);
    }
    if (round.isFinal()) {
      run.markFinal();
    }
  }

  /** Only the first round of an amendment may cost more, if it counts new plans or an opt-out. */
  private void checkCost(RunTruth run, Round round, TotalTruth before) {
    if (round.number() == 0
        && (run.findBase().isEmpty()
            || IntStream.range(0, run.getAgentCount())
                .anyMatch(agent -> hasNewPlan(run, agent, before.plans()[agent])))) {
      return;
    }
    require(
        computeCost(run, LimitChecker.listZoneTotals(run, round))
                .compareTo(computeCost(run, before.computeZoneTotals()))
            <= 0,
        Invariant.MONOTONE,
        () -> describeRound(run, round) + " costs more than the previous round");
  }

  private boolean hasNewPlan(RunTruth run, int agent, CountedPlan inherited) {
    CountedPlan counted = run.getCountedPlan(agent);
    return counted.isUpdatedSince(inherited)
        || (!counted.equals(inherited)
            && simulation.getPopulation().hasEverOptedOut(agent, run.getRequest().date()));
  }

  static Cost computeCost(RunTruth run, List<long[]> zoneTotals) {
    return run.getGrid()
        .grid()
        .computeCost(run.getRequest().search().objective(), Aggregate.sum(zoneTotals), zoneTotals);
  }

  private void addRound(RunTruth run, Round round) {
    TotalTruth truth = run.createTotal("round " + round.number(), run.getTokens());
    List<long[]> zoneSums = truth.computeZoneTotals();
    long[] sum = Aggregate.sum(zoneSums);
    require(
        Arrays.equals(sum, round.total()),
        Invariant.EXACT,
        () ->
            "%s has total %s, but its plans sum to %s"
                .formatted(truth.describe(), Arrays.toString(round.total()), Arrays.toString(sum)));
    require(
        Arrays.deepEquals(zoneSums.toArray(), LimitChecker.listZoneTotals(run, round).toArray()),
        Invariant.EXACT,
        () -> truth.describe() + " has a zone total that is not the sum of the zone's plans");
    short[] planIndexes = new short[run.getAgentCount()];
    for (int agent = 0; agent < planIndexes.length; agent++) {
      planIndexes[agent] =
          truth
              .plans()[agent]
              .findCandidate()
              .map(CountedPlan.Candidate::index)
              .orElse(-1)
              .shortValue();
    }
    int[][] watts = Arrays.stream(truth.plans()).map(CountedPlan::getWatts).toArray(int[][]::new);
    checkFrozenSlots(run, round, watts);
    run.getRounds()
        .add(
            new RunTruth.CommittedRound(
                round, simulation.getEvents().getNanos(), planIndexes, watts));
  }

  /** A token of an earlier round or run would pass the check of the replies. */
  private static void checkFrozenSlots(RunTruth run, Round round, int[][] watts) {
    Freeze freeze = run.getRequest().getFreeze();
    Optional.of(run)
        .filter(own -> !own.getRounds().isEmpty())
        .or(run::findBase)
        .map(earlier -> earlier.getRounds().get(earlier.getRounds().size() - 1).watts())
        .ifPresent(
            before ->
                require(
                    IntStream.range(0, watts[0].length)
                        .filter(freeze::isFrozen)
                        .allMatch(
                            slot ->
                                IntStream.range(0, before.length)
                                    .allMatch(agent -> before[agent][slot] == watts[agent][slot])),
                    Invariant.EXACT,
                    () -> describeRound(run, round) + " changes a frozen slot"));
  }

  private static String describeRound(RunTruth run, Round round) {
    return "round " + round.number() + " of run " + run.getId();
  }
}
