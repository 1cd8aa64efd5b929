package org.treeplan.testkit.simulation.check;

import static org.treeplan.testkit.simulation.Violation.require;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.treeplan.core.cost.Cost;
import org.treeplan.core.plan.Aggregate;
import org.treeplan.core.plan.PlanSet;
import org.treeplan.protocol.ledger.LedgerState;
import org.treeplan.protocol.member.Selection;
import org.treeplan.protocol.message.Call;
import org.treeplan.protocol.message.Command;
import org.treeplan.protocol.message.Message;
import org.treeplan.protocol.message.Poll;
import org.treeplan.protocol.message.Reply;
import org.treeplan.protocol.privacy.RosterPolicy;
import org.treeplan.protocol.run.Round;
import org.treeplan.protocol.run.RunGrid;
import org.treeplan.protocol.run.RunRequest;
import org.treeplan.protocol.run.RunSpec;
import org.treeplan.protocol.run.RunStatus;
import org.treeplan.protocol.token.Token;
import org.treeplan.protocol.topology.Topology;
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
  private final List<RunTruth> runs = new ArrayList<>();
  private final List<RunTruth> unfinishedRuns = new ArrayList<>();
  private final Map<Long, RunTruth> runsByKey = new HashMap<>();

  public RoundChecker(Simulation simulation) {
    this.simulation = simulation;
    state = simulation.getLog().getCommittedState();
  }

  /** Returns all runs in the order of opening. */
  public List<RunTruth> getRuns() {
    return runs;
  }

  public RunTruth getRun(long key) {
    return Objects.requireNonNull(runsByKey.get(key));
  }

  public boolean hasUnfinishedRuns() {
    return !unfinishedRuns.isEmpty();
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
  public void onSend(int from, int to, Message message, byte[] bytes) {
    if (message instanceof Message.Forwarded forwarded
        && forwarded.call() instanceof Call.LedgerResponse response
        && response.reply() instanceof Reply.Spec reply) {
      RunTruth run = runs.get(reply.spec().number() - 1);
      run.setSpec(reply.spec());
      runsByKey.put(reply.spec().key(), run);
    }
  }

  @Override
  public void onCommit(Command command, Reply reply, byte[] entry) {
    if (reply instanceof Reply.Opened opened && state.getRun(opened.id()).number() > runs.size()) {
      RunTruth run = new RunTruth(simulation.getPopulation(), state.getRun(opened.id()));
      runs.stream()
          .filter(
              earlier ->
                  run.getRequest().findParent().isPresent()
                      && earlier.isFinal()
                      && earlier.getRequest().date().equals(run.getRequest().date()))
          .reduce((older, newer) -> newer)
          .ifPresent(run.getRequest().dropsShifts() ? run::inheritAnchors : run::inheritResult);
      runs.add(run);
      unfinishedRuns.add(run);
    }
    if (command instanceof Command.AddStoredBatch add && reply instanceof Reply.Done) {
      getRun(add.run()).addStoredBatch(add.batch());
    }
    for (RunTruth run : unfinishedRuns) {
      RunStatus status = state.getRun(run.getId());
      run.setRequest(status.request());
      status
          .latestRound()
          .ifPresent(
              round -> {
                if (round.number() == 1
                    && run.getRounds().isEmpty()
                    && run.getRequest().findParent().isPresent()) {
                  // The inherited result becomes round 0 together with the first improvement.
                  checkRound(run, state.getRounds(run.getId()).get(0));
                }
                if (round.number() != run.getRounds().size() - 1) {
                  addRound(run, round, command);
                }
                if (round.isFinal()) {
                  run.markFinal();
                }
              });
    }
    unfinishedRuns.removeIf(RunTruth::isFinal);
  }

  private void addRound(RunTruth run, Round round, Command command) {
    String name = "round " + round.number() + " of run " + run.getId();
    require(
        round.number() == run.getRounds().size(),
        Invariant.DURABLE,
        () -> name + " follows " + run.getRounds().size() + " rounds");
    if (command instanceof Command.CommitJoins commit && !round.isFinal()) {
      run.applyUpdates(commit.joins());
      run.freezeTokens();
    } else if (command instanceof Command.CommitRound commit
        && round.number() == 0
        && !round.isFinal()) {
      run.applyUpdates(commit.content());
    } else if (round.number() > 0) {
      run.applyUpdates(((Command.CommitRound) command).content());
      require(
          computeCost(run, round).compareTo(computeCost(run, run.getLatestRound())) <= 0,
          Invariant.MONOTONE,
          () -> name + " costs more than the previous round");
    }
    checkRound(run, round);
  }

  private Cost computeCost(RunTruth run, Round round) {
    return state
        .getRun(run.getId())
        .runGrid()
        .grid()
        .computeCost(run.getRequest().search().objective(), round.total(), round.listZoneTotals());
  }

  private void checkRound(RunTruth run, Round round) {
    String name = "round " + round.number() + " of run " + run.getId();
    RunGrid grid = run.findSpec().map(RunSpec::runGrid).orElse(RunGrid.NONE);
    long[][] zoneSums = new long[grid.grid().getZoneCount()][round.total().length];
    int[][] watts = new int[simulation.getShape().agentCount()][];
    short[] planIndexes = new short[simulation.getShape().agentCount()];
    for (int agent = 0; agent < planIndexes.length; agent++) {
      Selection selection = run.getLatestSelection(agent);
      require(
          selection.kind() != Selection.Kind.UNRESOLVED,
          Invariant.EXACT,
          () -> name + " counts agent " + selection.agent() + " at plans that it never submitted");
      watts[agent] =
          selection.kind() == Selection.Kind.ESTIMATE
              ? selection.countedWatts()
              : selection.watts();
      planIndexes[agent] = (short) selection.planIndex();
      long[] recorded = computeRecordedPlan(run, agent);
      int frozenCount = run.getRequest().getFrozenSlotCount();
      for (int slot = 0; slot < selection.countedWatts().length; slot++) {
        require(
            slot < frozenCount || recorded[slot] == selection.countedWatts()[slot],
            Invariant.EXACT,
            () ->
                name
                    + " does not count agent "
                    + selection.agent()
                    + " at its anchor plus its shift");
        recorded[slot] = selection.countedWatts()[slot];
      }
      Aggregate.add(zoneSums[grid.getZone(agent)], recorded);
    }
    long[] sum = Aggregate.sum(List.of(zoneSums));
    require(
        Arrays.equals(sum, round.total()),
        Invariant.EXACT,
        () ->
            name
                + " has total "
                + Arrays.toString(round.total())
                + ", but its selections sum to "
                + Arrays.toString(sum));
    require(
        grid.grid().isEmpty() || Arrays.deepEquals(zoneSums, round.listZoneTotals().toArray()),
        Invariant.EXACT,
        () -> name + " has a zone total that is not the sum of the zone's selections");
    run.getRounds()
        .add(
            new RunTruth.CommittedRound(
                round, simulation.getEvents().getNanos(), planIndexes, watts));
    AmendmentChecker.checkLatestRound(simulation, run);
  }

  /** Returns the agent's anchor plus its shift, as if no slot were frozen. */
  private static long[] computeRecordedPlan(RunTruth run, int agent) {
    RunRequest request = run.getRequest();
    long[] sum = new long[Aggregate.getWidth(request.getSlotCount())];
    Token token = run.getToken(agent);
    if (run.hasRevisedReference(agent, token)) {
      return run.computeAggregate(agent, token);
    }
    Selection anchor = run.resolveToken(agent, token.withoutShift());
    anchor
        .plans()
        .map(plans -> fitToHorizon(plans, request))
        .orElseGet(() -> new PlanSet(new int[][] {anchor.watts()}, new long[1], 0))
        .addTo(sum, Math.max(0, anchor.planIndex()), 1);
    if (token.isJoined()) {
      Selection candidate =
          run.resolveToken(
              agent, new Token(token.iteration(), token.ciphertext(), token.digest(), 0));
      PlanSet plans = fitToHorizon(candidate.plans().orElseThrow(), request);
      plans.addTo(sum, candidate.planIndex(), 1);
      plans.addTo(sum, plans.getDefaultIndex(), -1);
    }
    return sum;
  }

  static PlanSet fitToHorizon(PlanSet plans, RunRequest request) {
    return fitToHorizon(plans, plans.getWatts(plans.getDefaultIndex()), request);
  }

  /** Restates the members' rule, for days without a DST transition. */
  static PlanSet fitToHorizon(PlanSet plans, int[] reference, RunRequest request) {
    if (plans.getSlotCount() == request.getSlotCount()) {
      return plans;
    }
    boolean hasPrices = request.countsUnderPrices();
    int[][] watts = new int[plans.getPlanCount()][request.getSlotCount()];
    for (int index = 0; index < watts.length; index++) {
      int[] own = plans.getWatts(index);
      int[] morning = hasPrices ? reference : own;
      Arrays.setAll(
          watts[index],
          slot -> slot < own.length ? own[slot] : morning[slot - request.getDaySlotCount()]);
    }
    return new PlanSet(
        watts,
        IntStream.range(0, watts.length).mapToLong(plans::getLocalCost).toArray(),
        plans.getDefaultIndex());
  }
}
