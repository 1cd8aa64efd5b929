package org.treeplan.protocol.coordinator;

import java.util.BitSet;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.treeplan.core.plan.Freeze;
import org.treeplan.protocol.ledger.Ledger;
import org.treeplan.protocol.ledger.LedgerState;
import org.treeplan.protocol.ledger.ReplicaEnvironment;
import org.treeplan.protocol.message.Call;
import org.treeplan.protocol.message.Message;
import org.treeplan.protocol.privacy.OpeningPolicy;
import org.treeplan.protocol.privacy.RosterPolicy;
import org.treeplan.protocol.registry.Registry;
import org.treeplan.protocol.run.RunSpec;
import org.treeplan.protocol.runtime.CancellableScheduler;
import org.treeplan.protocol.runtime.RefusedException;
import org.treeplan.protocol.runtime.Scheduler;
import org.treeplan.protocol.timing.FailureDetector;
import org.treeplan.protocol.timing.RootLease;
import org.treeplan.protocol.timing.Timeouts;
import org.treeplan.protocol.topology.RosterIndex;
import org.treeplan.protocol.topology.ZoneIndex;

/** What the coordinator of one run keeps across epochs. Another replica can rebuild all of it. */
final class CoordinatedRun {
  /** The steps whose requests go to many roles at once. */
  enum Step {
    CHECK,
    RELEASE,
    COLLECT
  }

  private static final long RETRY_NANOS = 50_000_000;

  final ReplicaEnvironment environment;
  final CancellableScheduler scheduler;
  final Routes routes;

  final RosterPolicy rosterPolicy;

  final Attendance attendance;
  final ZoneIndex zones;

  final WaitingMembers waitingMembers;
  final SeenTotals seenTotals;
  final Timeline timeline;

  /** Per zone. */
  final List<LookaheadGate> lookaheadGates;

  final LookaheadPolicy lookaheadPolicy;

  final RootLease lease = new RootLease();
  final ReplyValidity replyValidity = new ReplyValidity();

  /** The agents that have opened an update. Another role could show one the same change again. */
  final BitSet updateOpeners = new BitSet();

  /** Has the horizon of the current epoch. */
  RunSpec spec;

  /** Whether a poll of this coordinator has finished. */
  boolean hasPolled;

  /** The roster index of the latest root. */
  int root = -1;

  private final int[] hosts;
  private final ConnectedAgents connectedAgents;
  private final Map<Step, FailureDetector> detectors = new EnumMap<>(Step.class);
  private long lastRequestId;

  CoordinatedRun(ReplicaEnvironment environment, Routes routes, RunSpec spec) {
    this.environment = environment;
    this.routes = routes;
    this.spec = spec;
    scheduler = new CancellableScheduler(environment.scheduler());
    timeline = new Timeline(scheduler);
    RosterIndex roster = getState().createRosterIndex(spec.roster());
    rosterPolicy = new RosterPolicy(roster, spec.request().tree());

    hosts = IntStream.range(0, roster.getSize()).map(roster::getHost).toArray();
    connectedAgents = new ConnectedAgents(hosts);
    zones = spec.createZoneIndex();

    attendance = new Attendance(this, hosts.length);
    waitingMembers = new WaitingMembers(this, hosts.length);
    seenTotals = new SeenTotals(this, hosts.length);
    lookaheadGates =
        IntStream.range(0, zones.getZoneCount())
            .mapToObj(zone -> new LookaheadGate(spec.getMinMovers(zone)))
            .toList();
    lookaheadPolicy = new LookaheadPolicy(this);
    for (Step step : Step.values()) {
      detectors.put(step, new FailureDetector(scheduler::getNanoTime));
    }
    // An answer to an earlier coordinator must match no request of this one.
    lastRequestId = scheduler.getNanoTime();
  }

  LedgerState getState() {
    return environment.ledger().getLocalState();
  }

  OpeningPolicy getOpeningPolicy(int zone) {
    return new OpeningPolicy(spec.getMinMovers(zone));
  }

  int getHost(int agent) {
    return hosts[agent];
  }

  int getGateway(int agent) {
    return routes.getGateway(hosts[agent]);
  }

  /** Returns the agents that have a gateway, which the caller must not modify. */
  BitSet getConnectedAgents() {
    return connectedAgents.selectAgents(routes.getConnectedHosts());
  }

  /** Returns how long a host may be silent during a run. Many hosts probe less often. */
  long getHostSilenceNanos() {
    int hostCount = getState().readRegistry(Registry::getHostCount);
    return Timeouts.MAX_LATENCY_NANOS
        + Math.max(
            Timeouts.computeQueueingNanos(hostCount),
            Timeouts.computeProbeIntervalNanos(hostCount));
  }

  String getAgentId(int agent) {
    return getState().readRegistry(registry -> registry.getAgent(getAgentNumber(agent)).id());
  }

  int getAgentNumber(int agent) {
    return rosterPolicy.roster().getAgentNumber(agent);
  }

  /** Returns the standard profiles of {@code agents}, in the frozen slots or in the others. */
  long[] sumProfiles(IntStream agents, boolean isFrozen) {
    long[] total = getState().sumStandardProfiles(spec.key(), agents);
    Freeze freeze = spec.request().getFreeze();
    IntStream.range(0, spec.request().getSlotCount())
        .filter(slot -> freeze.isFrozen(slot) != isFrozen)
        .forEach(slot -> total[slot] = 0);
    return total;
  }

  FailureDetector getDetector(Step step) {
    return Objects.requireNonNull(detectors.get(step));
  }

  /** Returns whether the detector of any step gives {@code verdict} on {@code agent}. */
  boolean hasVerdict(int agent, BiPredicate<FailureDetector, Integer> verdict) {
    return detectors.values().stream().anyMatch(detector -> verdict.test(detector, agent));
  }

  long allocateRequestId() {
    return ++lastRequestId;
  }

  /** Sends {@code request} through its agent's gateway, and returns whether there is one. */
  boolean sendRequest(Call.RoleRequest request) {
    int gateway = getGateway(request.agent());
    if (gateway != Routes.NONE) {
      environment.network().send(gateway, new Message.Forwarded(hosts[request.agent()], request));
    }
    return gateway != Routes.NONE;
  }

  /** Repeats a ledger call until it has an outcome, which is handled on {@code callbacks}. */
  <T> void callLedger(
      Scheduler callbacks,
      Function<Ledger, CompletableFuture<T>> call,
      Consumer<T> onResult,
      Consumer<RefusedException> onRefused) {
    var unused =
        call.apply(environment.ledger())
            .whenComplete(
                (result, failure) -> {
                  if (failure == null) {
                    callbacks.execute(() -> onResult.accept(result));
                  } else if (failure.getCause() instanceof RefusedException refusal
                      && refusal.getReason() != RefusedException.Reason.UNAVAILABLE) {
                    callbacks.execute(() -> onRefused.accept(refusal));
                  } else {
                    Runnable retry = () -> callLedger(callbacks, call, onResult, onRefused);
                    callbacks.execute(() -> callbacks.schedule(RETRY_NANOS, retry));
                  }
                });
  }

  void logTimeline(String title) {
    timeline.logLine(
        spec.id(), environment.wallClockMillis().getAsLong() - spec.getStartAtMillis(), title);
  }

  long getMillisUntilClose() {
    return spec.getCloseAtMillis() - environment.wallClockMillis().getAsLong();
  }
}
