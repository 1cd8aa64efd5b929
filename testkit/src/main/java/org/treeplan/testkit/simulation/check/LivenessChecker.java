package org.treeplan.testkit.simulation.check;

import static org.treeplan.testkit.simulation.Violation.require;

import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BinaryOperator;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.treeplan.core.plan.PlanSet;
import org.treeplan.core.search.StopReason;
import org.treeplan.protocol.message.Call;
import org.treeplan.protocol.message.IterationKind;
import org.treeplan.protocol.message.Message;
import org.treeplan.protocol.message.Poll;
import org.treeplan.protocol.message.RoleTask;
import org.treeplan.protocol.runtime.AgentFaults;
import org.treeplan.protocol.runtime.Peers;
import org.treeplan.protocol.topology.Topology;
import org.treeplan.testkit.simulation.ClusterShape;
import org.treeplan.testkit.simulation.Observer;
import org.treeplan.testkit.simulation.PlanDisk;
import org.treeplan.testkit.simulation.Simulation;
import org.treeplan.testkit.simulation.Violation.Invariant;

/**
 * Checks that a run is final before its cutoff, and that slow and returning homes get to join and
 * to move.
 */
public final class LivenessChecker implements Observer {
  private static final long MIN_LEAD_MILLIS = 20_000;

  private final Simulation simulation;
  private final RoundChecker rounds;

  /** Per run, the agents whose reply to a move iteration was in time for their holders' list. */
  private final Map<RunTruth, BitSet> listedAgents = new HashMap<>();

  private final Set<RunTruth> polledRuns = new HashSet<>();
  private final Map<Long, Poll> pollsByRun = new HashMap<>();
  private final IdentityHashMap<Poll, Topology> topologiesByPoll = new IdentityHashMap<>();

  public LivenessChecker(Simulation simulation, RoundChecker rounds) {
    this.simulation = simulation;
    this.rounds = rounds;
  }

  @Override
  public void onSend(int from, int to, Message message, byte[] bytes) {
    if (message instanceof Message.RelayPoll relay) {
      polledRuns.add(rounds.getRun(relay.poll().getRun()));
      // Relays ignore the polls of a deposed leader.
      Poll newest =
          pollsByRun.merge(
              relay.poll().getRun(),
              relay.poll(),
              BinaryOperator.maxBy(Comparator.comparingLong(Poll::iteration)));
      if (newest.iteration() != relay.poll().iteration()) {
        return;
      }
      topologiesByPoll.clear();
    } else if (message instanceof Message.Forwarded forwarded
        && Peers.isHost(to)
        && forwarded.call() instanceof Call.RoleRequest request
        && request.task() instanceof RoleTask.CheckList list) {
      Poll poll = Objects.requireNonNull(pollsByRun.get(request.run()));
      if (poll.kind() == IterationKind.MOVE && poll.iteration() == list.scope().iteration()) {
        Topology topology = topologiesByPoll.computeIfAbsent(poll, rounds::getTopology);
        BitSet listed = getListedAgents(rounds.getRun(request.run()));
        Arrays.stream(list.memberIndexes())
            .forEach(position -> listed.set(topology.getMember(list.scope().cohort(), position)));
      }
    }
  }

  public void checkFinal(RunTruth run) {
    require(
        run.isFinal()
            && simulation.getLog().getCommittedState().getRun(run.getId()).finalizedAtMillis()
                <= run.getRequest().cutoffMillis(),
        Invariant.LIVE,
        () -> "run " + run.getId() + " is not final at its cutoff");
  }

  /**
   * A fresh run has no round 0 if its repeated plans are too few for a random split. Those of a
   * lookahead need a split of their own.
   *
   * @param mayJoin whether an agent's budget permits another join
   */
  void checkAbandoned(RunTruth run, IntPredicate mayJoin) {
    int splitSize = Math.max(run.getRequest().tree().minMovers(), WaitingChecker.MIN_SPLIT_SIZE);
    int firstAgent = simulation.getShape().getStandInCount();
    long maxZoneSize =
        IntStream.range(firstAgent, run.getAgentCount())
            .filter(agent -> isAvailable(run, agent) && mayJoin.test(agent))
            .boxed()
            .collect(Collectors.groupingBy(run.getGrid()::getZone, Collectors.counting()))
            .values()
            .stream()
            .max(Long::compare)
            .orElse(0L);
    require(
        maxZoneSize < 2L * splitSize
            || run.getRequest().includesLookahead()
            || !polledRuns.contains(run),
        Invariant.LIVE,
        () ->
            "run %s has no round, although a zone has %s available homes"
                .formatted(run.getId(), maxZoneSize));
  }

  /**
   * Requires a turn for each agent that {@code isAvailable} and does not wait, if those are enough
   * for a sum.
   */
  public void checkParticipation(RunTruth run, StopReason reason, IntPredicate isAvailable) {
    if (run.findBase().isPresent()
        && Set.of(StopReason.OPTIMAL, StopReason.STALLED, StopReason.LIMITS_MET).contains(reason)) {
      // An amendment that meets its limits moves no more agents than it needs.
      return;
    }
    BitSet listed = getListedAgents(run);
    int[] active =
        IntStream.range(0, run.getAgentCount())
            .filter(agent -> isAvailable.test(agent) && !run.isWaiting(agent))
            .toArray();
    if (active.length < run.getRequest().tree().minMovers()) {
      return;
    }
    BitSet excluded =
        Arrays.stream(active)
            .filter(agent -> !listed.get(agent))
            .collect(BitSet::new, BitSet::set, BitSet::or);
    require(
        excluded.isEmpty(),
        Invariant.LIVE,
        () -> describeAgents(excluded) + " never got to move in run " + run.getId());
  }

  /**
   * Returns whether {@code agent} is online and healthy, has the plans that it is counted at, and
   * submitted its latest ones before the final {@code run} opened or 20 s before its end.
   */
  boolean isAvailable(RunTruth run, int agent) {
    ClusterShape shape = simulation.getShape();
    if (agent >= shape.getStandInCount()
        && shape.enrolledCount() < 2 * run.getRequest().tree().minMovers()) {
      return false;
    }
    PlanDisk disk = simulation.getHost(agent).getDisk();
    List<PlanSet> stored = disk.getVersions(agent, run.getRequest().date());
    return !simulation.getDeviceFaults().isFaulty(agent)
        && simulation.getAgentFaults().getDelayNanos(agent) != AgentFaults.OFFLINE
        && !simulation
            .getPopulation()
            .mayRefuse(
                agent,
                run.getGrid().getMinMovers(run.getGrid().getZone(agent), run.getRequest().tree()))
        && !stored.isEmpty()
        && simulation.getHost(agent).isRunning()
        && (!disk.isDamaged()
            || (run.getRequest().getFrozenSlotCount() == 0
                && run.getCountedPlan(agent).findCandidate().stream()
                    .map(CountedPlan.Candidate::plans)
                    .allMatch(stored::contains)))
        && simulation.getSubmittedAtMillis(agent)
            <= Math.max(
                run.getOpenedAtMillis(),
                simulation.getLog().getCommittedState().getRun(run.getId()).finalizedAtMillis()
                    - MIN_LEAD_MILLIS);
  }

  private BitSet getListedAgents(RunTruth run) {
    return listedAgents.computeIfAbsent(run, unused -> new BitSet());
  }

  private static String describeAgents(BitSet agents) {
    return agents.cardinality() + " available agents (first: " + agents.nextSetBit(0) + ")";
  }
}
