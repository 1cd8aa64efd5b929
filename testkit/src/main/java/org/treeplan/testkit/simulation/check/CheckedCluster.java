package org.treeplan.testkit.simulation.check;

import static org.treeplan.testkit.simulation.EventQueue.MILLISECOND;
import static org.treeplan.testkit.simulation.EventQueue.SECOND;

import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;
import java.util.function.IntSupplier;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.treeplan.core.calendar.DeliveryDay;
import org.treeplan.core.calendar.StandardProfile;
import org.treeplan.core.optimize.SearchSettings;
import org.treeplan.core.search.StopReason;
import org.treeplan.protocol.grid.GridDefinition;
import org.treeplan.protocol.ledger.Ledger;
import org.treeplan.protocol.ledger.LedgerState;
import org.treeplan.protocol.message.Command;
import org.treeplan.protocol.message.Message;
import org.treeplan.protocol.message.Reply;
import org.treeplan.protocol.run.RunRequest;
import org.treeplan.protocol.run.TreeSettings;
import org.treeplan.testkit.simulation.ClusterShape;
import org.treeplan.testkit.simulation.EventQueue;
import org.treeplan.testkit.simulation.Machine;
import org.treeplan.testkit.simulation.Observer;
import org.treeplan.testkit.simulation.SimulatedReplica;
import org.treeplan.testkit.simulation.Simulation;
import org.treeplan.testkit.simulation.Violation;

/** A {@link Simulation} with every checker attached, and the actions of its operator. */
public final class CheckedCluster {
  private static final long MAX_INTERRUPTION_NANOS = 700 * SECOND;
  private static final int MAX_ATTEMPT_COUNT = 10;

  private final Simulation simulation;
  private final RoundChecker rounds;
  private final LedgerChecker ledger;
  private final QueryChecker queries;
  private final LivenessChecker liveness;
  private final WaitingChecker waiting;
  private final ContainmentChecker containment;
  private final ConditionChecker conditions;
  private final CRC32C messageChecksum = new CRC32C();
  private Optional<GridDefinition> grid = Optional.empty();
  private Optional<RunRequest> firstRequest = Optional.empty();
  private final List<Command.StoreFloor> floors = new ArrayList<>();
  private final Set<Long> interruptedNonces = new HashSet<>();
  private int requestCount;
  private int restoreCount;
  private String lastRefusal = "none";
  private boolean hasInjectedFaults;
  private long lastCutoffNanos;

  public CheckedCluster(long seed, ClusterShape shape) {
    this(new Simulation(seed, shape, Optional.empty()));
  }

  public CheckedCluster(Simulation simulation) {
    this.simulation = simulation;
    rounds = new RoundChecker(simulation);
    ledger = new LedgerChecker(simulation, rounds);
    queries = new QueryChecker(simulation, rounds);
    liveness = new LivenessChecker(simulation, rounds);
    waiting = new WaitingChecker(simulation, rounds);
    containment = new ContainmentChecker(simulation);
    conditions = new ConditionChecker(simulation, rounds);
    List.of(rounds, ledger, queries, liveness, waiting, containment, conditions)
        .forEach(simulation::addObserver);
    simulation.addObserver(
        new Observer() {
          @Override
          public void onSend(int from, int to, Message message, byte[] bytes) {
            messageChecksum.update(bytes);
          }

          @Override
          public void onFault(String description) {
            hasInjectedFaults = true;
          }

          @Override
          public void onRestore() {
            requestCount = rounds.getRuns().size();
            restoreCount++;
          }

          @Override
          public void onCommit(Command command, Reply reply, byte[] entry) {
            if (command instanceof Command.OpenRun && reply instanceof Reply.Refused refused) {
              lastRefusal = refused.message();
            }
          }
        });
  }

  public Simulation getSimulation() {
    return simulation;
  }

  public RoundChecker getRounds() {
    return rounds;
  }

  public ContainmentChecker getContainment() {
    return containment;
  }

  public QueryChecker getQueries() {
    return queries;
  }

  public RunTruth getLatestRun() {
    return rounds.getRuns().get(rounds.getRuns().size() - 1);
  }

  /** Returns why the final {@code run} has ended. */
  public StopReason getStopReason(RunTruth run) {
    return simulation
        .getLog()
        .getCommittedState()
        .getRun(run.getId())
        .findStopReport()
        .orElseThrow()
        .reason();
  }

  /**
   * Returns a hash of the event count and all messages, which is equal for two executions of one
   * seed.
   */
  public long getTraceHash() {
    return simulation.getEvents().getEventCount() << Integer.SIZE | messageChecksum.getValue();
  }

  /** Returns a request for tomorrow. The start and the cutoff are relative to the current time. */
  public RunRequest createRequest(
      TreeSettings tree,
      SearchSettings search,
      long startNanos,
      long cutoffNanos,
      boolean finalizeWhenConverged) {
    return createRequest(1, tree, search, startNanos, cutoffNanos, finalizeWhenConverged);
  }

  /** Returns a request for the date {@code dayOffset} days from today. */
  public RunRequest createRequest(
      int dayOffset,
      TreeSettings tree,
      SearchSettings search,
      long startNanos,
      long cutoffNanos,
      boolean finalizeWhenConverged) {
    long nowMillis = simulation.getWallClockMillis();
    int slotCount = simulation.getShape().slotCount();
    DeliveryDay day =
        new DeliveryDay(
            LocalDate.ofInstant(Instant.ofEpochMilli(nowMillis), ZoneOffset.UTC)
                .plusDays(dayOffset),
            ZoneOffset.UTC,
            (int) Duration.ofDays(1).toSeconds() / slotCount);
    return new RunRequest(
        simulation.getRandom().nextLong(),
        day.date().toString(),
        "UTC",
        day.getStart().toEpochMilli(),
        day.slotSeconds(),
        StandardProfile.createShape(day),
        nowMillis + startNanos / MILLISECOND,
        nowMillis + cutoffNanos / MILLISECOND,
        finalizeWhenConverged,
        tree,
        search);
  }

  /** Submits a {@code revision} of the plans of {@code agents} for the date of {@code request}. */
  public void submitPlans(RunRequest request, IntStream agents, int revision) {
    agents.forEach(
        agent ->
            simulation.submitPlans(
                agent, request.date(), simulation.getPopulation().generatePlans(agent, revision)));
  }

  /** Stores {@code definition} in the ledger before any further request is sent. */
  public void setGrid(GridDefinition definition) {
    grid = Optional.of(definition);
  }

  /** Has the ledger store the floor of {@code host} with the grid, as an enrollment would. */
  public void storeFloor(int host, int floor) {
    floors.add(new Command.StoreFloor(host, floor, 0));
  }

  public RunRequest getFirstRequest() {
    return firstRequest.orElseThrow();
  }

  /** Sends {@code request} after {@code delayNanos}, and repeats it until its run is open. */
  public void openRun(RunRequest request, long delayNanos) {
    requestCount++;
    firstRequest = firstRequest.or(() -> Optional.of(request));
    simulation
        .getHosts()
        .forEach(host -> host.recordElapsedSlots(request.date(), request.getFrozenSlotCount()));
    lastCutoffNanos =
        Math.max(
            lastCutoffNanos,
            simulation.getEvents().getNanos()
                + (request.cutoffMillis() - simulation.getWallClockMillis()) * MILLISECOND);
    int earlierCount = delayNanos > 0 ? requestCount - 1 : 0;
    simulation.getEvents().schedule(delayNanos, () -> sendRequestAfter(earlierCount, request));
  }

  /**
   * A delayed request that overtook an earlier one could keep it from opening before its cutoff.
   */
  private void sendRequestAfter(int runCount, RunRequest request) {
    if (rounds.getRuns().size() + rounds.getAbandonedRuns().size() >= runCount) {
      sendRequest(request);
    } else {
      simulation.getEvents().schedule(SECOND / 4, () -> sendRequestAfter(runCount, request));
    }
  }

  /** Submits revision 0 of every agent's plans, and sends {@code request} without a delay. */
  public void openRunWithPlans(RunRequest request) {
    submitPlans(request, IntStream.range(0, simulation.getShape().agentCount()), 0);
    openRun(request, 0);
  }

  /**
   * Records that the ledger is down until about the cutoff of {@code request}. Its run must be
   * final within {@link #MAX_INTERRUPTION_NANOS}, but need not have given any home a turn.
   */
  public void recordInterruption(RunRequest request) {
    interruptedNonces.add(request.nonce());
  }

  /** Runs until the leader has applied {@code command}, and repeats it after a failure. */
  public void executeCommand(Command command) {
    EventQueue events = simulation.getEvents();
    for (int attempt = 0; attempt < MAX_ATTEMPT_COUNT; attempt++) {
      Optional<CompletableFuture<Reply>> outcome =
          simulation.getLog().findLeader().map(leader -> leader.getLedger().execute(command));
      events.runFor(SECOND);
      if (outcome
          .filter(reply -> reply.isDone() && !reply.isCompletedExceptionally())
          .isPresent()) {
        return;
      }
    }
    throw new Violation(Violation.Invariant.LIVE, "the ledger has not applied " + command, null);
  }

  /** Runs until every requested run is final, and checks liveness. */
  public void awaitFinalRuns() {
    List<RunTruth> runs = rounds.getRuns();
    int abandonedCount = rounds.getAbandonedRuns().size();
    IntSupplier openedCount = () -> runs.size() + rounds.getAbandonedRuns().size();
    int finalCount = (int) runs.stream().takeWhile(RunTruth::isFinal).count();
    simulation
        .getEvents()
        .runUntil(
            () -> openedCount.getAsInt() >= requestCount && !rounds.hasUnfinishedRuns(),
            lastCutoffNanos);
    if (runs.stream().anyMatch(run -> !run.isFinal() && isInterrupted(run))) {
      simulation
          .getEvents()
          .runUntil(() -> !rounds.hasUnfinishedRuns(), lastCutoffNanos + MAX_INTERRUPTION_NANOS);
    }
    Violation.require(
        openedCount.getAsInt() == requestCount,
        Violation.Invariant.LIVE,
        () ->
            requestCount
                + " requests opened "
                + openedCount.getAsInt()
                + " runs; the last refusal is: "
                + lastRefusal);
    for (RunTruth run : rounds.getAbandonedRuns().stream().skip(abandonedCount).toList()) {
      if (run.getRequest().terms().isConditional()) {
        conditions.checkCancelled(run);
      } else if (!isInterrupted(run)) {
        liveness.checkAbandoned(run, agent -> waiting.mayJoin(run, agent));
      }
    }
    for (RunTruth run : runs.subList(finalCount, runs.size())) {
      if (!run.isFinal() || !isInterrupted(run)) {
        liveness.checkFinal(run);
      }
      // A run that ends at convergence does not wait for agents that a fault has disconnected.
      boolean awaitsAgents =
          !run.getRequest().finalizeWhenConverged()
              || (!hasInjectedFaults
                  && simulation.getHosts().stream().allMatch(Machine::isRunning));
      IntPredicate isAvailable =
          agent -> awaitsAgents && !isInterrupted(run) && liveness.isAvailable(run, agent);
      LimitChecker.checkFinal(run, getStopReason(run), isAvailable);
      ClaimChecker.checkFinal(simulation, run, isAvailable);
      waiting.checkFinal(run, isAvailable);
      liveness.checkParticipation(run, getStopReason(run), isAvailable);
    }
  }

  /**
   * Checks every host's answer on the latest run, and every replica's state. All machines must be
   * up.
   */
  public void checkFinalState() {
    if (!rounds.getRuns().isEmpty()) {
      RunTruth run = getLatestRun();
      queries.fetchSelections(run, queries.listRunningHosts(run));
      if (!rounds.hasUnfinishedRuns()) {
        waiting.checkInstructions(run, agent -> liveness.isAvailable(run, agent));
      }
    }
    ledger.checkReplicas();
    containment.checkNamed();
  }

  private boolean isInterrupted(RunTruth run) {
    return interruptedNonces.contains(run.getRequest().nonce());
  }

  private void sendRequest(RunRequest request) {
    List<SimulatedReplica> replicas = simulation.getReplicas();
    int restoresBefore = restoreCount;
    LedgerState state = simulation.getLog().getCommittedState();
    boolean awaitsGrid = grid.filter(definition -> !definition.equals(state.getGrid())).isPresent();
    Ledger replica = replicas.get(simulation.getRandom().nextInt(replicas.size())).getLedger();
    if (awaitsGrid) {
      floors.forEach(
          floor -> {
            var unused = replica.execute(floor);
          });
    }
    CompletableFuture<Reply> outcome =
        replica.execute(
            awaitsGrid
                ? new Command.Reconfigure(state.getRevision(), List.of(), List.of(), grid)
                    .withNodeInputs(grid.orElseThrow().inputs().entries())
                : new Command.OpenRun(request));
    simulation
        .getEvents()
        .schedule(
            SECOND / 4,
            () -> {
              if (restoreCount == restoresBefore
                  && (awaitsGrid || !outcome.isDone() || outcome.isCompletedExceptionally())) {
                sendRequest(request);
              }
            });
  }
}
