package org.treeplan.testkit.simulation.check;

import static org.treeplan.testkit.simulation.Violation.require;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.treeplan.core.cost.Objective;
import org.treeplan.core.plan.Aggregate;
import org.treeplan.core.plan.PlanSet;
import org.treeplan.protocol.admission.OfferTable;
import org.treeplan.protocol.attendance.AgentStatus;
import org.treeplan.protocol.attendance.RunAttendance;
import org.treeplan.protocol.member.Selection;
import org.treeplan.protocol.message.Command;
import org.treeplan.protocol.message.IterationKind;
import org.treeplan.protocol.message.Message;
import org.treeplan.protocol.message.Reply;
import org.treeplan.protocol.run.Round;
import org.treeplan.protocol.run.RunGrid;
import org.treeplan.testkit.simulation.ClusterShape;
import org.treeplan.testkit.simulation.Observer;
import org.treeplan.testkit.simulation.SimulatedHost;
import org.treeplan.testkit.simulation.Simulation;
import org.treeplan.testkit.simulation.Violation.Invariant;

/** Checks that a final run has left no batch of offsets out, and reports the homes that wait. */
final class OffsetChecker implements Observer {
  private final Simulation simulation;
  private final RoundChecker rounds;

  private record Release(RunTruth run, OfferTable offers) {}

  private final List<Release> releases = new ArrayList<>();
  private final Map<Integer, Long> latestOfferIds = new HashMap<>();

  /** By agent, the latest iteration in which a relay has summed its offset. */
  private final Map<Integer, Long> offsetIterations = new HashMap<>();

  private long joinIteration = -1;

  /** The key of the run to which the iterations belong. Each run numbers its own. */
  private long polledRun;

  OffsetChecker(Simulation simulation, RoundChecker rounds) {
    this.simulation = simulation;
    this.rounds = rounds;
  }

  @Override
  public void onSend(int from, int to, Message message, byte[] bytes) {
    if (message instanceof Message.RelayPoll relay && relay.poll().kind() == IterationKind.JOIN) {
      if (relay.poll().grant().grant().run() != polledRun) {
        polledRun = relay.poll().grant().grant().run();
        offsetIterations.clear();
      }
      joinIteration = relay.poll().iteration();
    } else if (message instanceof Message.MemberAnswer answer && answer.offer().isPresent()) {
      latestOfferIds.put(answer.member().agent(), answer.offer().get().id());
    } else if (message instanceof Message.RelayReply reply
        && reply.run() == polledRun
        && reply.iteration() == joinIteration) {
      reply.sums().stream()
          .flatMapToInt(sum -> Arrays.stream(sum.agents()))
          .forEach(agent -> offsetIterations.put(agent, joinIteration));
    }
  }

  @Override
  public void onCommit(Command command, Reply reply, byte[] entry) {
    if (command instanceof Command.ReleaseBatches release && !(reply instanceof Reply.Refused)) {
      releases.add(
          new Release(
              rounds.getRun(release.run()),
              release.batches().stream().reduce(OfferTable.EMPTY, OfferTable::appendRows)));
    }
  }

  /** Checks the agents that {@code isAvailable} selects. Each of them has plans. */
  void checkFinal(RunTruth run, IntPredicate isAvailable) {
    if (run.findSpec().isEmpty()) {
      return;
    }
    int[] agents =
        IntStream.range(0, run.getLatestRound().agentCount()).filter(isAvailable).toArray();
    RunAttendance attendance = simulation.getLog().getCommittedState().getAttendance(run.getId());
    Arrays.stream(agents).forEach(agent -> checkStatus(run, agent, attendance.getStatus(agent)));

    ClusterShape shape = simulation.getShape();
    int minMovers = run.getRequest().tree().minMovers();
    int firstSecretAgent = shape.enrolledCount() >= 2 * minMovers ? shape.getStandInCount() : 0;
    RunGrid grid = run.getSpec().runGrid();
    BitSet released = new BitSet();
    releases.stream()
        .filter(release -> release.run().getRequest().date().equals(run.getRequest().date()))
        .forEach(release -> Arrays.stream(release.offers().agents()).forEach(released::set));
    int[] waiting =
        Arrays.stream(agents)
            .filter(
                agent ->
                    agent >= firstSecretAgent
                        && Arrays.stream(computeOffset(run, agent)).sum() != 0)
            .toArray();
    if (minMovers == 1) {
      // The ledger records no batch that hides nobody.
      checkRejection(run, findWholeBatch(run, waiting));
      return;
    }
    for (int zone = 0; zone < grid.grid().getZoneCount(); zone++) {
      int checkedZone = zone;
      long unopenedCount =
          Arrays.stream(waiting)
              .filter(agent -> grid.getZone(agent) == checkedZone && !released.get(agent))
              .count();
      require(
          unopenedCount < minMovers,
          Invariant.LIVE,
          () ->
              "run %s never opened the offsets of %s agents in zone %s"
                  .formatted(run.getId(), unopenedCount, checkedZone));
    }
    // A batch that has lost a member may not be opened again.
    releases.stream()
        .filter(release -> release.run().equals(run))
        .reduce((older, newer) -> newer)
        .map(Release::offers)
        .filter(
            last ->
                last.streamRows()
                    .allMatch(
                        row ->
                            Arrays.binarySearch(waiting, last.agents()[row]) >= 0
                                && latestOfferIds.getOrDefault(last.agents()[row], 0L)
                                    == last.ids()[row]))
        .ifPresent(last -> checkRejection(run, last.agents()));
  }

  /** Returns {@code waiting}, and the other agents whose offsets were last polled with theirs. */
  private int[] findWholeBatch(RunTruth run, int[] waiting) {
    long batchIteration =
        Arrays.stream(waiting)
            .mapToLong(agent -> offsetIterations.getOrDefault(agent, -1L))
            .min()
            .orElse(-1);
    return batchIteration < 0 || polledRun != run.getSpec().key()
        ? waiting
        : offsetIterations.keySet().stream()
            .mapToInt(Integer::intValue)
            .filter(
                agent ->
                    offsetIterations.getOrDefault(agent, -1L) >= batchIteration
                        && !listVersions(run, agent).isEmpty())
            .toArray();
  }

  /** A home waits exactly if the committed round does not count the plan that it follows. */
  private void checkStatus(RunTruth run, int agent, AgentStatus status) {
    Selection selection = run.getLatestSelection(agent);
    PlanSet latest = getLatestPlans(run, agent);
    int[] counted = selection.countedWatts();
    int firstSlot = run.getRequest().getFrozenSlotCount();
    int endSlot = run.getRequest().getDaySlotCount();
    boolean isAtLatestPlan =
        IntStream.range(0, latest.getPlanCount())
            .anyMatch(
                index ->
                    Arrays.equals(
                        latest.getWatts(index), firstSlot, endSlot, counted, firstSlot, endSlot));
    boolean isSelected =
        selection.kind() == Selection.Kind.PLAN
            && run.getToken(agent).digest() == run.getToken(agent).getAnchorDigest()
            && selection.plans().orElseThrow().hasSameContent(latest)
            && getHost(agent)
                .findInstruction(
                    simulation.getPopulation().getIdentity(agent), run.getRequest().date())
                .filter(instruction -> instruction.plan().planIndex() == selection.planIndex())
                .isPresent();
    require(
        status == AgentStatus.WAITING ? !isSelected : isAtLatestPlan,
        Invariant.REPORTED,
        () ->
            "run %s lists agent %s as %s, but counts it as %s (at one of its latest plans: %s)"
                .formatted(run.getId(), agent, status, selection.kind(), isAtLatestPlan));
  }

  /**
   * Released offsets may stay out only if adding them to the final round raises its cost, or the
   * worst shortfall above that of round 0.
   */
  private void checkRejection(RunTruth run, int[] agents) {
    RunGrid grid = run.getSpec().runGrid();
    Round round = run.getLatestRound();
    List<long[]> zoneTotals = new ArrayList<>();
    LimitChecker.listZoneTotals(run, round).forEach(total -> zoneTotals.add(total.clone()));

    for (int agent : agents) {
      Aggregate.add(zoneTotals.get(grid.getZone(agent)), computeOffset(run, agent));
    }
    Objective objective = run.getRequest().search().objective();
    require(
        grid.grid()
                    .computeCost(objective, Aggregate.sum(zoneTotals), zoneTotals)
                    .compareTo(
                        grid.grid().computeCost(objective, round.total(), round.listZoneTotals()))
                >= 0
            || LimitChecker.raisesWorstShortfall(run, zoneTotals),
        Invariant.LIVE,
        () ->
            "run %s leaves out the offsets of %s agents, which lower its cost"
                .formatted(run.getId(), agents.length));
  }

  /**
   * Returns the latest default plan minus the anchor, in the unfrozen slots of the delivery day.
   */
  private long[] computeOffset(RunTruth run, int agent) {
    Selection anchor = run.resolveToken(agent, run.getToken(agent).withoutShift());
    PlanSet latest = getLatestPlans(run, agent);
    int[] defaultWatts = latest.getWatts(latest.getDefaultIndex());
    long[] offset = new long[Aggregate.getWidth(anchor.countedWatts().length)];
    IntStream.range(run.getRequest().getFrozenSlotCount(), run.getRequest().getDaySlotCount())
        .forEach(slot -> offset[slot] = (long) defaultWatts[slot] - anchor.watts()[slot]);
    return offset;
  }

  private PlanSet getLatestPlans(RunTruth run, int agent) {
    return listVersions(run, agent).get(0);
  }

  private List<PlanSet> listVersions(RunTruth run, int agent) {
    return getHost(agent).getDisk().getVersions(agent, run.getRequest().date());
  }

  private SimulatedHost getHost(int agent) {
    return simulation.getHosts().get(simulation.getShape().getHost(agent));
  }
}
